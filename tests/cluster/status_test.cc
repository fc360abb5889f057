#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using testing::HasSubstr;

class StatusTest : public ClusterFixture {
 protected:
  void move_to_address_of_dead_node(size_t moved_index, size_t dead_index) {
    crash_node(dead_index);
    crash_node(moved_index);
    nodes_[moved_index].options.client_address = get_address(dead_index);
    start_node(moved_index);
    simulation_.run_for(10s);
  }

  size_t count_dependent_shards(const std::string& node) {
    return administer<absl::StatusOr<std::vector<ShardId>>>(
               0, &Administration::list_dependent_shards, node)
        .value()
        .size();
  }
};

TEST_F(StatusTest, SharedAddressDoesNotSelectTheDeadNode) {
  create_cluster(3);
  const size_t dead_index = nodes_[1].node->get_id() < nodes_[2].node->get_id() ? 1 : 2;
  move_to_address_of_dead_node(3 - dead_index, dead_index);

  EXPECT_EQ(count_dependent_shards(get_address(dead_index)), get_status().shards.size());
  const auto result = administer<absl::StatusOr<uint64_t>>(0, &Administration::decommission_node,
                                                           get_address(dead_index));
  EXPECT_THAT(result.status().ToString(), HasSubstr("specify an ID"));
}

TEST_F(StatusTest, ShardsDependOnANodeWhoseNewAddressIsNotRegistered) {
  options_.is_balancing_enabled = false;
  create_cluster(5);
  add_nodes(1);  // It receives no replicas.
  ASSERT_TRUE(wait_until_stable(30s));
  ASSERT_THAT(list_voter_indexes(find_shard("m")), testing::ElementsAre(0, 1, 2));
  crash_node(1);
  crash_node(2);
  move_to_address_of_dead_node(4, 5);

  const size_t expected_count = count_dependent_shards(fmt::format("{}", nodes_[4].node->get_id()));
  ASSERT_GT(expected_count, 0);
  EXPECT_EQ(count_dependent_shards(get_address(5)), expected_count);
}

TEST_F(StatusTest, TwoReplicasInOneFailureDomainCountAsOne) {
  create_cluster(3);
  for (const bool is_shared : {true, false}) {
    crash_node(2);
    nodes_[2].options.failure_domain = is_shared ? "domain1" : "domain2";
    start_node(2);
    simulation_.run_for(10s);
    const ClusterStatus status = get_status();
    EXPECT_EQ(status.unavailable_shard_count, 0);
    EXPECT_EQ(status.under_replicated_shard_count, is_shared ? status.shards.size() : 0);
  }
}

TEST_F(StatusTest, PauseOfTheAskingNodeIsNoOutage) {
  create_cluster(4);
  nodes_[0].runtime->pause();
  simulation_.run_for(2s);
  nodes_[0].runtime->resume();
  const ClusterStatus status = get_status();
  EXPECT_TRUE(std::ranges::all_of(status.nodes, &NodeStatus::is_live));
  EXPECT_EQ(status.unavailable_shard_count, 0);
}

TEST_F(StatusTest, ShardWithoutALeaderKeepsItsSize) {
  create_cluster(3);
  put_all_keys("value");
  simulation_.run_for(30s);
  const uint64_t size_bytes = get_status().nodes[0].size_bytes;
  crash_node(1);
  crash_node(2);
  simulation_.run_for(10s);
  EXPECT_EQ(get_status().nodes[0].size_bytes, size_bytes);
}

}  // namespace
}  // namespace hivegraph::cluster
