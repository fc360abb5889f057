#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using testing::HasSubstr;

class UpgradeTest : public ClusterFixture {
 protected:
  void restart_with_versions(size_t index, rpc::VersionRange versions) {
    crash_node(index);
    nodes_[index].options.supported_versions = versions;
    start_node(index);
    simulation_.run_for(5s);
  }
};

TEST_F(UpgradeTest, ClusterVersionRisesOnceEveryMemberSupportsIt) {
  options_.supported_versions = {1, 2};
  create_cluster(4);
  put_all_keys("value");
  for (const size_t index : {0, 1, 2, 3}) {
    EXPECT_EQ(get_status().cluster_version, 2);
    restart_with_versions(index, {2, 3});
    expect_all_keys("value", index);
  }
  for (const TestNode& node : nodes_) EXPECT_EQ(node.node->get_view(1).cluster_version, 3);

  crash_node(3);
  nodes_[3].options.supported_versions = {1, 2};
  EXPECT_THAT(try_start_node(3).ToString(),
              HasSubstr("the cluster version is 3, but this node supports versions 1 to 2"));
  crash_node(3);
  add_nodes(1);
  simulation_.run_for(5s);
  EXPECT_EQ(nodes_[4].node->get_view(0).cluster_id, 0);
  EXPECT_EQ(get_status().nodes.size(), 4);
}

TEST_F(UpgradeTest, DeadMemberHoldsTheClusterVersionUntilItIsRemoved) {
  options_.supported_versions = {1, 2};
  create_cluster(4);
  crash_node(3);
  for (const size_t index : {0, 1, 2}) restart_with_versions(index, {2, 3});
  EXPECT_EQ(get_status().cluster_version, 2);
  decommission_node(3);
  EXPECT_EQ(get_status().cluster_version, 3);
}

using UpgradeDeathTest = ClusterFixture;

TEST_F(UpgradeDeathTest, UnknownKeyValueOperationIsNotApplied) {
  create_cluster(3);
  const auto write_value = [&](auto on_done) {
    nodes_[0].service->write_value({.operation = kv::KeyValueOperation{200}, .key = "key"},
                                   nodes_[0].runtime->get_reactor(0).get_time() + 5s, on_done);
  };
  EXPECT_DEATH(await_result<absl::StatusOr<bool>>(write_value).IgnoreError(),
               "unknown key-value operation 200");
}

}  // namespace
}  // namespace hivegraph::cluster
