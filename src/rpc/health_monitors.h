// Detectors of a stalled log and of a wrong clock rate. They perform no I/O.
#pragma once

#include <optional>

#include "rpc/transport.h"

namespace hivegraph::rpc {

// Liveness timeouts count the ticks that the control reactor has run, and it polls its sockets
// between ticks. A pause of the local process is therefore one tick, whatever its duration.
using Ticks = std::chrono::duration<int64_t, std::deci>;

class LogStallDetector {
 public:
  explicit LogStallDetector(Ticks base_timeout = 2s) : base_timeout_(base_timeout) {}

  void observe_tick(const LogProgress& progress);
  bool is_stalled() const { return waiting_ticks_ >= timeout_; }

 private:
  const Ticks base_timeout_;
  uint64_t durable_position_ = 0;
  Ticks waiting_ticks_{};
  Ticks healthy_ticks_{};
  // Doubles after each stall. If every sync of every node exceeded a fixed timeout, each
  // acknowledgment would find its connection closed and nothing would ever commit.
  Ticks timeout_ = base_timeout_;
};

// Compares the rate of the local monotonic clock with that of one peer. A growing delay makes each
// clock look fast to its own node, so only a deviation that the peer sees reversed counts.
class ClockRateMonitor {
 public:
  // `remote_sign` is the peer's get_recent_sign().
  void observe_times(MonotonicTime local_time, MonotonicTime remote_time, int remote_sign);

  // Like get_deviation_sign(), for half of the tolerance and this node's last measurement alone.
  int get_recent_sign() const { return recent_sign_; }

  // Returns 1 if the local clock has stayed over 10% faster, -1 if slower, and otherwise 0.
  int get_deviation_sign() const;

 private:
  std::optional<MonotonicTime> window_local_start_;
  MonotonicTime window_remote_start_;
  int window_sign_ = 0;
  int recent_sign_ = 0;
  int remote_sign_ = 0;
  int same_sign_window_count_ = 0;
};

}  // namespace hivegraph::rpc
