#include "rpc/health_monitors.h"

namespace hivegraph::rpc {
namespace {

constexpr Ticks stall_recovery_duration = 3s;

constexpr Duration min_window_duration = 5s;
// A delayed heartbeat or a clock jump distorts at most two consecutive windows.
constexpr int min_deviating_window_count = 3;
constexpr int tolerated_deviation_divisor = 10;

}  // namespace

void LogStallDetector::observe_tick(const LogProgress& progress) {
  const uint64_t previous_position = std::exchange(durable_position_, progress.durable_position);
  if (durable_position_ == previous_position && progress.end_position > durable_position_) {
    if (++waiting_ticks_ >= base_timeout_) healthy_ticks_ = {};
    return;
  }
  if (is_stalled()) timeout_ *= 2;
  waiting_ticks_ = {};
  if (++healthy_ticks_ >= stall_recovery_duration) timeout_ = base_timeout_;
}

void ClockRateMonitor::observe_times(MonotonicTime local_time, MonotonicTime remote_time,
                                     int remote_sign) {
  remote_sign_ = remote_sign;
  if (window_local_start_) {
    const Duration local_elapsed = local_time - *window_local_start_;
    const Duration remote_elapsed = remote_time - window_remote_start_;
    if (std::max(local_elapsed, remote_elapsed) < min_window_duration) return;
    const Duration tolerance = remote_elapsed / tolerated_deviation_divisor;
    const auto get_sign = [difference = local_elapsed - remote_elapsed](Duration limit) {
      return (difference > limit ? 1 : 0) - (difference < -limit ? 1 : 0);
    };
    const int sign = get_sign(tolerance);
    recent_sign_ = get_sign(tolerance / 2);
    same_sign_window_count_ = sign == window_sign_ ? same_sign_window_count_ + 1 : 1;
    window_sign_ = sign;
  }
  window_local_start_ = local_time;
  window_remote_start_ = remote_time;
}

int ClockRateMonitor::get_deviation_sign() const {
  return same_sign_window_count_ >= min_deviating_window_count && remote_sign_ == -window_sign_
             ? window_sign_
             : 0;
}

}  // namespace hivegraph::rpc
