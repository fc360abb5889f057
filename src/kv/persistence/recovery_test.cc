// Restarts from the log and checkpoints.
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, RestartsAndSendsSnapshotAfterPartialCheckpoints) {
  options_.checkpoint_log_size_bytes = 16 * kibibyte;
  start_cluster();
  const auto has_change_file = [&] { return machines_[0]->disk.read_file("/changes/0").ok(); };
  put_rows(500);
  ASSERT_TRUE(has_change_file());
  restart_servers();
  expect_all_rows();
  put_rows(300);
  ASSERT_TRUE(has_change_file());
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(2), get_node_id(3), get_node_id(4)}});
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_all_rows();
}

TEST_F(NodeStoreTest, KeepsNoChangeFilesWhileDiskSpaceIsLow) {
  options_.checkpoint_log_size_bytes = 16 * kibibyte;
  start_cluster();
  simulation::SimulatedDisk& disk = machines_[0]->disk;
  const auto has_change_file = [&] {
    return disk.read_file("/changes/0").ok() || disk.read_file("/changes/0.copy").ok();
  };
  put_rows(500);
  ASSERT_TRUE(has_change_file());
  disk.set_free_bytes(100 * mebibyte);
  put_rows(300);
  EXPECT_FALSE(has_change_file());
  restart_servers();
  expect_all_rows();
  simulation_.run_for(3s);
  EXPECT_FALSE(has_change_file());
  disk.set_free_bytes(simulation::SimulatedDisk::capacity_bytes);
  put_rows(500);
  EXPECT_TRUE(has_change_file());
  restart_servers();
  expect_all_rows();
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
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_EQ(get_statistics(2).cache.hit_count, 0U);
  EXPECT_EQ(get_statistics(2).cache.load_count, 0U);
  EXPECT_FALSE(nodes_[2]->get_store().list_replicas().front().is_recovering);
}

TEST_F(NodeStoreTest, RestartedNodeDestroysReplacedReplicaWithoutReplay) {
  start_cluster();
  put_rows(3000);
  nodes_[2].reset();
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  start_node(2);
  simulation_.run_for(500ms);
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
  EXPECT_EQ(get_statistics(2).cache.net_written_bytes, 0);
  restart_servers();
  expect_all_rows();
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
}

}  // namespace
}  // namespace hivegraph::kv
