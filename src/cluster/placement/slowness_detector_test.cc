#include "cluster/placement/slowness_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace hivegraph::cluster {
namespace {

constexpr ResourceDelays fast{.scheduling = 300us, .log = 2ms, .reads = 1ms};
constexpr ResourceDelays slow{.scheduling = 15ms, .log = 40ms};
constexpr ResourceLoads usual_loads{.cpu_share = 0.5, .disk_bytes_per_second = 50e6};

UsageSummary summarize_steady_peer(const ResourceDelays& delays,
                                   const ResourceLoads& loads = usual_loads) {
  return {.peak = {delays, loads}, .median_delays = delays};
}

class SlownessDetectorTest : public testing::Test {
 protected:
  Slowness run_periods(const ResourceDelays& delays, int period_count,
                       const ResourceLoads& loads = usual_loads) {
    for (int index = 0; index < period_count; ++index) {
      detector_.add_period({{delays, loads}, delays, read_queue_depth_}, peers_, now_ += 1s);
    }
    return detector_.get_slowness();
  }

  SlownessDetector detector_;
  std::vector<UsageSummary> peers_{2, summarize_steady_peer(fast)};
  double read_queue_depth_ = 0;
  MonotonicTime now_;
};

TEST_F(SlownessDetectorTest, IgnoresShortStalls) {
  for (int stall = 0; stall < 3; ++stall) {
    EXPECT_EQ(run_periods({.scheduling = 5s}, 3), Slowness::None);
    EXPECT_EQ(run_periods(fast, 4), Slowness::None);
  }
}

TEST_F(SlownessDetectorTest, NamesFirstSlowResource) {
  EXPECT_EQ(run_periods({.reads = 10ms, .network = 40ms}, 4), Slowness::Reads);
  EXPECT_EQ(run_periods({.log = 40ms, .network = 40ms}, 4), Slowness::Log);
  EXPECT_EQ(run_periods(slow, 4), Slowness::Scheduling);
}

TEST_F(SlownessDetectorTest, RequiresTwoThirdsOfPeersToBeFaster) {
  peers_ = {summarize_steady_peer(fast), summarize_steady_peer(slow)};
  EXPECT_EQ(run_periods(slow, 20), Slowness::None);
  peers_.clear();
  EXPECT_EQ(run_periods(slow, 20), Slowness::None);
  peers_ = {summarize_steady_peer(fast), summarize_steady_peer(fast), summarize_steady_peer(slow)};
  EXPECT_EQ(run_periods(slow, 1), Slowness::Scheduling);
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

TEST_F(SlownessDetectorTest, IgnoresDelayThatGreaterLoadExplains) {
  EXPECT_EQ(run_periods({.log = 1s, .reads = 1s}, 20, {.disk_bytes_per_second = 110e6}),
            Slowness::None);
  run_periods(fast, 7);
  EXPECT_EQ(run_periods({.reads = 8ms}, 20, {.disk_bytes_per_second = 75e6}), Slowness::None);
  EXPECT_EQ(run_periods({.reads = 8ms}, 4), Slowness::Reads);
}

TEST_F(SlownessDetectorTest, TakesDeepReadQueueAsEvidenceOnlyAtLowerThroughput) {
  peers_.assign(2, summarize_steady_peer(fast, {.disk_bytes_per_second = 200e6}));
  read_queue_depth_ = 500;
  EXPECT_EQ(run_periods({.reads = 50ms}, 20, {.disk_bytes_per_second = 220e6}), Slowness::None);
  EXPECT_EQ(run_periods({.reads = 50ms}, 4, {.disk_bytes_per_second = 120e6}), Slowness::Reads);
}

TEST_F(SlownessDetectorTest, ShortensOnlyFirstHoldAndOnlyAfterDelayHasEnded) {
  run_periods({.reads = 50ms}, 7);
  detector_.shorten_hold(now_);
  EXPECT_EQ(run_periods({.reads = 50ms}, 1), Slowness::Reads);
  EXPECT_EQ(run_periods(fast, 30), Slowness::Reads);
  detector_.shorten_hold(now_);
  EXPECT_EQ(run_periods(fast, 1), Slowness::None);
  run_periods({.reads = 50ms}, 7);
  run_periods(fast, 30);
  detector_.shorten_hold(now_);
  EXPECT_EQ(run_periods(fast, 1), Slowness::Reads);
}

TEST_F(SlownessDetectorTest, DoesNotCompareItselfWithIdleNewNodes) {
  peers_ = {summarize_steady_peer(slow), summarize_steady_peer({}, {.cpu_share = 0.1}),
            summarize_steady_peer({}, {.cpu_share = 0.1})};
  EXPECT_EQ(run_periods(slow, 20, {.cpu_share = 0.6, .disk_bytes_per_second = 50e6}),
            Slowness::None);
}

TEST_F(SlownessDetectorTest, IgnoresLatenessOfNodeThatGetsMoreCpuTimeThanPeers) {
  peers_.assign(2, summarize_steady_peer(fast, {.cpu_share = 0.35}));
  EXPECT_EQ(run_periods({.scheduling = 15ms}, 20, {.cpu_share = 0.55}), Slowness::None);
  EXPECT_EQ(run_periods({.scheduling = 15ms}, 4, {.cpu_share = 0.3}), Slowness::Scheduling);
}

TEST_F(SlownessDetectorTest, StaysSlowWhileSmallerDelayRemains) {
  EXPECT_EQ(run_periods({.scheduling = 2ms}, 20), Slowness::None);
  run_periods(slow, 4);
  EXPECT_EQ(run_periods({.scheduling = 2ms}, 100), Slowness::Scheduling);
  EXPECT_TRUE(detector_.is_delay_ongoing());
  EXPECT_EQ(run_periods(fast, 1), Slowness::Scheduling);
  EXPECT_FALSE(detector_.is_delay_ongoing());
}

TEST_F(SlownessDetectorTest, NeedsOnlyTwoConsecutivePeriodsWhileClientsFallBehind) {
  peers_.front().has_client_backlog = true;
  for (int stall = 0; stall < 2; ++stall) {
    EXPECT_EQ(run_periods(slow, 1), Slowness::None);
    EXPECT_EQ(run_periods(fast, 3), Slowness::None);
  }
  EXPECT_EQ(run_periods(slow, 2), Slowness::Scheduling);
  EXPECT_TRUE(detector_.is_urgent());
  peers_.front().has_client_backlog = false;
  run_periods(slow, 1);
  EXPECT_FALSE(detector_.is_urgent());
}

TEST_F(SlownessDetectorTest, IsNotUrgentIfPeersHaveJustBecomeAsSlow) {
  for (UsageSummary& peer : peers_) {
    peer.has_client_backlog = true;
    peer.last_delays = slow;
  }
  EXPECT_EQ(run_periods(slow, 3), Slowness::None);
}

TEST_F(SlownessDetectorTest, EndsHoldOfRelapseForUrgentClaim) {
  run_periods(slow, 7);
  run_periods(fast, 13);
  run_periods(slow, 7);
  EXPECT_EQ(run_periods(fast, 5), Slowness::Scheduling);
  detector_.shorten_hold(now_, /*is_claim_urgent=*/true);
  EXPECT_EQ(run_periods(fast, 1), Slowness::None);
}

TEST_F(SlownessDetectorTest, EndsDelayWhenPeersBecomeAsSlow) {
  run_periods(slow, 4);
  peers_.assign(2, summarize_steady_peer(slow));
  run_periods(slow, 1);
  EXPECT_FALSE(detector_.is_delay_ongoing());
  EXPECT_EQ(run_periods(slow, 10), Slowness::None);
}

}  // namespace
}  // namespace hivegraph::cluster
