#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "runtime/runtime.h"
#include "storage/log/recovery.h"
#include "storage/log/segment_directory.h"

namespace hivegraph::storage {

// Keeps the segment after the active one ready, in the background. It recycles a released segment
// if there is one, and removes those that the recent write rate does not need. Thread-safe.
class SegmentPool {
 public:
  // `on_prepared` runs on the pool's thread after each segment has become ready.
  SegmentPool(Runtime& runtime, const SegmentDirectory& directory, const RecoveredLog& log,
              Callback<> on_prepared);

  bool is_prepared(uint32_t segment_number) const;
  void set_active_segment(uint32_t segment_number);
  void release_segments_before(uint32_t segment_number);

 private:
  // Requires `mutex_`.
  void schedule_job();
  absl::Status run_job();
  void update_spare_limit();

  Runtime& runtime_;
  const SegmentDirectory& directory_;
  Executor& executor_;
  Callback<> on_prepared_;
  std::unique_ptr<Timer> spare_limit_timer_;

  mutable std::mutex mutex_;
  // In ascending order. The segments in [oldest, first_needed) are the spares.
  uint32_t oldest_number_;
  uint32_t first_needed_number_;
  uint32_t active_number_;
  uint32_t newest_number_;
  // The active segment at the start of each recent interval of the timer, the oldest first.
  std::deque<uint32_t> interval_start_numbers_;
  bool is_job_scheduled_ = false;
};

}  // namespace hivegraph::storage
