#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

// For each row family, a checksum opens one slice and reads its pages.
constexpr int checksum_job_count = 4;

class ReplicaComparisonTest : public ClusterFixture {
 protected:
  // Compares the replicas of the shard that has the user key "m". Returns Unknown after `timeout`.
  absl::Status compare_shard(Duration timeout) {
    const auto status = std::make_shared<std::optional<absl::Status>>();
    nodes_[0].node->get_administration(0).compare_shard(
        find_shard("km").id, [=](const auto& comparison) {
          *status = comparison.status();
          if (comparison.ok()) {
            EXPECT_TRUE(comparison->divergent_shards.empty());
          }
        });
    std::ignore = simulation_.run_until([&] { return status->has_value(); }, timeout);
    return status->value_or(absl::UnknownError("the comparison is still running"));
  }

  void restart_with_paused_apply(size_t index) {
    crash_node(index);
    simulation_.run_for(5s);
    // Its replica acknowledges entries, but applies none while its deltas cannot be saved.
    nodes_[index].options.store.memory_bytes = 512 * kibibyte;
    start_node(index);
    for (size_t reactor = 0; reactor < reactor_count_; ++reactor) {
      nodes_[index].node->get_store(reactor).drain_leaders([] {});
    }
    for (const char* name : {"slice-save", "slice-io"}) {
      nodes_[index].runtime->set_executor_delay(name, 1h);
    }
    ASSERT_EQ(put_value(0, "m", std::string(48 * kibibyte, 'v')), absl::OkStatus());
    simulation_.run_for(1s);
  }
};

TEST_F(ReplicaComparisonTest, WaitsForSlowMove) {
  options_.is_balancing_enabled = false;
  options_.store.snapshot_bytes_per_second = 4 * kibibyte;
  options_.store.snapshot_chunk_size_bytes = kibibyte;
  create_cluster(3);
  for (int index = 0; index < 80; ++index) {
    ASSERT_EQ(put_value(0, fmt::format("m{}", index), std::string(kibibyte, 'v')),
              absl::OkStatus());
  }
  add_nodes(1);
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[3].node->is_serving(); }, 20s));
  ASSERT_TRUE(wait_for_status([](const auto& status) { return status.nodes.size() == 4; }, 10s));
  const ShardId shard = find_shard("km").id;
  std::optional<absl::Status> move_status;
  nodes_[0].node->get_administration(0).move_replica(
      shard, get_address(2), get_address(3),
      [&](const absl::Status& status) { move_status = status; });
  simulation_.run_for(1s);

  const Duration start_time = simulation_.get_elapsed_time();
  const auto comparison =
      administer<absl::StatusOr<ReplicaComparison>>(0, &Administration::compare_shard, shard);
  ASSERT_EQ(comparison.status(), absl::OkStatus());
  EXPECT_EQ(comparison->shard_count, 1);
  EXPECT_TRUE(comparison->divergent_shards.empty());
  EXPECT_GT((simulation_.get_elapsed_time() - start_time) / 1s, 30);
  ASSERT_TRUE(simulation_.run_until([&] { return move_status.has_value(); }, 1s));
  EXPECT_EQ(move_status, absl::OkStatus());
}

TEST_F(ReplicaComparisonTest, FailsWithinTwoMinutesIfAReplicaReportsNoChecksum) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  put_all_keys("value");
  const kv::ShardDescriptor shard = find_shard("km");
  const std::vector<size_t> voters = list_voter_indexes(shard);
  nodes_[voters.back()].machine.disk.set_stalled(true);
  std::optional<absl::Status> status;
  nodes_[voters.front()].node->get_administration(0).compare_shard(
      shard.id, [&](const auto& comparison) { status = comparison.status(); });
  EXPECT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 120s));
  EXPECT_THAT(status.value_or(absl::OkStatus()).ToString(),
              testing::HasSubstr("did not report its checksum"));
  nodes_[voters.back()].machine.disk.set_stalled(false);
}

// Unlike a node with a stalled disk, this one does not lag, so each attempt waits for its timeout.
TEST_F(ReplicaComparisonTest, StopsRetryingIfALiveReplicaAppliesNoEntry) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  restart_with_paused_apply(2);
  ASSERT_TRUE(wait_until_healthy(30s));
  ASSERT_EQ(put_value(0, "m", "value"), absl::OkStatus());
  std::optional<absl::Status> status;
  nodes_[0].node->get_administration(0).compare_shard(
      find_shard("km").id, [&](const auto& comparison) { status = comparison.status(); });
  // The retry timeout is 60 s, and the first and last attempts take 20 s each.
  EXPECT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 101s));
  EXPECT_THAT(status.value_or(absl::OkStatus()).ToString(),
              testing::HasSubstr("did not report its checksum"));
}

TEST_F(ReplicaComparisonTest, WaitsForSlowChecksum) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  put_all_keys("value");
  for (const TestNode& node : nodes_) {
    node.runtime->set_executor_delay("slice-io", 150'000ms / checksum_job_count);
    const Duration start_time = simulation_.get_elapsed_time();
    EXPECT_EQ(compare_shard(400s), absl::OkStatus());
    EXPECT_GE((simulation_.get_elapsed_time() - start_time) / 1s, 150);
    node.runtime->set_executor_delay("slice-io", 0s);
  }
}

TEST_F(ReplicaComparisonTest, WaitsForSlowCatchUp) {
  options_.is_balancing_enabled = false;
  options_.store.snapshot_bytes_per_second = kibibyte;
  options_.store.snapshot_chunk_size_bytes = kibibyte;
  options_.store.raft_log_size_bytes = 16 * kibibyte;
  create_cluster(3);
  crash_node(2);
  for (int index = 0; index < 150; ++index) {
    ASSERT_EQ(put_value(0, fmt::format("m{}", index), std::string(kibibyte, 'v')),
              absl::OkStatus());
  }
  simulation_.run_for(10s);
  start_node(2);
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(compare_shard(400s), absl::OkStatus());
  EXPECT_GT((simulation_.get_elapsed_time() - start_time) / 1s, 120);
}

TEST_F(ReplicaComparisonTest, ProgressOfOneReplicaDoesNotExtendTheWaitForABlockedOne) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  restart_with_paused_apply(2);
  ASSERT_TRUE(wait_until_healthy(30s));
  ASSERT_EQ(put_value(0, "m", "value"), absl::OkStatus());
  nodes_[1].runtime->set_executor_delay("slice-io", 30'000ms / checksum_job_count);
  EXPECT_THAT(compare_shard(101s).ToString(), testing::HasSubstr("did not report its checksum"));
}

TEST_F(ReplicaComparisonTest, StopsWaitingForAChecksumThatNeverCompletes) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  nodes_[2].runtime->set_executor_delay("slice-io", 1h);
  EXPECT_THAT(compare_shard(12min).ToString(), testing::HasSubstr("computing its checksum"));
}

}  // namespace
}  // namespace hivegraph::cluster
