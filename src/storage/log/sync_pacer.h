#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace hivegraph::storage {

// A token bucket that holds the fixed cost of syncs, as measured, to a share of the node's CPU
// time. See journal/shared-log.md.
class SyncPacer {
 public:
  explicit SyncPacer(size_t core_count) : core_count_(static_cast<int>(core_count)) {}

  void record_cost(Duration cpu_time, size_t batch_size_bytes) {
    if (batch_size_bytes > max_sampled_batch_bytes) return;
    const Duration interval = std::min(cpu_time * 100 / (cpu_percent * core_count_), max_interval);
    interval_ += (interval - interval_) / burst_count;
  }

  void record_duration(Duration duration) { mean_duration_ += (duration - mean_duration_) / 8; }

  // Returns how long a sync must have lasted before another one starts beside it. Two syncs that
  // start together would be no better than one.
  Duration get_overlap_delay() const { return std::max(interval_, mean_duration_ / 2); }

  // Returns the pause between the sync of a batch and the start of the next one.
  Duration record_sync(MonotonicTime last_append_time, size_t record_count) {
    // Pauses that gather no further record only delay a sequential writer. One such batch proves
    // nothing, because a busy reactor appends only one record in each of its long iterations.
    single_record_batch_count_ = record_count <= 1 ? single_record_batch_count_ + 1 : 0;
    if (single_record_batch_count_ >= min_sequential_batch_count) refill_time_ = {};
    refill_time_ =
        std::clamp(refill_time_, last_append_time, last_append_time + (burst_count * interval_)) +
        interval_;
    return std::max(refill_time_ - last_append_time - (burst_count * interval_), 0ns);
  }

 private:
  static constexpr int burst_count = 32;
  static constexpr uint64_t min_sequential_batch_count = 8;
  static constexpr int cpu_percent = 5;
  static constexpr Duration max_interval = 2ms;
  // The cost of a larger batch depends on its size, which a pause would only increase.
  static constexpr size_t max_sampled_batch_bytes = 64 * kibibyte;

  int core_count_;
  Duration interval_{};        // The mean time between syncs under sustained, concurrent appends.
  MonotonicTime refill_time_;  // When the bucket is full again.
  Duration mean_duration_{};
  uint64_t single_record_batch_count_ = 0;  // Consecutive ones.
};

}  // namespace hivegraph::storage
