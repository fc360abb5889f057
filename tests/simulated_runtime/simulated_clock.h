#pragma once

#include <algorithm>
#include <cmath>

#include "simulated_runtime/scheduler.h"

namespace hivegraph::simulation {

// One machine's clocks. The monotonic clock has a random origin; all wall clocks start equal.
class SimulatedClock {
 public:
  explicit SimulatedClock(Scheduler& scheduler)
      : scheduler_(scheduler), base_time_(scheduler.draw_delay({1h, 100h})) {}

  MonotonicTime get_time() const {
    return base_time_ + scale_duration(scheduler_.get_elapsed_time() - base_elapsed_time_, rate_);
  }
  WallTime get_wall_time() const { return wall_origin_ + scheduler_.get_elapsed_time(); }

  // The simulated time that passes before the monotonic clock reaches `deadline`, up to a year.
  Duration get_delay_until(MonotonicTime deadline) const {
    const MonotonicTime now = get_time();
    return scale_duration(std::clamp(deadline, now, now + std::chrono::years(1)) - now, 1 / rate_);
  }

  void jump_wall_time(Duration offset) { wall_origin_ += offset; }

  // A `rate` of 1.1 makes the monotonic clock 10% fast.
  void set_rate(double rate) {
    base_time_ = get_time();
    base_elapsed_time_ = scheduler_.get_elapsed_time();
    rate_ = rate;
  }

 private:
  static Duration scale_duration(Duration duration, double factor) {
    return factor == 1 ? duration : std::chrono::ceil<Duration>(duration * factor);
  }

  Scheduler& scheduler_;
  MonotonicTime base_time_;
  Duration base_elapsed_time_{};
  double rate_ = 1;
  WallTime wall_origin_{1'700'000'000s};
};

}  // namespace hivegraph::simulation
