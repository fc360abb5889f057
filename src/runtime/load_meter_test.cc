#include "runtime/load_meter.h"

#include <gtest/gtest.h>

namespace hivegraph {
namespace {

TEST(LoadMeterTest, RisesWithTheIterationDurationOfABusyReactorAndFallsWhenIdle) {
  LoadMeter meter;
  MonotonicTime now{100s};
  const auto measure_utilization = [&](Duration iteration_duration) {
    for (const MonotonicTime end_time = now + 3s; now < end_time; now += iteration_duration) {
      meter.record_iteration(now, now + iteration_duration);
    }
    return meter.get_utilization(now);
  };
  EXPECT_EQ(measure_utilization(40us), 0);
  EXPECT_NEAR(measure_utilization(100us), 0.5, 0.01);
  EXPECT_GT(measure_utilization(5ms), 0.98);
  EXPECT_LT(meter.get_utilization(now + 60s), 0.05);
}

}  // namespace
}  // namespace hivegraph
