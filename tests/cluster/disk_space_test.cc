#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

class DiskSpaceTest : public ClusterFixture {
 protected:
  void set_free_bytes(size_t index, uint64_t free_bytes) {
    nodes_[index].machine.disk.set_free_bytes(free_bytes);
    simulation_.run_for(2s);
  }

  absl::StatusOr<bool> delete_value(std::string_view key) {
    return await_result<absl::StatusOr<bool>>([&](auto on_done) {
      const MonotonicTime deadline = nodes_[0].runtime->get_reactor(0).get_time() + 5s;
      nodes_[0].service->write_value({.operation = kv::KeyValueOperation::Delete, .key = key},
                                     deadline, on_done);
    });
  }

  uint64_t count_replicas(size_t index) { return get_status().nodes.at(index).replica_count; }
};

TEST_F(DiskSpaceTest, RefusesOnlyGrowingWritesWhileReplicaIsFull) {
  create_cluster(3);
  put_all_keys("old");
  ASSERT_EQ(put_value(0, "deleted", "old"), absl::OkStatus());
  set_free_bytes(2, mebibyte);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(absl::IsOutOfRange(put_value(index, "deleted", "new")));
  }
  EXPECT_TRUE(get_status().nodes[2].record.is_disk_full);
  EXPECT_EQ(get_value(0, "deleted").value(), "old");
  EXPECT_TRUE(delete_value("deleted").value());
  expect_all_keys("old");

  set_free_bytes(2, simulation::SimulatedDisk::capacity_bytes);
  put_all_keys("new");
}

TEST_F(DiskSpaceTest, AcceptsWritesWhileFullNodeIsDown) {
  create_cluster(3);
  set_free_bytes(2, mebibyte);
  crash_node(2);
  simulation_.run_for(3s);
  put_all_keys("new");
}

TEST_F(DiskSpaceTest, MovesReplicasAwayBeforeRefusingWrites) {
  create_cluster(4);
  put_all_keys("old");
  const uint64_t reserve_bytes = (64 * mebibyte) + (2 * options_.store.checkpoint_log_size_bytes);
  set_free_bytes(2, reserve_bytes * 5 / 4);
  put_all_keys("new");
  ASSERT_TRUE(wait_until_stable(60s));
  EXPECT_EQ(count_replicas(2), 0);
  expect_all_keys("new");

  // Just above the level at which they leave, replicas do not return.
  set_free_bytes(2, reserve_bytes * 7 / 4);
  simulation_.run_for(30s);
  EXPECT_EQ(count_replicas(2), 0);
  set_free_bytes(2, simulation::SimulatedDisk::capacity_bytes);
  simulation_.run_for(30s);
  EXPECT_GT(count_replicas(2), 0);
}

}  // namespace
}  // namespace hivegraph::cluster
