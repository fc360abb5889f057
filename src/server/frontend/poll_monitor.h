#pragma once

#include <memory>

#include "rpc/uptime.h"
#include "runtime/reactor.h"

namespace hivegraph::server {

// Input that may have been unread for this long is stale: its client may have given up.
inline constexpr Duration stale_input_age = 3s;

// A reactor that has not polled its sockets for this long was paused.
inline constexpr Duration min_pause_duration = 400ms;

// One instant on both clocks.
struct PollTime {
  MonotonicTime time;
  rpc::Uptime uptime;
};

// Bounds how long input can have waited in the kernel, including while the process was paused.
// Socket timestamps cannot, because the bytes may have waited in the client's kernel.
class PollMonitor {
 public:
  PollMonitor(Reactor& reactor, const rpc::UptimeClock& uptime_clock);

  // Call it when a read or an accept that started at `start_time` completes. Returns a time at
  // which no operation that was then in progress, and completes only now, was ready.
  PollTime record_completion(MonotonicTime start_time) {
    has_backlog_ |= start_time < resume_time_;
    return polled_time_;
  }

  // Whether the reactor has been paused for `stale_input_age` since `time`.
  bool has_long_pause_since(MonotonicTime time, MonotonicTime now) const {
    return now - time >= stale_input_age &&
           (time < long_pause_end_time_ || now - tick_time_.time >= stale_input_age);
  }

 private:
  void handle_tick();

  Reactor& reactor_;
  const rpc::UptimeClock& uptime_clock_;
  std::unique_ptr<Timer> timer_;
  PollTime polled_time_;
  PollTime tick_time_;
  MonotonicTime long_pause_end_time_;
  MonotonicTime resume_time_;  // The end of the last pause.
  int remaining_recovery_tick_count_ = 0;
  bool has_backlog_ = false;  // An operation from before the pause completed since the last tick.
};

}  // namespace hivegraph::server
