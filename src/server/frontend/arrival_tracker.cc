#include "server/frontend/arrival_tracker.h"

#include <algorithm>

#include "server/frontend/poll_monitor.h"

namespace hivegraph::server {
namespace {

// A smaller burst cannot have blocked its sender, because a receive window starts at 64 KiB.
constexpr size_t min_blocking_burst_bytes = 16 * kibibyte;
// Queued input is taken to have arrived after this total wait on a busy connection, or after one
// wait that exceeds a round trip to the client. Shorter backpressure needs proportionally less, so
// that consecutive batches of a client do not add up.
constexpr Duration max_catch_up_duration = 1s;
constexpr Duration max_idle_duration = 250ms;
constexpr int backpressure_to_idle_ratio = 20;
// The same for a stream whose pauses are not between commands.
constexpr Duration max_queue_drain_duration = 30s;
// Shorter backpressure ends after an equal total wait, even inside commands. It has delayed no
// input by more than this, which is well below the timeout of a write.
constexpr Duration min_long_backpressure_duration = 2s;

}  // namespace

rpc::Uptime ArrivalTracker::record_read(const Read& read) {
  const bool was_polled = read.polled_time > read_start_time_;
  rpc::Uptime wait_end_time = read_start_time_;
  burst_duration_ += read_start_time_ - read_end_time_;
  if (was_polled) empty_time_ = wait_end_time = read.polled_time;
  if (was_polled || is_socket_drained_) {
    if (read.end_time - wait_end_time < min_pause_duration) wait_end_time = read.end_time;
    finish_burst();
    record_wait(wait_end_time - read_start_time_, read.activity);
  }
  if (backpressure_duration_ == 0ns || arrival_time_ > empty_time_) arrival_time_ = empty_time_;

  burst_size_bytes_ += read.size_bytes;
  burst_duration_ += read.end_time - wait_end_time;
  read_end_time_ = read.end_time;
  is_socket_drained_ = read.has_drained_socket;
  if (is_socket_drained_) empty_time_ = read.end_time;
  return arrival_time_;
}

Duration ArrivalTracker::get_backpressure_duration() const {
  if (burst_size_bytes_ < min_blocking_burst_bytes) return backpressure_duration_;
  return backpressure_duration_ + burst_duration_ +
         std::max(read_start_time_ - read_end_time_, 0ns);
}

Duration ArrivalTracker::get_min_idle_duration() const {
  return std::min(get_backpressure_duration() / backpressure_to_idle_ratio, max_idle_duration);
}

void ArrivalTracker::finish_burst() {
  const bool was_catch_up_paused =
      backpressure_duration_ != 0ns && burst_duration_ >= min_pause_duration;
  if (burst_size_bytes_ >= min_blocking_burst_bytes || was_catch_up_paused) {
    backpressure_duration_ += burst_duration_;
    catch_up_duration_ = std::max(catch_up_duration_ - burst_duration_, 0ns);
    total_wait_duration_ = std::max(total_wait_duration_ - burst_duration_, 0ns);
  }
  burst_size_bytes_ = 0;
  burst_duration_ = {};
}

void ArrivalTracker::record_wait(Duration duration, Activity activity) {
  if (backpressure_duration_ == 0ns) return;
  if (activity == Activity::Receiving) {
    // The rest of a command stays late by the backpressure, however slow its link is.
    arrival_time_ += duration;
    return;
  }
  total_wait_duration_ += duration;
  if (activity == Activity::Partial && backpressure_duration_ >= max_catch_up_duration) {
    // A queue that drains over a slow link pauses at any byte, and a client between commands.
    catch_up_duration_ = std::max(catch_up_duration_ - duration, 0ns);
  } else {
    catch_up_duration_ += std::min(duration, max_idle_duration);
  }
  const Duration drain_duration = backpressure_duration_ < min_long_backpressure_duration
                                      ? backpressure_duration_
                                      : max_queue_drain_duration;
  if (catch_up_duration_ >= std::min(backpressure_duration_, max_catch_up_duration) ||
      total_wait_duration_ >= drain_duration ||
      (activity == Activity::Idle && duration >= get_min_idle_duration())) {
    backpressure_duration_ = catch_up_duration_ = total_wait_duration_ = {};
  }
}

}  // namespace hivegraph::server
