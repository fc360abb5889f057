#include "cluster/progress_recorder.h"

#include <gtest/gtest.h>

namespace hivegraph::cluster {
namespace {

TEST(ClusterTimeEstimateTest, AddsTheClampedDowntimeToTheGreatestStoredTime) {
  const ProgressRecord record{.cluster_time = ClusterTime(100s), .wall_time = WallTime(1000s)};
  const ClusterTime recovered_time(101s);
  EXPECT_EQ(estimate_cluster_time(record, recovered_time, WallTime(1003s)), ClusterTime(103s));
  EXPECT_EQ(estimate_cluster_time(record, recovered_time, WallTime(9000s)), ClusterTime(106s));
  EXPECT_EQ(estimate_cluster_time(record, recovered_time, WallTime(1s)), recovered_time);
  EXPECT_EQ(estimate_cluster_time({}, recovered_time, WallTime(1003s)), recovered_time);
}

}  // namespace
}  // namespace hivegraph::cluster
