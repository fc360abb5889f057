#include "cluster/progress_recorder.h"

#include <gtest/gtest.h>

namespace hivegraph::cluster {
namespace {

class ClusterTimeEstimateTest : public testing::Test {
 protected:
  // Returns the downtime that is counted when each clock has advanced by the given amount.
  Duration count_downtime(Duration wall_duration, Duration monotonic_duration,
                          std::string_view boot_id = "boot") const {
    const ClockReadings now{record.wall_time + wall_duration,
                            record.monotonic_time + monotonic_duration, boot_id};
    return estimate_cluster_time(record, recovered_time, now) - recovered_time;
  }

  ProgressRecord record{.cluster_time = ClusterTime(100s),
                        .wall_time = WallTime(1000s),
                        .monotonic_time = MonotonicTime(50s),
                        .boot_id = "boot"};
  ClusterTime recovered_time{101s};
};

TEST_F(ClusterTimeEstimateTest, AddsTheClampedDowntimeToTheGreatestStoredTime) {
  EXPECT_EQ(count_downtime(3s, 3s), 2s);
  EXPECT_EQ(count_downtime(8000s, 8000s), 5s);
  EXPECT_EQ(count_downtime(8000s, 1s), 5s);
}

TEST_F(ClusterTimeEstimateTest, CountsDowntimeWhenWallClockWasSetBack) {
  EXPECT_EQ(count_downtime(-420s, 3s), 2s);
  EXPECT_EQ(count_downtime(1s, 20s), 5s);
}

TEST_F(ClusterTimeEstimateTest, CountsDowntimeAfterUnrecordedJumpOfClusterTime) {
  recovered_time += 1h;
  EXPECT_EQ(count_downtime(20s, 20s), 5s);
}

TEST_F(ClusterTimeEstimateTest, DoesNotCountAnIdlePeriodAsDowntime) {
  record.is_idle = true;
  recovered_time = record.cluster_time + 13s;
  EXPECT_EQ(count_downtime(13100ms, 13100ms), 100ms);
  EXPECT_EQ(count_downtime(20s, 20s), 5s);
  recovered_time += 1h;
  EXPECT_EQ(count_downtime(20s, 20s), 5s);
}

TEST_F(ClusterTimeEstimateTest, ExpiresEveryWriteWhenDowntimeIsUnknown) {
  EXPECT_EQ(count_downtime(1s, 1s, "another boot"), 5s);
  record = {};
  EXPECT_EQ(count_downtime(1s, 1s, ""), 5s);
  recovered_time = {};
  EXPECT_EQ(count_downtime(1s, 1s), 0s) << "a new store has no writes";
}

}  // namespace
}  // namespace hivegraph::cluster
