#include "graph/rate_meter.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

TEST(RateMeterTest, ReportsABurstBeforeItsWindowEndsAndThenForgetsIt) {
  const MonotonicTime start_time{10s};
  const ListId list{};
  RateMeter meter;
  meter.add_events(list, 400, start_time);
  meter.add_events(list, 400, start_time + 10ms);
  EXPECT_DOUBLE_EQ(meter.get_rate(list), 2000);
  EXPECT_DOUBLE_EQ(meter.get_max_rate(), 2000);
  meter.advance_window(start_time + 400ms);
  meter.advance_window(start_time + 800ms);
  EXPECT_EQ(meter.get_rate(list), 0);
  EXPECT_EQ(meter.get_max_rate(), 0);
}

TEST(RateMeterTest, EstimateOfALowRateSpansSeveralWindows) {
  const ListId list{.vertex = VertexId{7}};
  MonotonicTime now{1h};
  RateMeter meter;
  for (int index = 0; index < 20; ++index) {
    meter.add_events(list, index % 2 == 0 ? 40 : 160, now);
    meter.advance_window(now += 400ms);
    if (index >= 10) EXPECT_NEAR(meter.estimate_busiest_lists(1).at(0).reads_per_second, 250, 1);
  }
  meter.advance_window(now + 5s);
  EXPECT_TRUE(meter.estimate_busiest_lists(1).empty());
}

}  // namespace
}  // namespace hivegraph::graph
