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

  std::optional<NameId> create_name(const std::string& name) {
    EXPECT_EQ(administer<absl::Status>(0, &Administration::create_name, name), absl::OkStatus());
    const std::optional<NameId> id = nodes_[0].node->get_view(reactor_count_ - 1).find_name(name);
    EXPECT_TRUE(id.has_value()) << name;
    return id;
  }

  // Returns whether a new name gets the ID of a name that a restore of the metadata has lost.
  bool is_lost_name_id_reused(rpc::ClusterVersion version) {
    options_.supported_versions = {1, version};
    create_cluster(3);
    std::vector<simulation::DiskImage> images(nodes_.size());
    for (const size_t index : {0, 1, 2}) images[index] = nodes_[index].machine.disk.copy_image();
    const std::optional<NameId> lost_id = create_name("block");
    for (const size_t index : {0, 1, 2}) {
      crash_node(index);
      nodes_[index].machine.disk.restore_image(images[index], simulation::RestoreLevel::File);
    }
    for (const size_t index : {0, 1, 2}) start_node(index);
    simulation_.run_for(10s);
    return create_name("subscribe") == lost_id;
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

TEST_F(UpgradeTest, NewNameAvoidsTheIdOfALostName) { EXPECT_FALSE(is_lost_name_id_reused(4)); }

TEST_F(UpgradeTest, NewNameAvoidsTheIdOfALostNameBelowVersion4) {
  EXPECT_FALSE(is_lost_name_id_reused(3));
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
