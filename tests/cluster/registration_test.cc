#include "base/containers.h"
#include "cluster/cluster_fixture.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

using testing::HasSubstr;

class RegistrationTest : public ClusterFixture {
 protected:
  // Adds a node that has not run yet, and returns its options.
  NodeOptions& add_stopped_node() {
    add_nodes(1);
    wipe_node(nodes_.size() - 1);
    return nodes_.back().options;
  }

  void wipe_node(size_t index) {
    crash_node(index);
    nodes_[index].machine.disk.wipe_files();
  }

  NodeState get_state(NodeId id) { return nodes_[0].node->get_view(0).find_node(id)->state; }
};

TEST_F(RegistrationTest, NodeThatAdvertisesTheAddressOfARunningMemberStops) {
  create_cluster(3);
  const NodeId member = nodes_[1].node->get_id();
  add_stopped_node().peer_address = "node1:1";
  start_node(3);
  absl::Status stop_reason;
  nodes_[3].runtime->set_stop_handler([&](const absl::Status& reason) { stop_reason = reason; });
  simulation_.run_for(10s);
  EXPECT_THAT(stop_reason.ToString(), HasSubstr(fmt::format("node {}, which is running", member)));
  EXPECT_EQ(get_state(member), NodeState::Active);
  EXPECT_EQ(get_status().nodes.size(), 3);
}

TEST_F(RegistrationTest, NodeThatOnlyAdvertisesTheAddressOfAStoppedMemberDoesNotReplaceIt) {
  create_cluster(3);
  const NodeId member = nodes_[1].node->get_id();
  crash_node(1);
  add_stopped_node().peer_address = "node1:1";
  start_node(3);
  simulation_.run_for(20s);
  EXPECT_EQ(get_state(member), NodeState::Active);
  EXPECT_FALSE(nodes_[3].node->is_serving());
}

TEST_F(RegistrationTest, InitializationRefusesNodesThatAdvertiseOneAddress) {
  options_.join_addresses.emplace_back("node3:1");
  add_nodes(3);
  add_stopped_node().peer_address = "node1:1";
  start_node(3);
  simulation_.run_for(2s);
  EXPECT_THAT(initialize_cluster(0).ToString(), HasSubstr("advertise the peer address node1:1"));
}

TEST_F(RegistrationTest, NewClusterCanReuseTheAddressOfAnotherClustersDeadNode) {
  create_cluster(3);
  put_all_keys("first");
  wipe_node(2);
  nodes_[2].options.join_addresses = options_.join_addresses = {"node2:1", "node3:1", "node4:1"};
  start_node(2);
  add_nodes(2);
  simulation_.run_for(10s);

  ASSERT_EQ(initialize_cluster(2), absl::OkStatus());
  expect_all_keys("", 4);
  put_all_keys("second", 4);
  expect_all_keys("first");
}

TEST_F(RegistrationTest, NewClusterCanReuseTheOnlyJoinAddressOfAnotherCluster) {
  options_.join_addresses = {"node2:1"};
  create_cluster(3);
  put_all_keys("first");
  wipe_node(2);
  start_node(2);
  simulation_.run_for(10s);
  add_nodes(2);
  simulation_.run_for(10s);

  ASSERT_EQ(initialize_cluster(2), absl::OkStatus());
  expect_all_keys("", 4);
  put_all_keys("second", 3);
  expect_all_keys("first");
}

TEST_F(RegistrationTest, BalancingWaitsWhileAReplacedNodeIsAVoter) {
  create_cluster(5);
  put_all_keys("value");
  ASSERT_THAT(list_voter_indexes(find_shard("m")), testing::ElementsAre(0, 1, 2));
  const auto count_replicas = [&](NodeId first, NodeId second) {
    std::map<ShardId, int> counts;
    for (const kv::Route& route : list_routes()) {
      const std::vector<NodeId> voters = list_voters(route.descriptor);
      counts[route.descriptor.id] = contains(voters, first) + contains(voters, second);
    }
    return counts;
  };
  // Repair moves a single replica to a replacement. A shard that had two has lost its majority.
  auto expected_counts = count_replicas(nodes_[3].node->get_id(), nodes_[4].node->get_id());
  for (auto& [shard, count] : expected_counts) count %= 2;
  for (const size_t index : {3, 4}) wipe_node(index);
  for (const size_t index : {3, 4}) start_node(index);
  simulation_.run_for(30s);

  ASSERT_TRUE(nodes_[3].node->is_serving() && nodes_[4].node->is_serving());
  ASSERT_GT(get_status().unavailable_shard_count, 0);
  EXPECT_EQ(count_replicas(nodes_[3].node->get_id(), nodes_[4].node->get_id()), expected_counts);
}

}  // namespace
}  // namespace hivegraph::cluster
