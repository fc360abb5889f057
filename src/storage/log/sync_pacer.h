#pragma once

#include <algorithm>

#include "base/types.h"

namespace hivegraph::storage {

// A token bucket for syncs, each of which costs about 100 us of processor time however little it
// writes. See journal/shared-log.md.
class SyncPacer {
 public:
  explicit SyncPacer(Duration interval) : interval_(interval) {}

  // Returns the pause between the sync of a batch and the start of the next one.
  Duration record_sync(MonotonicTime last_append_time, size_t record_count) {
    // A pause that gathered no further record only delayed a sequential writer.
    if (has_paused_ && record_count <= 1) refill_time_ = {};
    refill_time_ =
        std::clamp(refill_time_, last_append_time, last_append_time + (burst_count * interval_)) +
        interval_;
    const Duration pause = refill_time_ - last_append_time - (burst_count * interval_);
    has_paused_ = pause > 0ns;
    return std::max(pause, 0ns);
  }

 private:
  static constexpr int burst_count = 32;

  Duration interval_;
  MonotonicTime refill_time_;  // When the bucket is full again.
  bool has_paused_ = false;
};

}  // namespace hivegraph::storage
