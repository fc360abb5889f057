// Chooses edges to add that are certainly absent, and edges to remove that are certainly present.
#pragma once

#include <optional>
#include <vector>

#include "bench/check/write_sequences.h"

namespace hivegraph::bench {

// Whether a read may return a link.
enum class Presence : uint8_t { Required, Optional, Forbidden };

// Both choices are invertible functions of a sequence value, so any link in a reply can be traced
// to the write that made it without a record of all writes. Thread-safe, except for reserve_writes.
class WritePlanner {
 public:
  struct Removal {
    Edge edge;
    uint64_t value = 0;
  };

  WritePlanner(const GraphModel& model, Store& store, ClientIdentity client);

  const WriteSequences& get_sequences() const { return sequences_; }
  // See WriteSequences::reserve_values().
  void reserve_writes(double operation_count);

  // Returns a uniformly chosen account that was never in `list`, or a new account if there is none.
  // The list's vertex must be a regular account.
  uint64_t choose_new_neighbor(ListId list);
  // Returns an account that is in no edge.
  uint64_t create_account();
  // Whether any client or earlier run may have added `edge`, which is not a generated edge.
  bool could_be_added(const Edge& edge) const;

  // Returns a uniformly chosen generated edge, until half of them have been removed.
  std::optional<Removal> choose_removal();
  void acknowledge_removal(uint64_t value, Clock::time_point time);
  // For a generated edge, in a read that was sent after `send_time` and has just completed.
  Presence get_presence(uint64_t edge_number, Clock::time_point send_time) const;

  // How often there was no unused regular account to add, or no generated edge to remove.
  uint64_t get_substitution_count() const { return substitution_count_; }

 private:
  uint64_t get_removal_end() const;
  size_t get_removal_index(uint64_t value) const;

  const GraphModel& model_;
  WriteSequences sequences_;
  ModularPermutation index_differences_;
  ModularPermutation removal_order_;
  std::atomic<uint64_t> substitution_count_ = 0;
  // Of this process's removals, accessed atomically.
  mutable std::vector<Clock::time_point> acknowledgment_times_;
};

}  // namespace hivegraph::bench
