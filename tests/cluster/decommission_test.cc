// Nodes that take a new ID around their decommission.
#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

class DecommissionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    create_cluster(4);
    put_all_keys("value");
    original_id_ = fmt::format("{}", nodes_[3].node->get_id());
  }

  absl::StatusOr<uint64_t> request_decommission() {
    return administer<absl::StatusOr<uint64_t>>(0, &Administration::decommission_node,
                                                original_id_);
  }

  void restart_with_new_id() {
    crash_node(3);
    zero_slice_files(3, "manifest-");
    start_node(3);
    const NodeId id = nodes_[3].node->get_id();
    ASSERT_NE(fmt::format("{}", id), original_id_);
    ASSERT_TRUE(simulation_.run_until(
        [&] { return nodes_[0].node->get_view(0).find_node(id) != nullptr; }, 20s));
  }

  void expect_node_is_removed() {
    const ClusterStatus status = get_status();
    EXPECT_EQ(status.nodes.size(), 3);
    for (const NodeStatus& node : status.nodes) EXPECT_EQ(node.replica_count, status.shards.size());
  }

  std::string original_id_;
};

TEST_F(DecommissionTest, ContinuesWithTheNewIdOfItsNode) {
  ASSERT_GT(request_decommission().value_or(0), 0);
  ASSERT_NO_FATAL_FAILURE(restart_with_new_id());
  for (int attempt_count = 0; request_decommission().value() > 0; ++attempt_count) {
    ASSERT_LT(attempt_count, 1000);
    simulation_.run_for(20ms);
  }
  expect_node_is_removed();
  simulation_.run_for(30s);
  expect_node_is_removed();
}

TEST_F(DecommissionTest, RemovedNodeDoesNotRejoinUnlessItsDirectoryIsEmptied) {
  decommission_node(3);
  ASSERT_NO_FATAL_FAILURE(restart_with_new_id());
  simulation_.run_for(30s);
  expect_node_is_removed();

  crash_node(3);
  nodes_[3].machine.disk.wipe_files();
  start_node(3);
  EXPECT_TRUE(simulation_.run_until([&] { return nodes_[3].node->is_serving(); }, 20s));
}

TEST_F(DecommissionTest, FailsForAnIdThatAnActiveMemberHasReplaced) {
  ASSERT_NO_FATAL_FAILURE(restart_with_new_id());
  EXPECT_THAT(request_decommission().status().ToString(),
              testing::HasSubstr(fmt::format("replaced by node {}", nodes_[3].node->get_id())));
  for (const NodeStatus& node : get_status().nodes) EXPECT_EQ(node.record.state, NodeState::Active);
}

TEST_F(DecommissionTest, FormerAddressOfAnUnfinishedNodeIsRefused) {
  ASSERT_NO_FATAL_FAILURE(restart_with_new_id());
  ASSERT_TRUE(wait_until_stable(120s));
  const auto request_by_address = [this, address = get_address(3)] {
    return administer<absl::StatusOr<uint64_t>>(0, &Administration::decommission_node, address);
  };
  ASSERT_GT(request_by_address().value_or(0), 0);
  crash_node(3);
  nodes_[3].options.client_address = "moved:7400";
  start_node(3);
  simulation_.run_for(5s);
  EXPECT_THAT(request_by_address().status().ToString(), testing::HasSubstr("specify an ID"));
}

}  // namespace
}  // namespace hivegraph::cluster
