#include <gtest/gtest-spi.h>

#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

// To the nodes, a suspension that stops all their monotonic clocks is a jump of their wall clocks.
class SuspensionTest : public ClusterFixture {
 protected:
  // Starts a write on node 0, and then moves the wall clocks of the first `jumping_node_count`
  // nodes forward. Returns whether the write applies.
  bool write_across_jump(size_t jumping_node_count) {
    put_all_keys("value");
    EXPECT_TRUE(put_value(0, "key", "old").ok());
    const auto result = await_result<absl::StatusOr<bool>>([&](auto on_done) {
      const MonotonicTime deadline = nodes_[0].runtime->get_reactor(0).get_time() + 5s;
      nodes_[0].service->write_value({.key = "key", .value = "new"}, deadline, on_done);
      for (size_t index = 0; index < jumping_node_count; ++index) {
        nodes_[index].machine.clock.jump_wall_time(15s);
      }
    });
    EXPECT_EQ(get_value(0, "key").value_or("error"), result.ok() ? "new" : "old");
    put_all_keys("later value");
    return result.ok();
  }

  Duration get_cluster_time_offset(size_t node_index = 0) const {
    return nodes_[node_index].node->get_endpoint(0).get_cluster_time().time_since_epoch() -
           simulation_.get_elapsed_time();
  }
};

TEST_F(SuspensionTest, WriteExpiresWhileAllNodesAreSuspended) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  EXPECT_FALSE(write_across_jump(3));
  simulation_.run_for(10s);
  EXPECT_LT(get_cluster_time_offset() - offset, 15100ms) << "the corrections must not add up";
  EXPECT_GT(get_cluster_time_offset() - offset, 14900ms);
}

TEST_F(SuspensionTest, JumpAdvancesClusterTimeByAtMostOneHour) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(24h);
  simulation_.run_for(10s);
  EXPECT_LT(std::chrono::abs(get_cluster_time_offset() - offset - 1h), 100ms);
  put_all_keys("value");
}

TEST_F(SuspensionTest, WriteExpiresWhileAllRunningNodesAreSuspended) {
  create_cluster(3);
  crash_node(2);
  EXPECT_FALSE(write_across_jump(2));
}

TEST_F(SuspensionTest, SecondSuspensionDoesNotEraseAnUndecidedOne) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  nodes_[2].runtime->pause();  // Its silence delays the decision.
  for (const Duration duration : {12s, 2s}) {
    for (const size_t index : {0, 1}) nodes_[index].machine.clock.jump_wall_time(duration);
    simulation_.run_for(300ms);
  }
  simulation_.run_for(10s);
  EXPECT_LT(std::chrono::abs(get_cluster_time_offset() - offset - 14s), 100ms);
}

class SuspensionPhaseTest : public SuspensionTest, public testing::WithParamInterface<int> {};

// At some phases of the checks, the first jump is decided before the second one is detected.
TEST_P(SuspensionPhaseTest, TwoSuspensionsAddUp) {
  create_cluster(3);
  simulation_.run_for(GetParam() * 1ms);
  const Duration offset = get_cluster_time_offset();
  nodes_[2].runtime->pause();
  for (const Duration duration : {12s, 2s}) {
    for (const size_t index : {0, 1}) nodes_[index].machine.clock.jump_wall_time(duration);
    simulation_.run_for(300ms);
  }
  simulation_.run_for(10s);
  EXPECT_LT(std::chrono::abs(get_cluster_time_offset() - offset - 14s), 100ms);
}

INSTANTIATE_TEST_SUITE_P(DelaysMs, SuspensionPhaseTest, testing::Range(0, 250, 25));

TEST_F(SuspensionTest, WriteSurvivesAJumpOfSomeWallClocks) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  EXPECT_TRUE(write_across_jump(2));
  simulation_.run_for(10s);
  EXPECT_LT(get_cluster_time_offset() - offset, 100ms);
}

// The last node sends its writes as soon as it resumes, so the others must already count it all.
TEST_F(SuspensionTest, MajorityThatResumesInTurnCountsTheWholeSuspension) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset(1);
  for (const size_t index : {0, 1}) nodes_[index].runtime->pause();
  nodes_[2].machine.clock.jump_wall_time(20s);
  simulation_.run_for(6s);
  nodes_[1].machine.clock.jump_wall_time(20s);
  nodes_[1].runtime->resume();
  simulation_.run_for(3s);
  EXPECT_GT(get_cluster_time_offset(1) - offset, 19900ms);
}

TEST_F(SuspensionTest, NodeThatStartsDuringASuspensionDoesNotRefuteIt) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  crash_node(2);
  simulation_.run_for(8s);
  for (const size_t index : {0, 1}) nodes_[index].runtime->pause();
  for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(15s);
  start_node(2);
  simulation_.run_for(4500ms);
  for (const size_t index : {0, 1}) {
    nodes_[index].runtime->resume();
    simulation_.run_for(1s);
  }
  const Duration counted_duration = get_cluster_time_offset() - offset;
  EXPECT_GT(counted_duration, 4900ms);
}

TEST_F(SuspensionTest, MajorityThatStartsDuringASuspensionAppliesNoExpiredWrite) {
  create_cluster(3);
  ASSERT_TRUE(put_value(0, "key", "old").ok());
  for (const size_t index : {1, 2}) crash_node(index);
  simulation_.run_for(8s);
  const auto result = await_result<absl::StatusOr<bool>>([&](auto on_done) {
    const MonotonicTime deadline = nodes_[0].runtime->get_reactor(0).get_time() + 5s;
    nodes_[0].service->write_value({.key = "key", .value = "new"}, deadline, on_done);
    nodes_[0].runtime->pause();
    for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(15s);
    for (const size_t index : {1, 2}) start_node(index);
    simulation_.run_for(3500ms);
    EXPECT_EQ(get_value(1, "key").value_or("error"), "old");
    nodes_[0].runtime->resume();
  });
  EXPECT_FALSE(result.ok());
  EXPECT_EQ(get_value(1, "key").value_or("error"), "old");
}

TEST_F(SuspensionTest, PeersThatRestartedBeforeAJumpRefuteIt) {
  create_cluster(3);
  for (const size_t index : {1, 2}) {
    crash_node(index);
    start_node(index);
    ASSERT_TRUE(wait_until_healthy(30s));
  }
  EXPECT_TRUE(write_across_jump(1));
}

// Expected failure: see journal/start-during-a-suspension.md.
TEST_F(SuspensionTest, StepOfAClockThatMissedThePeersRestartsLeavesClusterTimeUnchanged) {
  create_cluster(3);
  put_all_keys("value");
  nodes_[0].runtime->pause();
  for (const size_t index : {1, 2}) {
    crash_node(index);
    start_node(index);
    simulation_.run_for(5s);
  }
  simulation_.run_for(60s);
  const Duration offset = get_cluster_time_offset(1);
  nodes_[0].machine.clock.jump_wall_time(30s);
  nodes_[0].runtime->resume();
  simulation_.run_for(10s);
  const Duration cluster_time_jump = get_cluster_time_offset(1) - offset;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(cluster_time_jump, 1s), "cluster_time_jump");
  put_all_keys("later value");
}

TEST_F(SuspensionTest, PeersRefuteAJumpBeforeTheFirstSessionOfARestartedNode) {
  create_cluster(3);
  put_all_keys("value");
  simulation_.run_for(2s);
  const Duration offset = get_cluster_time_offset();
  for (const size_t index : {0, 1}) nodes_[index].runtime->pause();
  crash_node(2);
  start_node(2);
  simulation_.run_for(500ms);
  nodes_[2].machine.clock.jump_wall_time(1h);
  for (const size_t index : {0, 1}) nodes_[index].runtime->resume();
  simulation_.run_for(10s);
  EXPECT_LT(get_cluster_time_offset() - offset, 1s);
}

TEST_F(SuspensionTest, WriteSurvivesClocksThatAreCorrectedInTurn) {
  create_cluster(3);
  for (const size_t index : {1, 2}) {
    nodes_[index].machine.clock.jump_wall_time(15s);
    simulation_.run_for(1s);
  }
  EXPECT_TRUE(write_across_jump(1));
}

TEST_F(SuspensionTest, JumpThatNoPeerConfirmsLeavesClusterTimeUnchanged) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  for (const size_t index : {1, 2}) nodes_[index].runtime->pause();
  nodes_[0].machine.clock.jump_wall_time(15s);
  simulation_.run_for(6s);
  for (const size_t index : {1, 2}) nodes_[index].runtime->resume();
  ASSERT_TRUE(wait_until_healthy(30s));
  put_all_keys("value");
  EXPECT_LT(get_cluster_time_offset() - offset, 100ms);
}

// Expected failure: until the wall clocks are corrected, the nodes cannot tell this from the fault
// of WriteSurvivesAJumpOfSomeWallClocks. See journal/suspended-clusters.md.
TEST_F(SuspensionTest, WriteExpiresInASuspensionThatAlsoStopsWallClocks) {
  create_cluster(3);
  const bool is_applied = write_across_jump(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_applied), "is_applied");
}

TEST_F(SuspensionTest, StepOfOneClockAfterACommonJumpLeavesClusterTimeUnchanged) {
  create_cluster(3);
  for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(2s);
  simulation_.run_for(20s);
  const Duration offset = get_cluster_time_offset();
  nodes_[0].machine.clock.jump_wall_time(1h);
  simulation_.run_for(10s);
  EXPECT_LT(get_cluster_time_offset() - offset, 1s);
}

TEST_F(SuspensionTest, JumpDuringAQuickRestartLeavesClusterTimeUnchanged) {
  create_cluster(3);
  put_all_keys("value");
  const Duration offset = get_cluster_time_offset();
  crash_node(2);
  nodes_[2].machine.clock.jump_wall_time(10s);
  start_node(2);
  ASSERT_TRUE(wait_until_healthy(30s));
  EXPECT_LT(get_cluster_time_offset() - offset, 1s);
}

// Node 2 still waits for its peers when node 0 resumes and queries it.
TEST_F(SuspensionTest, NodeThatHasNotFinishedItsStartRefutesNoJump) {
  create_cluster(3);
  const Duration offset = get_cluster_time_offset();
  crash_node(2);
  for (const size_t index : {0, 1}) nodes_[index].runtime->pause();
  for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(15s);
  start_node(2);
  simulation_.run_for(100ms);
  for (const size_t index : {0, 1}) {
    nodes_[index].runtime->resume();
    simulation_.run_for(1s);
  }
  EXPECT_GT(get_cluster_time_offset() - offset, 14900ms);
}

// Expected failure: a new boot ID counts as 5 s of downtime, whatever the wall clock shows. That
// expires the writes in flight on the other nodes. See journal/clock-step-during-restart.md.
TEST_F(SuspensionTest, QuickRebootLeavesClusterTimeUnchanged) {
  create_cluster(3);
  for (const Duration wall_clock_step : {0s, 10s}) {
    put_all_keys("value");
    const Duration offset = get_cluster_time_offset();
    crash_node(2);
    simulation_.run_for(1s);
    nodes_[2].options.boot_id += "-rebooted";
    nodes_[2].machine.clock.jump_wall_time(wall_clock_step);
    start_node(2);
    ASSERT_TRUE(wait_until_healthy(30s));
    const Duration cluster_time_jump = get_cluster_time_offset() - offset;
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(cluster_time_jump, 1s), "cluster_time_jump");
    EXPECT_LT(cluster_time_jump, 5s);
  }
}

TEST_F(SuspensionTest, SuspensionDuringARestartOfAllNodesCountsAsDowntime) {
  create_cluster(3);
  put_all_keys("value");
  const Duration offset = get_cluster_time_offset();
  for (const size_t index : {0, 1, 2}) crash_node(index);
  for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(15s);
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_TRUE(wait_until_healthy(30s));
  EXPECT_GT(get_cluster_time_offset() - offset, 4900ms);
}

}  // namespace
}  // namespace hivegraph::cluster
