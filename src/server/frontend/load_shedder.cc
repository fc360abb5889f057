#include "server/frontend/load_shedder.h"

#include <algorithm>
#include <utility>

namespace hivegraph::server {
namespace {

// A longer wait for the window is caused by an unreachable shard, not by a lack of capacity.
constexpr Duration max_progress_interval = 200ms;
// Refusals empty the socket while the overload lasts, so only their absence shows its end.
constexpr Duration recovery_duration = 250ms;
// A cluster at up to 75% of its throughput drains an outage's backlog in this multiple of the
// outage.
constexpr int catch_up_factor = 3;
constexpr Duration max_catch_up_duration = 5s;

}  // namespace

bool LoadShedder::record_full_window(MonotonicTime now) {
  const Duration interval = now - std::exchange(full_window_time_, now);
  const bool is_progressing = std::max(interval, now - progress_time_) <= max_progress_interval;
  if (is_progressing && now >= catch_up_deadline_) backlog_duration_ += interval;
  if (consecutive_write_count_ >= bulk_write_count) backlog_duration_ = {};
  set_backlogged(backlog_duration_ >= min_backlog_duration);
  return is_backlogged_ && backlogged_connection_count_ >= min_backlogged_connection_count;
}

void LoadShedder::record_replies(MonotonicTime now) {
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
