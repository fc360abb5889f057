// Of two recoveries that have no record of each other, the later must prevail.
#include <gtest/gtest-spi.h>

#include "cluster/recovery_fixture.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::cluster {
namespace {

class RecoveryOrderTest : public RecoveryTest {
 protected:
  void SetUp() override {
    create_loaded_cluster();
    simulation_.run_for(1min);
    for (const size_t index : {1, 2}) crash_node(index);
  }

  void recover_and_write(size_t index, const std::string& value) {
    ASSERT_GT(recover_shards(index), 0);
    ASSERT_EQ(put_value(index, "key", value), absl::OkStatus());
  }

  // Node 0 recovers and crashes, node 1 recovers, and node 0 returns. Returns the value of a key
  // that was written after each recovery.
  std::string run_both_recoveries(Duration second_uptime = {}) {
    recover_and_write(0, "earlier");
    crash_node(0);
    start_node(1);
    simulation_.run_for(second_uptime);
    recover_and_write(1, "later");
    start_node(0);
    simulation_.run_for(30s);
    const std::string value = get_value(1, "key").value_or("error");
    EXPECT_EQ(get_value(0, "key").value_or("error"), value);
    return value;
  }
};

TEST_F(RecoveryOrderTest, LaterRecoveryFromARetiredStorePrevails) {
  invalidate_store(1);
  EXPECT_EQ(run_both_recoveries(), "later");
}

TEST_F(RecoveryOrderTest, LaterRecoveryPrevailsAfterALongDowntime) {
  simulation_.run_for(1min);
  EXPECT_EQ(run_both_recoveries(), "later");
}

TEST_F(RecoveryOrderTest, ConsecutiveRecoveriesDoNotShareASecond) {
  const auto recover_immediately = [&](size_t index) {
    const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
        index, &Administration::recover_shards, list_node_names());
    return shards.value().at(0).epoch / kv::recovery_epoch_increment;
  };
  invalidate_store(1);
  simulation_.run_for(10s);
  const Duration subsecond = nodes_[0].machine.clock.get_wall_time().time_since_epoch() % 1s;
  simulation_.run_for(1s - subsecond);
  const uint64_t first_level = recover_immediately(0);
  crash_node(0);
  start_node(1);
  simulation_.run_for(300ms);
  EXPECT_GT(recover_immediately(1), first_level);
}

TEST_F(RecoveryOrderTest, MajorityThatReturnsDuringTheWaitForTheNextSecondIsNotRecovered) {
  simulation_.run_for(10s);
  const Duration subsecond = nodes_[0].machine.clock.get_wall_time().time_since_epoch() % 1s;
  simulation_.run_for(1010ms - subsecond);
  using Shards = absl::StatusOr<std::vector<kv::ShardDescriptor>>;
  const auto shards = await_result<Shards>([&](auto on_done) {
    nodes_[0]
        .node->get_administration(reactor_count_ - 1)
        .recover_shards(list_node_names(), on_done);
    simulation_.run_for(300ms);
    for (const size_t index : {1, 2}) start_node(index);
  });
  ASSERT_EQ(shards.status(), absl::OkStatus());
  EXPECT_EQ(shards->size(), 0);
}

TEST_F(RecoveryOrderTest, CommandsOnTwoNodesDoNotSurveyAtTheSameInstant) {
  using Shards = absl::StatusOr<std::vector<kv::ShardDescriptor>>;
  std::vector<Duration> end_times;
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  const Duration subsecond = nodes_[0].machine.clock.get_wall_time().time_since_epoch() % 1s;
  simulation_.run_for(1010ms - subsecond);
  for (const size_t index : {0, 1}) {
    nodes_[index]
        .node->get_administration(reactor_count_ - 1)
        .recover_shards(list_node_names(), [&](const Shards&) {
          end_times.push_back(simulation_.get_elapsed_time());
        });
    simulation_.run_for(500ms);
  }
  simulation_.run_for(10s);
  ASSERT_EQ(end_times.size(), 2);
  EXPECT_GT(end_times[1] - end_times[0], 400ms);
}

// The first recovery then has the epoch that an earlier release would assign.
TEST_F(RecoveryOrderTest, LaterRecoveryPrevailsOverOneWithAnEpochFromClusterTime) {
  nodes_[0].machine.clock.jump_wall_time(-std::chrono::years(50));
  simulation_.run_for(1min);
  EXPECT_EQ(run_both_recoveries(), "later");
}

TEST_F(RecoveryOrderTest, ClusterTimeOrdersRecoveriesIfNoWallClockIsSet) {
  for (const TestNode& node : nodes_) node.machine.clock.jump_wall_time(-std::chrono::years(50));
  EXPECT_EQ(run_both_recoveries(/*second_uptime=*/1min), "later");
}

TEST_F(RecoveryOrderTest, RecoveryLevelDoesNotOverflowIfTheWallClockIsFarAhead) {
  nodes_[1].machine.clock.jump_wall_time(std::chrono::years(150));
  EXPECT_EQ(run_both_recoveries(), "later");
  EXPECT_LT(find_shard("kkey").epoch / kv::recovery_epoch_increment, UINT32_MAX);
}

// Expected failure: see journal/recovery-order.md.
TEST_F(RecoveryOrderTest, LaterRecoveryPrevailsIfTheWallClockOfTheEarlierWasAhead) {
  nodes_[0].machine.clock.jump_wall_time(1h);
  const std::string value = run_both_recoveries();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "later"), "Which is: \"earlier\"");
}

// Expected failure: see journal/recovery-order.md.
TEST_F(RecoveryOrderTest, RecoveriesAfterOneWithAWallClockAheadGetIncreasingLevels) {
  nodes_[0].machine.clock.jump_wall_time(1h);
  recover_and_write(0, "first");
  nodes_[0].machine.clock.jump_wall_time(-1h);
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(1min);
  for (const size_t index : {1, 2}) crash_node(index);
  const auto recover_level = [&](size_t index) {
    simulation_.run_for(10s);
    const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
        index, &Administration::recover_shards, list_node_names());
    return shards.value().at(0).epoch / kv::recovery_epoch_increment;
  };
  const uint64_t earlier_level = recover_level(0);
  crash_node(0);
  start_node(1);
  const uint64_t later_level = recover_level(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(later_level, earlier_level),
                          fmt::format("{0} vs {0}", earlier_level));
}

}  // namespace
}  // namespace hivegraph::cluster
