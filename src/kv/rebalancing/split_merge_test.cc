// Splits and merges, including those that a replica misses.
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, SplitsOversizedShard) {
  options_.split_size_bytes = 8 * kibibyte;
  options_.max_split_multiple = 1;
  start_cluster();
  put_rows(300);
  simulation_.run_for(20s);
  EXPECT_GE(get_statistics(0).replica_count, 4U);
  EXPECT_LE(get_statistics(0).replica_count, 10U);
  expect_all_rows();
}

TEST_F(NodeStoreTest, SplitSizeRisesWithTheShardCount) {
  options_.split_size_bytes = kibibyte;
  start_cluster();
  put_rows(300);
  simulation_.run_for(30s);
  EXPECT_GE(get_statistics(0).replica_count, 5U);
  EXPECT_LE(get_statistics(0).replica_count, 18U);  // A constant limit gives over 30.
  expect_all_rows();
}

TEST_F(NodeStoreTest, CatchesUpBySnapshotAfterMissingSplit) {
  disable_log_catch_up();
  start_cluster();
  put_rows(10);
  nodes_[2].reset();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(200);
  start_node(2);
  simulation_.run_for(10s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 2U);
  nodes_[0].reset();
  put_rows(30);
  expect_all_rows();
}

TEST_F(NodeStoreTest, FormsMajorityAfterMissingMergeAndSplitAtSameKey) {
  disable_log_catch_up();
  start_cluster();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(30);
  start_admin({.operation = AdminOperation::Merge});
  ASSERT_TRUE(simulation_.run_until([&] { return get_statistics(0).merge_count > 0; }));
  expect_majority_after_missed_split(/*missed_row_count=*/200);
}

TEST_F(NodeStoreTest, AppliesLoggedSplitBeforeInstallingLaterSnapshot) {
  disable_log_catch_up();
  start_cluster();
  put_rows(30);
  nodes_[2]->runtime.pause();
  start_admin({.operation = AdminOperation::Split, .split_key = "km"});
  ASSERT_TRUE(simulation_.run_until([&] { return get_statistics(0).split_count > 0; }));
  // Node 1 has logged the split, and does not know that it is committed.
  nodes_[1].reset();
  nodes_[2].reset();
  start_node(2);
  put_rows(200);
  simulation_.run_for(1s);
  start_node(1);
  ASSERT_TRUE(
      simulation_.run_until([&] { return get_statistics(1).installed_snapshot_count > 0; }));
  EXPECT_EQ(get_statistics(1).split_count, 1U);
  expect_all_rows();
}

TEST_F(NodeStoreTest, RemovedReplicaAppliesCommittedSplitBeforeItIsDestroyed) {
  start_cluster();
  put_rows(30);
  simulation_.run_for(2s);
  nodes_[2]->runtime.pause();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  expect_admin_success(
      {.operation = AdminOperation::ChangeReplicas, .nodes = {get_node_id(0), get_node_id(1)}});
  nodes_[2]->runtime.resume();  // It receives the split and its removal together.
  simulation_.run_for(15s);
  EXPECT_EQ(get_statistics(2).split_count, 1U);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
  EXPECT_EQ(get_statistics(2).replica_count, 1U);
}

TEST_F(NodeStoreTest, RefusesMergeWhileReplicaIsDown) {
  start_cluster();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(30);
  nodes_[2]->runtime.pause();
  EXPECT_TRUE(absl::IsFailedPrecondition(run_admin({.operation = AdminOperation::Merge})));
  put_rows(30);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
