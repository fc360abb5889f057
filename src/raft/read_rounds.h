#pragma once

#include <cstdint>

#include "raft/timing.h"

namespace hivegraph::raft {

// Numbers the pipelined ReadIndex rounds and detects one that is overdue. Confirming a round
// confirms every earlier one.
class ReadRounds {
 public:
  uint64_t get_sent_round() const { return sent_round_; }
  uint64_t get_confirmed_round() const { return confirmed_round_; }
  bool is_pending() const { return deadline_ != no_deadline; }
  MonotonicTime get_deadline() const { return deadline_; }

  // All requests until the next start_requested_round() share a round.
  uint64_t request_round() {
    is_requested_ = true;
    return sent_round_ + 1;
  }
  bool is_requested() const { return is_requested_; }
  void start_requested_round(MonotonicTime now, Duration timeout);
  void confirm_round(uint64_t round);
  // Returns true if a round is overdue, and then extends the deadline.
  bool check_timeout(MonotonicTime now);
  void cancel_rounds();

 private:
  void time_sent_round();

  bool is_requested_ = false;
  uint64_t sent_round_ = 0;
  uint64_t confirmed_round_ = 0;
  MonotonicTime sent_time_;
  Duration timeout_{};
  // One round at a time is timed. Restarting the timer at each confirmation instead would never
  // detect a follower that answers steadily but late.
  uint64_t timed_round_ = 0;
  MonotonicTime timed_round_start_;
  MonotonicTime deadline_ = no_deadline;
};

}  // namespace hivegraph::raft
