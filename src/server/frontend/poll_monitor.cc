#include "server/frontend/poll_monitor.h"

#include <utility>

namespace hivegraph::server {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr Duration min_pause_duration = 400ms;
constexpr Duration recovery_tick_interval = 1ms;
constexpr int max_recovery_tick_count = 200;

}  // namespace

PollMonitor::PollMonitor(Reactor& reactor)
    : reactor_(reactor),
      timer_(reactor.create_timer([this] { handle_tick(); })),
      polled_time_(reactor.get_time()),
      tick_time_(polled_time_) {
  timer_->schedule_after(Duration::zero());
}

// After a pause this timer can run before the sockets that became ready during it, and those can
// take many iterations. The polled time therefore stays until one interval passes without any.
void PollMonitor::handle_tick() {
  const MonotonicTime previous_tick_time = std::exchange(tick_time_, reactor_.get_time());
  const bool had_backlog = std::exchange(has_backlog_, false);
  if (tick_time_ - previous_tick_time >= min_pause_duration) {
    resume_time_ = tick_time_;
    remaining_recovery_tick_count_ = max_recovery_tick_count;
  } else if (had_backlog && remaining_recovery_tick_count_ > 0) {
    --remaining_recovery_tick_count_;
  } else {
    remaining_recovery_tick_count_ = 0;
    polled_time_ = previous_tick_time;
  }
  timer_->schedule_after(remaining_recovery_tick_count_ > 0 ? recovery_tick_interval
                                                            : tick_interval);
}

}  // namespace hivegraph::server
