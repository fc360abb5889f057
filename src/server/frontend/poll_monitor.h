#pragma once

#include <memory>

#include "runtime/reactor.h"

namespace hivegraph::server {

// Input that may have been unread for this long is stale: its client may have given up.
inline constexpr Duration stale_input_age = 3s;

// Bounds how long input can have waited in the kernel, including while the process was paused.
// Socket timestamps cannot, because the bytes may have waited in the client's kernel.
class PollMonitor {
 public:
  explicit PollMonitor(Reactor& reactor);

  // Call it when a read or an accept that started at `start_time` completes. Returns a time at
  // which no operation that was then in progress, and completes only now, was ready.
  MonotonicTime record_completion(MonotonicTime start_time) {
    has_backlog_ |= start_time < resume_time_;
    return polled_time_;
  }

 private:
  void handle_tick();

  Reactor& reactor_;
  std::unique_ptr<Timer> timer_;
  MonotonicTime polled_time_;
  MonotonicTime tick_time_;
  MonotonicTime resume_time_;  // The end of the last pause.
  int remaining_recovery_tick_count_ = 0;
  bool has_backlog_ = false;  // An operation from before the pause completed since the last tick.
};

}  // namespace hivegraph::server
