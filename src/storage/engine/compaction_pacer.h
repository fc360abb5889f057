#pragma once

#include <chrono>
#include <cstdint>

#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {

// Chooses the urgency of one database's compactions; see set_urgency_source(). They share a pace
// that follows the write rate, and a backlog raises it. With the backlog alone they would alternate
// between the slowest pace and two at the fastest (journal/background-pacing.md). Not thread-safe.
class CompactionPacer {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // One compaction at full urgency keeps up with about this many committed bytes a second.
  static constexpr uint64_t urgent_bytes_per_second = 22 * mebibyte;

  CompactionPacer(uint64_t trigger_run_count, Time now)
      : trigger_run_count_(trigger_run_count), commit_time_(now) {}

  void record_commit(uint64_t size_bytes, Time now);
  double compute_urgency(const EngineStatistics& statistics, int compaction_count) const;

 private:
  const uint64_t trigger_run_count_;
  Time commit_time_;
  double write_rate_urgency_ = 0;
};

}  // namespace hivegraph::storage
