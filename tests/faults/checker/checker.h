// Checks a recorded history against the promises of docs/guarantees.md.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "faults/record.h"

namespace hivegraph::faults {

// What the fault injector knows about one node during an interval.
struct NodeInterval {
  enum class State : uint8_t {
    Unresponsive,  // Paused or without power: replies may be late.
    NoMajority,    // It reaches no shard's majority: no request may succeed.
    Available,     // It reaches every shard's majority: no request may fail.
    ShortOfSpace,  // Likewise, but a write that adds data may get FULL.
  };

  State state = State::Available;
  uint32_t node_index = 0;
  Duration start_time{};
  Duration end_time{};
};

struct Report {
  std::map<std::string, uint64_t> totals;
  // The first few violations of each promise.
  std::map<std::string, std::vector<std::string>> violations;

  void add_violation(const std::string& promise, std::string description) {
    constexpr size_t max_listed_count = 3;
    ++totals["violations"];
    std::vector<std::string>& descriptions = violations[promise];
    if (descriptions.size() < max_listed_count) descriptions.push_back(std::move(description));
  }
};

// Linearizability of each edge and key, which includes durability, settlement, the meaning of
// errors and pipeline order; the order and completeness of scans; degrees.
void check_consistency(const Records& records, Report& report);

// Reply shapes, the reply deadline, and the outcomes that `intervals` require.
void check_replies(const Records& records, std::span<const NodeInterval> intervals, Report& report);

// The history must end with a successful read of everything, after all writes have settled.
void check_final_reads(const Records& records, Report& report);

}  // namespace hivegraph::faults
