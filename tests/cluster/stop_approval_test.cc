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

}  // namespace
}  // namespace hivegraph::cluster
