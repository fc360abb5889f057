// Restarts from the log and checkpoints.
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, RestartsAndSendsSnapshotWithSavedAndUnsavedDeltas) {
  options_.checkpoint_log_size_bytes = 16 * kibibyte;
  start_cluster();
  put_rows(500);
  ASSERT_GT(get_statistics(0).engine_metrics.written_delta_bytes, 0U);
  restart_servers();
  expect_all_rows();
  put_rows(300);
  ASSERT_GT(get_statistics(0).engine_usage.unsaved_bytes, 0U);
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(2), get_node_id(3), get_node_id(4)}});
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_all_rows();
}

// Node 2 has stopped after many checkpoints, and `old_image_` is from before them.
class RolledBackFilesTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    options_.checkpoint_log_size_bytes = 16 * kibibyte;
    start_cluster();
    put_rows(10);
    old_image_ = machines_[2]->disk.copy_image();
    put_rows(1000);
    nodes_[2].reset();
    new_image_ = machines_[2]->disk.copy_image();
  }

  // Gives the paths with these prefixes their old content, or removes them.
  absl::Status open_store(const std::vector<std::string>& old_prefixes,
                          const std::vector<std::string>& removed_prefixes = {}) {
    simulation::DiskImage image = new_image_;
    for (const std::string& prefix : old_prefixes) {
      for (const auto& [path, inode] : old_image_) {
        if (path.starts_with(prefix)) image[path] = inode;
      }
    }
    for (const std::string& prefix : removed_prefixes) {
      std::erase_if(image, [&](const auto& entry) { return entry.first.starts_with(prefix); });
    }
    machines_[2]->disk.restore_image(image, simulation::RestoreLevel::Block);
    simulation::SimulatedRuntime runtime(*machines_[2], /*reactor_count=*/2);
    const auto store = open_node_store(runtime, "/slices", {"/log", 64 * kibibyte}, options_);
    runtime.crash();
    return store.status();
  }

  simulation::DiskImage old_image_;
  simulation::DiskImage new_image_;
};

TEST_F(RolledBackFilesTest, RefusesAnOlderManifestOrAMissingDirectory) {
  EXPECT_EQ(open_store({}), absl::OkStatus());
  EXPECT_EQ(open_store({}, {"/log/MANIFEST_VERSIONS"}), absl::OkStatus());
  for (const absl::Status& status :
       {open_store({"/slices/manifest-1-0"}), open_store({}, {"/slices"})}) {
    EXPECT_TRUE(absl::IsDataLoss(status)) << status;
    EXPECT_NE(status.message().find("MANIFEST_VERSIONS"), std::string::npos) << status;
  }
}

TEST_F(RolledBackFilesTest, RefusesAGapBetweenTheManifestAndTheLog) {
  const absl::Status status = open_store({"/slices"}, {"/log/MANIFEST_VERSIONS"});
  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
  EXPECT_NE(status.message().find("gap"), std::string::npos) << status;
}

TEST_F(NodeStoreTest, RestartedFollowerFindsDamagedDeltasWithoutARead) {
  start_cluster();
  put_rows(100);
  simulation_.run_for(2 * options_.checkpoint_interval);
  nodes_[2].reset();
  simulation::DiskImage image = machines_[2]->disk.copy_image();
  for (auto& [path, inode] : image) {
    if (path.ends_with(".deltas")) inode.content.at(100) ^= 1;
  }
  machines_[2]->disk.restore_image(image, simulation::RestoreLevel::Block);
  start_node(2);
  simulation_.run_for(100ms);
  EXPECT_EQ(get_statistics(2).detected_damage_count, 1U);
  simulation_.run_for(2s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 1U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(NodeStoreTest, RecoversSplitsAndMergesFromLogAfterPowerLoss) {
  start_cluster();
  put_rows(30);
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "kt"}, "km");
  put_rows(40);
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(20);
  restart_servers();
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_EQ(get_statistics(1).replica_count, 2U);
}

TEST_F(NodeStoreTest, RestartedFollowerAppliesWithoutLoads) {
  start_cluster();
  put_rows(100);
  simulation_.run_for(2 * options_.checkpoint_interval);
  put_rows(50);
  nodes_[2].reset();
  put_rows(100);
  start_node(2);
  simulation_.run_for(2s);
  EXPECT_EQ(get_statistics(2).engine_metrics.opened_slice_count, 0U);
  EXPECT_EQ(get_statistics(2).engine_metrics.loaded_page_count, 0U);
  EXPECT_GT(get_statistics(0).engine_metrics.opened_slice_count, 0U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_FALSE(nodes_[2]->get_store().list_replicas().front().is_recovering);
}

TEST_F(NodeStoreTest, RestartedNodeDestroysReplacedReplica) {
  start_cluster();
  put_rows(3000);
  nodes_[2].reset();
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  start_node(2);
  simulation_.run_for(3s);
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
  EXPECT_EQ(get_statistics(2).engine_usage.delta_bytes, 0U);
  restart_servers();
  expect_all_rows();
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
}

}  // namespace
}  // namespace hivegraph::kv
