// A restored node whose cache of the metadata is newer than the restored metadata shard.
#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

// The parameter is the number of metadata changes before the node with the lost split returns.
class RestoredMetadataTest : public ClusterFixture, public testing::WithParamInterface<int> {};

TEST_P(RestoredMetadataTest, RecoveryCoversASplitThatOnlyOneCacheHas) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  add_nodes(1);
  put_all_keys("value");
  ASSERT_TRUE(wait_until_stable(30s));
  std::vector<simulation::DiskImage> images(nodes_.size());
  for (size_t index = 0; index < nodes_.size(); ++index)
    images[index] = nodes_[index].machine.disk.copy_image();
  ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, find_shard("k").id, "k\x10"),
            absl::OkStatus());
  simulation_.run_for(2s);
  const simulation::DiskImage image_with_split = nodes_[3].machine.disk.copy_image();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    crash_node(index);
    nodes_[index].machine.disk.restore_image(images[index], simulation::RestoreLevel::File);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) start_node(index);
  simulation_.run_for(10s);
  crash_node(3);
  nodes_[3].machine.disk.restore_image(image_with_split, simulation::RestoreLevel::File);
  // Once a change has a greater version than the lost split, no node pulls the split.
  for (int index = 0; index < GetParam(); ++index) {
    const std::string name = fmt::format("new{}", index);
    ASSERT_EQ(administer<absl::Status>(0, &Administration::create_name, name), absl::OkStatus());
  }
  start_node(3);
  simulation_.run_for(5s);
  // The node has published the lost route, so the leader has superseded it.
  const kv::Route* route = nodes_[3].node->get_router(0).get_routes().find_route("k\x10");
  ASSERT_NE(route, nullptr);
  const ShardId cached_shard = route->descriptor.id;
  EXPECT_EQ(cached_shard, find_shard("k\x10").id);
  ASSERT_EQ(administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
                0, &Administration::recover_shards, list_node_names())
                .status(),
            absl::OkStatus());
  ASSERT_TRUE(wait_until_healthy(60s));
  expect_all_keys("value", 3);
}

INSTANTIATE_TEST_SUITE_P(ChangeCounts, RestoredMetadataTest, testing::Values(1, 10));

}  // namespace
}  // namespace hivegraph::cluster
