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
// Shorter backpressure ends after an equal total wait, even inside commands. It has delayed no
// input by more than this, which is well below the timeout of a write.
constexpr Duration min_long_backpressure_duration = 2s;
// From here on, queued writes have expired or are about to, and must not get new timeouts. The end
// of such backpressure only shows when to close the connection. No wait inside a command ends it.
constexpr Duration min_expired_backpressure_duration = 4s;
// A queue can stall between two commands by chance, but hardly this often.
constexpr int min_idle_period_count = 2;
// A network that stalls for this long makes a write late even without backpressure.
constexpr Duration max_network_stall_duration = 5s;
// A queue resumes with a full segment, unless less remains of it.
constexpr size_t min_segment_size_bytes = 512;
// A write that the network holds for this long is late on any connection. It also exceeds the
// retransmission delay after a partition that the keepalive probes tolerate.
constexpr Duration min_drained_idle_duration = 10s;
// Limits the share of one stall in `max_network_stall_duration`.
constexpr Duration max_small_read_idle_duration = 1s;
// Input that arrives within this total wait had been queued.
constexpr Duration max_backlog_wait_duration = 100ms;
constexpr Duration min_rate_sample_duration = 400ms;
constexpr double max_paced_rate_ratio = 1.5;

}  // namespace

// A proxy queues its client's input while it waits for the accept and the TLS handshake.
ArrivalTracker::ArrivalTracker(rpc::Uptime earliest_input_time, rpc::Uptime now)
    : empty_time_(earliest_input_time) {
  if (now - earliest_input_time < min_pause_duration) return;
  backpressure_duration_ = now - earliest_input_time;
  read_start_time_ = read_end_time_ = now;
}

rpc::Uptime ArrivalTracker::record_read(const Read& read) {
  const bool was_polled = read.polled_time > read_start_time_;
  rpc::Uptime wait_end_time = read_start_time_;
  burst_duration_ += read_start_time_ - read_end_time_;
  if (was_polled) empty_time_ = wait_end_time = read.polled_time;
  if (was_polled || is_socket_drained_) {
    if (read.end_time - wait_end_time < min_pause_duration) wait_end_time = read.end_time;
    finish_burst();
    record_wait(wait_end_time - read_start_time_, read);
  }
  if (has_backlog_expired()) [[unlikely]] {
    check_backlog_drained(std::min(wait_end_time - read_start_time_, read.monotonic_duration),
                          read);
  }
  const bool is_input_new = backpressure_duration_ == 0ns && !has_expired_backlog_ended_;
  if (is_input_new || arrival_time_ > empty_time_) arrival_time_ = empty_time_;

  burst_size_bytes_ += read.size_bytes;
  burst_duration_ += read.end_time - wait_end_time;
  read_end_time_ = read.end_time;
  // A pause can have begun after the system call, so that the socket has filled again.
  is_socket_drained_ =
      read.has_drained_socket && read.end_time - wait_end_time < min_pause_duration;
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

bool ArrivalTracker::has_backlog_expired() const {
  return has_expired_backlog_ended_ ||
         get_backpressure_duration() >= min_expired_backpressure_duration;
}

void ArrivalTracker::finish_burst() {
  const bool was_catch_up_paused =
      backpressure_duration_ != 0ns && burst_duration_ >= min_pause_duration;
  if (burst_size_bytes_ >= min_blocking_burst_bytes || was_catch_up_paused) {
    backpressure_duration_ += burst_duration_;
    catch_up_duration_ = std::max(catch_up_duration_ - burst_duration_, 0ns);
    total_wait_duration_ = std::max(total_wait_duration_ - burst_duration_, 0ns);
  }
  if (backpressure_duration_ != 0ns) {
    (total_wait_duration_ <= max_backlog_wait_duration ? backlog_size_bytes_ : paced_size_bytes_) +=
        burst_size_bytes_;
  }
  burst_size_bytes_ = 0;
  burst_duration_ = {};
}

// `read` has ended a wait of `duration`.
void ArrivalTracker::record_wait(Duration duration, const Read& read) {
  if (backpressure_duration_ == 0ns) return;
  if (read.activity == Activity::Receiving) {
    // The rest of a command stays late by the backpressure, however slow its link is.
    if (!has_backlog_expired()) arrival_time_ += duration;
    return;
  }
  const Duration counted_duration = std::min(duration, max_idle_duration);
  const bool is_short = backpressure_duration_ < min_long_backpressure_duration;
  total_wait_duration_ += is_short ? duration : counted_duration;
  if (read.activity == Activity::Partial && backpressure_duration_ >= max_catch_up_duration) {
    // A queue that drains over a slow link pauses at any byte, and a client between commands.
    catch_up_duration_ = std::max(catch_up_duration_ - duration, 0ns);
  } else {
    catch_up_duration_ += counted_duration;
  }
  if (catch_up_duration_ >= std::min(backpressure_duration_, max_catch_up_duration) ||
      (is_short ? total_wait_duration_ >= backpressure_duration_ : has_stream_caught_up()) ||
      record_idle_period(duration, read)) {
    has_expired_backlog_ended_ = has_backlog_expired();
    backpressure_duration_ = catch_up_duration_ = total_wait_duration_ = {};
    backlog_size_bytes_ = paced_size_bytes_ = 0;
    idle_period_count_ = 0;
  }
}

// Returns whether the wait of `duration` before `read` shows that no input was queued.
bool ArrivalTracker::record_idle_period(Duration duration, const Read& read) {
  if (duration < get_min_idle_duration()) return false;
  if (read.activity == Activity::Partial) idle_period_count_ = 0;
  if (read.activity != Activity::Idle) return false;
  return backpressure_duration_ < min_expired_backpressure_duration ||
         duration >= max_network_stall_duration ||
         (read.has_drained_socket && read.size_bytes < min_segment_size_bytes) ||
         ++idle_period_count_ >= min_idle_period_count;
}

// Lets the arrival time advance again if the wait of `wait_duration` before `read` shows that the
// expired backlog has been delivered. A queue resumes with less than a segment only at its end.
void ArrivalTracker::check_backlog_drained(Duration wait_duration, const Read& read) {
  const bool is_idle = read.activity == Activity::Idle;
  if (is_idle) small_read_idle_duration_ += std::min(wait_duration, max_small_read_idle_duration);
  if (is_idle && backpressure_duration_ == 0ns &&
      (wait_duration >= min_drained_idle_duration ||
       small_read_idle_duration_ >= max_network_stall_duration)) {
    has_expired_backlog_ended_ = false;
  }
  bytes_since_idle_ = (is_idle ? 0 : bytes_since_idle_) + read.size_bytes;
  if (!has_backlog_expired() || bytes_since_idle_ >= min_segment_size_bytes) {
    small_read_idle_duration_ = {};
  }
}

// Whether the backlog holds about as much as the stream delivers, at its present rate, in the time
// of the backpressure. Its next bytes would then have arrived no earlier had the node been reading.
bool ArrivalTracker::has_stream_caught_up() const {
  const Duration sample_duration = total_wait_duration_ - max_backlog_wait_duration;
  if (backpressure_duration_ >= min_expired_backpressure_duration ||
      sample_duration < min_rate_sample_duration) {
    return false;
  }
  return paced_size_bytes_ / (sample_duration / 1.0s) <=
         max_paced_rate_ratio * backlog_size_bytes_ / (backpressure_duration_ / 1.0s);
}

}  // namespace hivegraph::server
