// Snapshots that reach two restarted voters before the rest of their leader's log.
#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

// The parameter is the time from the restart to a short stall of node 0's links, in milliseconds.
class SnapshotAfterRollbackTest : public ClusterFixture, public testing::WithParamInterface<int> {
 protected:
  void set_first_node_stalled(bool is_stalled) {
    for (const char* host : {"node1", "node2"}) {
      simulation_.get_network().set_link_blocked("node0", host, is_stalled);
    }
  }
};

TEST_P(SnapshotAfterRollbackTest, VotersWaitForTheOnlyHolderOfAWrite) {
  options_.store.checkpoint_log_size_bytes = 64 * kibibyte;
  create_cluster(3);
  ASSERT_EQ(put_value(0, "key", "first"), absl::OkStatus());
  crash_node(2);
  simulation_.run_for(3s);
  const simulation::DiskImage image = nodes_[1].machine.disk.copy_image();
  // After a checkpoint, node 0 restarts without the entries that the others lack.
  for (int count = 0; count < 8; ++count) {
    ASSERT_EQ(put_value(0, "key", std::string(64 * kibibyte, 'x')), absl::OkStatus());
  }
  ASSERT_EQ(put_value(0, "key", "acknowledged"), absl::OkStatus());
  for (const size_t index : {0, 1}) crash_node(index);
  nodes_[1].machine.disk.restore_image(image, simulation::RestoreLevel::Block);
  simulation_.get_network().set_delay({5ms, 5ms});
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(GetParam() * 1ms);
  set_first_node_stalled(true);
  simulation_.run_for(500ms);
  set_first_node_stalled(false);
  simulation_.run_for(10s);
  EXPECT_EQ(get_value(2, "key").value(), "acknowledged");
}

INSTANTIATE_TEST_SUITE_P(EachStep, SnapshotAfterRollbackTest, testing::Range(0, 400, 10));

}  // namespace
}  // namespace hivegraph::cluster
