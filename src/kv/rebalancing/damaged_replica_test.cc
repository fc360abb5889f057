// Detection and replacement of damaged replicas.
#include "kv/persistence/recovery.h"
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
  // Gives each shard a saved chunk of its own with its current values.
  void split_and_overwrite_rows() {
    split_shard();
    put_rows(52);
    wait_for_checkpoints();
  }

  // Changes a byte of the stored value of `key`.
  void corrupt_row(size_t index, const std::string& key = "b1") {
    size_t corrupted_count = 0;
    for (const auto& [path, content] : read_row_files(index)) {
      const size_t offset = content.find(expected_rows_.at(key));
      if (offset == std::string::npos) continue;
      machines_[index]->disk.open_inode(path).value()->content[offset] ^= 1;
      ++corrupted_count;
    }
    ASSERT_GT(corrupted_count, 0U);
  }

  std::map<std::string, std::string> read_row_files(size_t index) {
    std::map<std::string, std::string> files;
    for (const auto& [path, inode] : machines_[index]->disk.copy_image()) {
      if (path.ends_with(".base") || path.ends_with(".deltas")) {
        files[path].assign(inode.content.begin(), inode.content.end());
      }
    }
    return files;
  }

  // The stopped node then knows of the damage before it replays its log.
  void remove_row_files(size_t index) {
    simulation::DiskImage image = machines_[index]->disk.copy_image();
    for (const auto& [path, content] : read_row_files(index)) image.erase(path);
    machines_[index]->disk.restore_image(image, simulation::RestoreLevel::Block);
  }

  void start_scrubbing_node(size_t index) {
    const Duration scrub_interval = std::exchange(options_.scrub_interval, 2s);
    start_node(index);
    options_.scrub_interval = scrub_interval;
  }

  void expect_repair(size_t index, uint64_t expected_snapshot_count) {
    simulation_.run_for(10s);
    EXPECT_EQ(nodes_[index]->runtime.get_stop_reason(), std::nullopt);
    EXPECT_EQ(get_statistics(index).installed_snapshot_count, expected_snapshot_count);
    EXPECT_EQ(get_statistics(index).damaged_replica_count, 0U);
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
  split_and_overwrite_rows();
  nodes_[0].reset();
  options_.slice_store.prefetches_pages = false;
  start_node(0);
  simulation_.run_for(3s);
  corrupt_row(0);  // The start would have found it.
  for (const std::string_view key : {"k", "km"}) {
    expect_admin_success({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(0)}},
                         key);
  }
  ASSERT_EQ(get_statistics(0).detected_damage_count, 0U);
  expect_all_rows();
  EXPECT_EQ(get_statistics(0).detected_damage_count, 1U);
  EXPECT_EQ(get_statistics(0).leader_count, 1U);
  expect_repair(0, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesIdleFollowersAfterBackgroundDetection) {
  split_and_overwrite_rows();
  nodes_[2].reset();
  corrupt_row(2, "l11");
  corrupt_row(2, "m12");
  start_scrubbing_node(2);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, KeepsItsFilesWhileAloneAndThenElectsIntactReplica) {
  wait_for_checkpoints();
  for (const size_t index : {0, 1, 2}) nodes_[index].reset();
  corrupt_row(2);
  const auto damaged_files = read_row_files(2);
  start_scrubbing_node(2);
  wait_for_checkpoints();
  EXPECT_EQ(get_statistics(2).damaged_replica_count, 1U);
  EXPECT_TRUE(nodes_[2]->get_store().list_replicas().at(0).is_damaged);
  EXPECT_TRUE(read_row_files(2) == damaged_files);
  start_node(1);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, DamagedSenderCompletesNoSnapshot) {
  wait_for_checkpoints();
  corrupt_row(0);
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
  remove_row_files(2);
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
  remove_row_files(2);
  start_node(1);
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_TRUE(absl::IsUnavailable(write_value({.key = "refused"}).status()));
  start_node(0);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaThatHasAbsorbedDamagedShard) {
  split_and_overwrite_rows();
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(5);
  nodes_[2].reset();
  corrupt_row(2, "x23");
  start_scrubbing_node(2);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaThatCannotReplayMergeOfMissingShard) {
  split_shard();
  wait_for_checkpoints();
  const ShardId right_shard = nodes_[2]->get_store().list_replicas().at(1).route.descriptor.id;
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(5);
  nodes_[2].reset();
  {
    simulation::SimulatedRuntime runtime(*machines_[2], /*reactor_count=*/2);
    const auto directory =
        slices::SliceDirectory::open(runtime, create_directory_options("/slices", options_))
            .value();
    RecoveredState state = read_checkpoints(*directory, /*reactor_count=*/2).value();
    ASSERT_EQ(state.replicas.erase(right_shard), 1U);
    state.reactor_state.tombstones.raise(right_shard, merged_shard_tombstone);
    ASSERT_EQ(write_checkpoints(*directory, state, /*reactor_count=*/2), absl::OkStatus());
  }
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

TEST_F(DamagedReplicaTest, ComparisonFindsDamageOfAFollower) {
  wait_for_checkpoints();
  corrupt_row(2);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_EQ(get_statistics(2).detected_damage_count, 1U);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

}  // namespace
}  // namespace hivegraph::kv
