#include "server/frontend/load_shedder.h"

#include <algorithm>
#include <utility>

namespace hivegraph::server {
namespace {

// Unless it recurs, a longer wait is caused by an unreachable shard, not by a lack of capacity.
constexpr Duration max_progress_interval = 200ms;
// Refusals empty the socket while the overload lasts, so only their absence shows its end.
constexpr Duration recovery_duration = 250ms;
// A cluster at up to 75% of its throughput drains an outage's backlog in this multiple of the
// outage.
constexpr int catch_up_factor = 3;
constexpr Duration max_catch_up_duration = 5s;
// An outage delays one round, or two if its shards return at different times.
constexpr uint8_t min_overload_round_count = 3;

}  // namespace

bool LoadShedder::record_full_window(MonotonicTime now) {
  const Duration interval = now - std::exchange(full_window_time_, now);
  const bool is_progressing = std::max(interval, now - progress_time_) <= max_progress_interval;
  if ((is_progressing && now >= catch_up_deadline_) ||
      consecutive_slow_round_count_ == min_overload_round_count) {
    backlog_duration_ += std::min(interval, min_backlog_duration / 2);
  }
  if (consecutive_write_count_ >= bulk_write_count) backlog_duration_ = {};
  set_backlogged(backlog_duration_ >= min_backlog_duration);
  return is_backlogged_ && backlogged_connection_count_ >= min_backlogged_connection_count;
}

void LoadShedder::record_replies(MonotonicTime now, size_t reply_count, size_t pending_count) {
  if (reply_count < round_pending_count_) {
    round_pending_count_ -= reply_count;
  } else {
    round_pending_count_ = pending_count;
    if (now - std::exchange(round_start_time_, now) <= max_progress_interval) {
      consecutive_slow_round_count_ = 0;
    } else if (consecutive_slow_round_count_ < min_overload_round_count) {
      ++consecutive_slow_round_count_;
    }
  }
  const Duration wait = now - std::exchange(progress_time_, now);
  if (wait <= max_progress_interval) return;
  catch_up_deadline_ = std::min(std::max(catch_up_deadline_, now) + catch_up_factor * wait,
                                now + max_catch_up_duration);
}

void LoadShedder::record_no_backlog(MonotonicTime now) {
  if (is_backlogged_ && now - full_window_time_ < recovery_duration) return;
  backlog_duration_ = {};
  set_backlogged(false);
}

void LoadShedder::set_backlogged(bool is_backlogged) {
  if (std::exchange(is_backlogged_, is_backlogged) == is_backlogged) return;
  is_backlogged ? ++backlogged_connection_count_ : --backlogged_connection_count_;
}

}  // namespace hivegraph::server
