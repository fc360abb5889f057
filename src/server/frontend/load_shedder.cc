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
// Stalls can recur for longer than any outage. Twice this much backpressure expires the connection.
constexpr Duration max_backpressure_duration = 2s;

constexpr Duration max_prompt_latency = 30ms;
// A finite pipeline or the backlog of an outage makes one step, because a step needs a reply. A
// client with a limit reaches that in one or two.
constexpr Duration min_growth_step_duration = 100ms;
constexpr uint8_t min_growth_step_count = 4;
constexpr size_t min_growth_command_count = 8;
constexpr size_t typical_command_bytes = 64;

constexpr size_t max_pooled_pipeline_depth = 16;
constexpr Duration pool_period = 250ms;
constexpr int min_slow_period_count = 4;

void set_counted_flag(bool& flag, bool value, std::atomic<size_t>& count) {
  if (std::exchange(flag, value) != value) value ? ++count : --count;
}

}  // namespace

// By Little's law, the latencies of a period divided by its duration are the waiting connections.
void ReactorShedder::record_pooled_reply(MonotonicTime now, Duration latency) {
  if (const Duration elapsed = now - period_start_time_; elapsed >= pool_period) {
    const bool is_slow = period_latency_sum_ / min_pooled_connection_count >= elapsed;
    slow_period_count_ = is_slow ? slow_period_count_ + 1 : 0;
    if (slow_period_count_ >= min_slow_period_count) exhaustion_time_ = now;
    if (exhaustion_time_ == now || pool_state_ != SheddingState::Off) {
      pool_state_ = get_state_after(exhaustion_time_, now);
    }
    period_start_time_ = now;
    period_latency_sum_ = {};
  }
  if (latency >= min_pooled_latency) period_latency_sum_ += latency;
}

LoadShedder::~LoadShedder() {
  set_lag_state(SheddingState::Off);
  set_counted_flag(is_backlogged_, false, counts_.backlogged_count);
}

bool LoadShedder::record_full_window(MonotonicTime now, Duration backpressure_duration) {
  const Duration interval = now - std::exchange(full_window_time_, now);
  const bool is_progressing = std::max(interval, now - progress_time_) <= max_progress_interval;
  if ((is_progressing && now >= catch_up_deadline_) ||
      consecutive_slow_round_count_ == min_overload_round_count) {
    backlog_duration_ += std::min(interval, min_backlog_duration / 2);
  }
  if (is_progressing && backpressure_duration >= max_backpressure_duration) {
    backlog_duration_ = min_backlog_duration;
  }
  if (is_bulk_load()) backlog_duration_ = {};
  set_counted_flag(is_backlogged_, backlog_duration_ >= min_backlog_duration,
                   counts_.backlogged_count);
  if (!is_backlogged_) return false;
  start_lagging(now);
  return counts_.backlogged_count >= min_connection_count;
}

bool LoadShedder::record_replies(MonotonicTime now, const Replies& replies) {
  is_pooled_ = replies.pending_count == 0 && replies.count <= max_pooled_pipeline_depth &&
               replies.unparsed_size_bytes == 0;
  if (is_pooled_) reactor_shedder_.record_pooled_reply(now, replies.latency);
  record_round_progress(now, replies);
  const bool has_grown = record_growth(now, replies);
  update_lag_state(now);
  return has_grown && is_input_growing() && replies.latency > max_progress_interval;
}

void LoadShedder::record_round_progress(MonotonicTime now, const Replies& replies) {
  if (replies.count < round_pending_count_) {
    round_pending_count_ -= replies.count;
  } else {
    round_pending_count_ = replies.pending_count;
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

bool LoadShedder::record_growth(MonotonicTime now, const Replies& replies) {
  const size_t remaining_count =
      replies.pending_count + replies.unparsed_size_bytes / typical_command_bytes;
  if (replies.latency <= max_prompt_latency || remaining_count <= growth_command_count_ / 2 ||
      is_bulk_load()) {
    growth_step_count_ = 0;
    growth_command_count_ = 0;
    return false;
  }
  // With the replies, this is constant for a client that limits its outstanding commands.
  const size_t command_count = remaining_count + replies.count;
  if (now < growth_time_ + min_growth_step_duration ||
      command_count <
          growth_command_count_ + growth_command_count_ / 8 + min_growth_command_count) {
    return false;
  }
  growth_time_ = now;
  growth_command_count_ = command_count;
  if (growth_step_count_ < min_growth_step_count) ++growth_step_count_;
  const Duration lagging_latency = reactor_shedder_.get_lagging_latency();
  // The end of an outage makes one step with a long latency.
  const bool was_late = std::exchange(growth_latency_, replies.latency) >= lagging_latency * 2 / 3;
  const bool is_late = was_late && replies.latency >= lagging_latency;
  const bool is_joining = !is_lagging() && counts_.lagging_count >= min_connection_count;
  if ((is_late && growth_step_count_ == min_growth_step_count) ||
      (is_joining && is_input_growing())) {
    start_lagging(now);
  }
  return true;
}

void LoadShedder::start_lagging(MonotonicTime now) {
  lag_time_ = now;
  set_lag_state(SheddingState::Lagging);
}

void LoadShedder::update_lag_state(MonotonicTime now) {
  if (is_lagging()) set_lag_state(reactor_shedder_.get_state_after(lag_time_, now));
}

void LoadShedder::set_lag_state(SheddingState state) {
  bool was_lagging = is_lagging();
  lag_state_ = state;
  set_counted_flag(was_lagging, is_lagging(), counts_.lagging_count);
}

void LoadShedder::record_no_backlog(MonotonicTime now) {
  update_lag_state(now);
  if (is_backlogged_ && now - full_window_time_ < recovery_duration) return;
  backlog_duration_ = {};
  set_counted_flag(is_backlogged_, false, counts_.backlogged_count);
}

}  // namespace hivegraph::server
