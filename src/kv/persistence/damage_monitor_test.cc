// Detection and replacement of damaged replicas.
#include "kv/replica/records.h"
#include "kv/testing/appending_state_machine.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

class DamagedReplicaTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(52);
  }

  void split_shard() {
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  }
  void wait_for_checkpoints() { simulation_.run_for(2 * options_.checkpoint_interval); }
  void corrupt_rows(size_t index, const KeyRange& range = {"kb", "kc"}, bool is_known = false) {
    machines_[index]->disk.corrupt_rows("/engine", range, is_known);
  }

  // KV commands read nothing, so this makes the damage stop the node's replay at the next split.
  void corrupt_input_of_split(size_t index) {
    options_.packed_row_formats[user_key_prefix] =
        std::make_shared<AppendingFormat>(/*is_blocked=*/false, "kb-absent");
    corrupt_rows(index);
  }

  void expect_repair(size_t index, uint64_t expected_snapshot_count) {
    simulation_.run_for(10s);
    EXPECT_EQ(nodes_[index]->runtime.get_stop_reason(), std::nullopt);
    EXPECT_EQ(get_statistics(index).installed_snapshot_count, expected_snapshot_count);
    EXPECT_EQ(get_statistics(index).damaged_replica_count, 0U);
    EXPECT_TRUE(nodes_[index]->engine->get_damaged_ranges().empty());
    expect_all_rows();
    restart_servers();
    simulation_.run_for(2s);
    for (const std::string_view key : {"k", "km"}) {
      expect_admin_success({.operation = AdminOperation::CompareReplicas}, key);
    }
    EXPECT_EQ(get_statistics(index).installed_snapshot_count, 0U);
    expect_all_rows();
  }

  // Node 1 applies writes that node 0 then loses and that node 2 never receives.
  void lose_committed_writes(bool is_checkpointed) {
    simulation_.run_for(100ms);
    nodes_[2].reset();
    const simulation::DiskImage image = machines_[0]->disk.copy_image();
    for (int count = 0; count < 5; ++count) ASSERT_TRUE(write_value({.key = "lost"}).ok());
    if (is_checkpointed) wait_for_checkpoints();
    nodes_[0].reset();
    nodes_[1].reset();
    machines_[0]->disk.restore_image(image, simulation::RestoreLevel::Block);
    start_node(0);
    start_node(2);
    put_rows(1);
    start_node(1);
  }
};

TEST_F(DamagedReplicaTest, ScanOfDamagedLeaderCostsOneReplica) {
  split_shard();
  wait_for_checkpoints();
  corrupt_rows(0);
  expect_all_rows();
  EXPECT_EQ(get_statistics(0).detected_damage_count, 1U);
  EXPECT_EQ(get_statistics(0).leader_count, 1U);
  expect_repair(0, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesIdleFollowersAfterBackgroundDetection) {
  split_shard();
  wait_for_checkpoints();
  corrupt_rows(2, {"kl", "kn"}, /*is_known=*/true);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, KeepsItsKeysWhileAloneAndThenElectsIntactReplica) {
  wait_for_checkpoints();
  for (const size_t index : {0, 1, 2}) nodes_[index].reset();
  corrupt_rows(2);
  start_node(2);
  wait_for_checkpoints();
  EXPECT_EQ(get_statistics(2).damaged_replica_count, 1U);
  EXPECT_TRUE(nodes_[2]->get_store().list_replicas().at(0).is_damaged);
  size_t row_count = 0;
  const auto count_row = [&](auto /*key*/, auto /*value*/) { return ++row_count > 0; };
  EXPECT_EQ(nodes_[2]->engine->create_snapshot()->scan({"kc", "l"}, count_row), absl::OkStatus());
  EXPECT_EQ(row_count, 48U);
  start_node(1);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, DamagedSenderCompletesNoSnapshot) {
  wait_for_checkpoints();
  corrupt_rows(0);
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(2), get_node_id(3)}});
  expect_repair(0, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesBothHalvesIfDamageStopsReplayBeforeSplit) {
  wait_for_checkpoints();
  put_rows(52);
  split_shard();
  put_rows(52);
  nodes_[2].reset();
  corrupt_input_of_split(2);
  start_node(2);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, RightHalfWithoutItsSplitElectsNoLaggingReplica) {
  wait_for_checkpoints();
  put_rows(52);
  split_shard();
  simulation_.run_for(100ms);
  nodes_[1].reset();
  expected_rows_["z"] = "acknowledged";
  ASSERT_TRUE(write_value({.key = "z", .value = "acknowledged"}).ok());
  nodes_[0].reset();
  nodes_[2].reset();
  corrupt_input_of_split(2);
  start_node(1);
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_TRUE(absl::IsUnavailable(write_value({.key = "refused"}).status()));
  start_node(0);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaThatCannotReplayMergeOfDamagedShard) {
  split_shard();
  wait_for_checkpoints();
  put_rows(52);
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(5);
  nodes_[2].reset();
  corrupt_rows(2, {"kx", "ky"});
  start_node(2);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaThatCannotReplayMergeOfMissingShard) {
  split_shard();
  wait_for_checkpoints();
  const ShardId right_shard = nodes_[2]->get_store().list_replicas().at(1).route.descriptor.id;
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(5);
  LocalWrites writes;
  writes.remove_replica(right_shard, merged_shard_tombstone);
  ASSERT_EQ(writes.commit(*nodes_[2]->engine->create_batch()), absl::OkStatus());
  nodes_[2].reset();
  start_node(2);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaWhoseLogConflictsWithCommittedEntries) {
  lose_committed_writes(/*is_checkpointed=*/false);
  expect_repair(1, /*expected_snapshot_count=*/1);
  EXPECT_FALSE(superseded_payloads_.empty());
}

TEST_F(DamagedReplicaTest, ReplacesReplicaWhoseCheckpointConflictsWithCommittedEntries) {
  lose_committed_writes(/*is_checkpointed=*/true);
  expect_repair(1, /*expected_snapshot_count=*/1);
  EXPECT_FALSE(superseded_payloads_.empty());
}

TEST_F(DamagedReplicaTest, DamagedLocalRecordsStopTheNode) {
  corrupt_rows(2, get_key_space_range(local_key_prefix), /*is_known=*/true);
  simulation_.run_for(2s);
  EXPECT_TRUE(absl::IsDataLoss(nodes_[2]->runtime.get_stop_reason().value()));
}

TEST_F(NodeStoreTest, SendsSnapshotDespiteDamagedChangeFile) {
  options_.checkpoint_log_size_bytes = 16 * kibibyte;
  start_cluster();
  put_rows(500);
  simulation_.run_for(100ms);
  std::ranges::fill(machines_[0]->disk.open_inode("/changes/0").value()->content, '\0');
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  EXPECT_EQ(nodes_[0]->runtime.get_stop_reason(), std::nullopt);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  simulation_.run_for(options_.checkpoint_interval);
  restart_servers();
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
