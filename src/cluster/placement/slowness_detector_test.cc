#include "cluster/placement/slowness_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace hivegraph::cluster {
namespace {

constexpr ResourceDelays fast{.scheduling = 1ms, .log = 2ms};
constexpr ResourceDelays slow{.scheduling = 15ms, .log = 40ms};

class SlownessDetectorTest : public testing::Test {
 protected:
  Slowness run_periods(const ResourceDelays& delays, int period_count) {
    Slowness slowness = Slowness::None;
    for (int index = 0; index < period_count; ++index) {
      detector_.add_period(delays);
      slowness = detector_.update_slowness(peer_delays_, now_ += 1s);
    }
    return slowness;
  }

  SlownessDetector detector_;
  std::vector<ResourceDelays> peer_delays_ = {fast, fast};
  MonotonicTime now_;
};

TEST_F(SlownessDetectorTest, IgnoresShortStalls) {
  for (int stall = 0; stall < 3; ++stall) {
    EXPECT_EQ(run_periods({.scheduling = 5s}, 3), Slowness::None);
    EXPECT_EQ(run_periods(fast, 4), Slowness::None);
  }
}

TEST_F(SlownessDetectorTest, NamesFirstSlowResource) {
  EXPECT_EQ(run_periods({.log = 40ms, .network = 40ms}, 4), Slowness::Log);
  EXPECT_EQ(run_periods(slow, 4), Slowness::Scheduling);
}

TEST_F(SlownessDetectorTest, RequiresEveryProbedPeerToBeFaster) {
  peer_delays_ = {fast, slow};
  EXPECT_EQ(run_periods(slow, 20), Slowness::None);
  peer_delays_.clear();
  EXPECT_EQ(run_periods(slow, 20), Slowness::None);
}

TEST_F(SlownessDetectorTest, DoublesHoldTimeOnlyAfterRecentRelapse) {
  run_periods(slow, 7);
  EXPECT_EQ(run_periods(fast, 12), Slowness::Scheduling);
  EXPECT_EQ(run_periods(fast, 1), Slowness::None);
  run_periods(slow, 7);
  EXPECT_EQ(run_periods(fast, 22), Slowness::Scheduling);
  EXPECT_EQ(run_periods(fast, 700), Slowness::None);
  run_periods(slow, 7);
  EXPECT_EQ(run_periods(fast, 13), Slowness::None);
}

}  // namespace
}  // namespace hivegraph::cluster
