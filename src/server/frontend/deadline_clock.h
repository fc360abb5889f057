#pragma once

#include <algorithm>

#include "runtime/network.h"

namespace hivegraph::server {

// Determines when the timeout of each read of one connection starts. For writes, see
// ArrivalTracker.
//
// That is normally the earliest time at which the command can have reached the node. A long
// pipeline waits for longer than any timeout, and a late read is harmless, so there it starts no
// earlier than the last replies that the remote host acknowledged. See journal/flow-control.md.
class DeadlineClock {
 public:
  // Leaves time to deliver the reply within the promised 5 s.
  static constexpr Duration request_timeout = 4900ms;

  // No input can have arrived before `earliest_input_time`.
  explicit DeadlineClock(MonotonicTime earliest_input_time) : empty_time_(earliest_input_time) {}

  // The socket had no input at `time`.
  void record_empty_socket(MonotonicTime time) { empty_time_ = std::max(empty_time_, time); }
  // A read has returned input that arrived after the last such time.
  void record_read() { arrival_time_ = empty_time_; }
  // The deadline of a command that the last read completed, before extend_deadline().
  MonotonicTime get_input_deadline() const { return arrival_time_ + request_timeout; }

  // Commands wait because of the number or size of earlier ones, or no longer do.
  void set_backlogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  // Replies have been queued for `stream`.
  void record_replies(MonotonicTime now, const Stream& stream) {
    if (!is_backlogged_ || now < reply_time_ + min_sample_interval) return;
    // Lagging by one sample, it does not count the replies that end a long wait as progress.
    progress_time_ = std::min(reply_time_, now - stream.get_receive_idle_time());
    reply_time_ = now;
  }
  // Replies have waited for the client to read them.
  void record_slow_write(MonotonicTime now) { slow_write_time_ = now; }

  // Returns the current deadline of a read that has not started.
  MonotonicTime extend_deadline(MonotonicTime deadline, MonotonicTime now) const {
    // A client that is slow to take its replies does not make it fail.
    if (slow_write_time_ > deadline - request_timeout) {
      deadline = std::max(deadline, now + min_read_timeout);
    }
    return std::max(deadline, progress_time_ + request_timeout);
  }

 private:
  static constexpr Duration min_sample_interval = 100ms;  // A sample is a system call.
  static constexpr Duration min_read_timeout = 1s;

  MonotonicTime empty_time_;
  MonotonicTime arrival_time_ = empty_time_;
  MonotonicTime reply_time_ = empty_time_;
  MonotonicTime progress_time_ = empty_time_;
  MonotonicTime slow_write_time_ = MonotonicTime::min();
  bool is_backlogged_ = false;
};

}  // namespace hivegraph::server
