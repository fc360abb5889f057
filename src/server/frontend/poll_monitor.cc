#include "server/frontend/poll_monitor.h"

#include <utility>

namespace hivegraph::server {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr Duration recovery_tick_interval = 1ms;
constexpr int max_recovery_tick_count = 200;

}  // namespace

PollMonitor::PollMonitor(Reactor& reactor, const rpc::UptimeClock& uptime_clock)
    : reactor_(reactor),
      uptime_clock_(uptime_clock),
      timer_(reactor.create_timer([this] { handle_tick(); })),
      polled_time_{reactor.get_time(), uptime_clock.get_uptime()},
      tick_time_(polled_time_) {
  timer_->schedule_after(Duration::zero());
}

// After a pause this timer can run before the sockets that became ready during it, and those can
// take many iterations. The polled time therefore stays until one interval passes without any.
void PollMonitor::handle_tick() {
  const PollTime previous_tick_time =
      std::exchange(tick_time_, {reactor_.get_time(), uptime_clock_.get_uptime()});
  if (tick_time_.time - previous_tick_time.time >= stale_input_age) {
    long_pause_end_time_ = tick_time_.time;
  }
  const bool had_backlog = std::exchange(has_backlog_, false);
  if (tick_time_.uptime - previous_tick_time.uptime >= min_pause_duration) {
    resume_time_ = tick_time_.time;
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
