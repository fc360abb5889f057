#include "storage/log/segment_pool.h"

#include <algorithm>
#include <utility>

namespace hivegraph::storage {
namespace {

constexpr Duration spare_limit_interval = 5s;
// Together they exceed the time between checkpoints. A shorter history would remove the spares that
// one has released, and fill new segments before the next.
constexpr size_t history_interval_count = 8;
constexpr uint32_t max_spare_count = 32;
// Removing many segments at once stalls the syncs of a file system that discards freed blocks.
constexpr Duration removal_pause = 100ms;

}  // namespace

SegmentPool::SegmentPool(Runtime& runtime, const SegmentDirectory& directory,
                         const RecoveredLog& log, Callback<> on_prepared)
    : runtime_(runtime),
      directory_(directory),
      executor_(runtime.create_executor("log-segments", 1, Runtime::JobPriority::Foreground)),
      on_prepared_(std::move(on_prepared)),
      spare_limit_timer_(runtime.get_reactor(0).create_timer([this] { update_spare_limit(); })),
      oldest_number_(log.oldest_segment_number),
      first_needed_number_(oldest_number_),
      active_number_(log.end_location.segment_number),
      newest_number_(log.newest_segment_number),
      interval_start_numbers_(history_interval_count, active_number_) {
  spare_limit_timer_->schedule_after(spare_limit_interval);
}

bool SegmentPool::is_prepared(uint32_t segment_number) const {
  const std::lock_guard lock(mutex_);
  return segment_number <= newest_number_;
}

void SegmentPool::set_active_segment(uint32_t segment_number) {
  const std::lock_guard lock(mutex_);
  active_number_ = segment_number;
  schedule_job();
}

void SegmentPool::release_segments_before(uint32_t segment_number) {
  const std::lock_guard lock(mutex_);
  first_needed_number_ = segment_number;
  schedule_job();
}

void SegmentPool::schedule_job() {
  const uint32_t spare_limit =
      std::min(max_spare_count, active_number_ - interval_start_numbers_.front());
  const bool has_work =
      newest_number_ == active_number_ || first_needed_number_ - oldest_number_ > spare_limit;
  if (!has_work || std::exchange(is_job_scheduled_, true)) return;
  executor_.submit_with_pause(newest_number_ == active_number_ ? 0ms : removal_pause, [this] {
    if (absl::Status status = run_job(); !status.ok()) runtime_.request_stop(std::move(status));
  });
}

absl::Status SegmentPool::run_job() {
  std::unique_lock lock(mutex_);
  const bool needs_segment = newest_number_ == active_number_;
  const bool has_spare = oldest_number_ < first_needed_number_;
  lock.unlock();

  // Only this job changes the oldest and the newest number.
  if (!needs_segment) {
    RETURN_IF_ERROR(directory_.remove_segment(oldest_number_));
  } else if (has_spare) {
    RETURN_IF_ERROR(directory_.recycle_segment(oldest_number_, newest_number_ + 1));
  } else {
    RETURN_IF_ERROR(directory_.create_segment(newest_number_ + 1));
  }

  lock.lock();
  if (has_spare) ++oldest_number_;
  if (needs_segment) ++newest_number_;
  is_job_scheduled_ = false;
  schedule_job();
  lock.unlock();
  if (needs_segment) on_prepared_();
  return absl::OkStatus();
}

void SegmentPool::update_spare_limit() {
  spare_limit_timer_->schedule_after(spare_limit_interval);
  const std::lock_guard lock(mutex_);
  const bool is_idle = interval_start_numbers_[history_interval_count - 2] == active_number_;
  if (is_idle) std::ranges::fill(interval_start_numbers_, active_number_);
  interval_start_numbers_.pop_front();
  interval_start_numbers_.push_back(active_number_);
  schedule_job();
}

}  // namespace hivegraph::storage
