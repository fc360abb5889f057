#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace hivegraph {

// Estimates the share of a reactor's capacity that is in use. Its busy time overstates that,
// because the fixed cost of an iteration is amortized as the load grows. See
// journal/capacity-metric.md.
class LoadMeter {
 public:
  void record_iteration(MonotonicTime start_time, MonotonicTime end_time) {
    if (start_time >= current_.start_time + window_duration) {
      previous_ = std::exchange(current_, {start_time});
    }
    current_.work_duration += std::max(end_time - start_time - fixed_iteration_cost, 0ns);
  }

  // In [0, 1], over the last one to two windows.
  double get_utilization(MonotonicTime now) const {
    const std::chrono::duration<double> work = previous_.work_duration + current_.work_duration;
    return std::min(1.0, work / std::max(now - previous_.start_time, window_duration));
  }

 private:
  // The mean duration of an iteration at a twentieth of the saturation rate.
  static constexpr Duration fixed_iteration_cost = 50us;
  static constexpr Duration window_duration = 1s;

  struct Window {
    MonotonicTime start_time;
    Duration work_duration{};
  };

  Window previous_;
  Window current_;
};

}  // namespace hivegraph
