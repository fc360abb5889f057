#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using StopApprovalTest = ClusterFixture;

// The restored node waits for a peer that no longer exists before it starts its replicas.
TEST_F(StopApprovalTest, RestoredNodeCountsOnlyOnceItVotes) {
  create_cluster(3);
  put_all_keys("value");
  const simulation::DiskImage image = nodes_[0].machine.disk.copy_image();
  crash_node(2);
  nodes_[2].machine.disk.wipe_files();
  start_node(2);
  simulation_.run_for(20s);
  ASSERT_TRUE(wait_until_healthy(30s));
  // The leaders must have its acknowledgments, or they would report it as lagging.
  for (size_t index = 0; index < reactor_count_; ++index) {
    nodes_[0].node->get_store(index).drain_leaders([] {});
  }
  simulation_.run_for(100ms);
  crash_node(0);
  nodes_[0].machine.disk.restore_image(image, simulation::RestoreLevel::File);
  start_node(0);

  simulation_.run_for(500ms);
  ASSERT_FALSE(nodes_[0].node->is_serving());
  ASSERT_TRUE(wait_until_healthy(30s, 2));
  EXPECT_TRUE(nodes_[0].node->is_serving());
  crash_node(1);
  expect_all_keys("value", 2);
}

// Node 2, which leads every shard, has node 0's acknowledgments from before the restart.
TEST_F(StopApprovalTest, EveryShardDependsOnTheOthersWhileANodeStarts) {
  create_cluster(3);
  for (size_t index = 0; index < 2 * reactor_count_; ++index) {
    nodes_[index / reactor_count_].node->get_store(index % reactor_count_).drain_leaders([] {});
  }
  simulation_.run_for(100ms);
  crash_node(0);
  simulation_.get_network().set_link_blocked("node0", "node1", true);
  start_node(0);
  simulation_.run_for(500ms);
  const auto shards = administer<absl::StatusOr<std::vector<ShardId>>>(
      2, &Administration::list_dependent_shards, get_address(1));
  ASSERT_FALSE(nodes_[0].node->is_serving());
  EXPECT_EQ(shards.value().size(), get_status(2).shards.size());
}

// Nodes 3 and 4 start without replicas. Node 0 leads the first shard, which takes seconds to move.
class StopApprovalAfterMoveTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.placement_interval = 1h;
    options_.store.snapshot_bytes_per_second = mebibyte;
    create_cluster(3);
    add_nodes(2);
    ASSERT_TRUE(wait_until_stable(30s));
    for (int index = 0; index < 96; ++index) {
      ASSERT_EQ(put_value(0, fmt::format("\x01{}", index), std::string(16 * kibibyte, 'x')),
                absl::OkStatus());
    }
    shard_ = find_shard("k").id;
    ASSERT_EQ(administer<absl::Status>(0, &Administration::transfer_leader, shard_, get_address(0)),
              absl::OkStatus());
  }

  // Runs `interrupt` while the target is a learner.
  absl::Status move_replica(
      size_t source, size_t target, const std::function<void()>& interrupt = [] {}) {
    return await_result<absl::Status>([&](auto on_done) {
      nodes_[0].node->get_administration(0).move_replica(shard_, get_address(source),
                                                         get_address(target), on_done);
      simulation_.run_for(500ms);
      interrupt();
    });
  }

  bool is_stop_approved(size_t index) {
    return administer<absl::StatusOr<std::vector<ShardId>>>(
               1, &Administration::list_dependent_shards, get_address(index))
        .value()
        .empty();
  }

  ShardId shard_{};
};

TEST_F(StopApprovalAfterMoveTest, TerminatingLearnerIsNotPromoted) {
  const absl::Status status = move_replica(2, 3, [this] { nodes_[3].node->announce_shutdown(); });
  EXPECT_THAT(status.ToString(), testing::HasSubstr("is stopping"));
  EXPECT_THAT(list_voter_indexes(find_shard("k")), testing::ElementsAre(0, 1, 2));
}

TEST_F(StopApprovalAfterMoveTest, LearnerMustNotStopBesideATerminatingVoter) {
  const auto check_approval = [this] {
    EXPECT_TRUE(is_stop_approved(3));
    nodes_[1].node->announce_shutdown();
    EXPECT_FALSE(is_stop_approved(3));
  };
  EXPECT_EQ(move_replica(2, 3, check_approval), absl::OkStatus());
}

TEST_F(StopApprovalAfterMoveTest, RemainingVotersMustReachEachOther) {
  ASSERT_EQ(move_replica(1, 3), absl::OkStatus());
  ASSERT_EQ(move_replica(2, 4), absl::OkStatus());
  EXPECT_TRUE(is_stop_approved(0));
  simulation_.get_network().set_link_blocked("node3", "node4", true);
  simulation_.get_network().set_link_blocked("node4", "node3", true);
  simulation_.run_for(5s);
  EXPECT_FALSE(is_stop_approved(0));
  EXPECT_TRUE(is_stop_approved(3));
}

}  // namespace
}  // namespace hivegraph::cluster
