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

}  // namespace
}  // namespace hivegraph::graph
