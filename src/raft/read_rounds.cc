#include "raft/read_rounds.h"

namespace hivegraph::raft {

void ReadRounds::start_requested_round(MonotonicTime now, Duration timeout) {
  is_requested_ = false;
  ++sent_round_;
  sent_time_ = now;
  timeout_ = timeout;
  if (!is_pending()) time_sent_round();
}

void ReadRounds::confirm_round(uint64_t round) {
  confirmed_round_ = round;
  if (round == sent_round_) {
    deadline_ = no_deadline;
  } else if (round >= timed_round_) {
    time_sent_round();
  }
}

bool ReadRounds::check_timeout(MonotonicTime now) {
  if (now < deadline_) return false;
  deadline_ =
      now + get_backoff(now - timed_round_start_, std::max(timeout_, 2 * read_fallback_delay));
  return true;
}

void ReadRounds::cancel_rounds() {
  is_requested_ = false;
  deadline_ = no_deadline;
}

void ReadRounds::time_sent_round() {
  timed_round_ = sent_round_;
  timed_round_start_ = sent_time_;
  deadline_ = sent_time_ + timeout_;
}

}  // namespace hivegraph::raft
