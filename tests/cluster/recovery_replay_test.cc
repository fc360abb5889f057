// Recoveries that combine the logs and the rows of several stores.
#include "cluster/recovery_fixture.h"

namespace hivegraph::cluster {
namespace {

class RecoveryReplayTest : public RecoveryTest {
 protected:
  // The checkpoints hold the old values, and no later change.
  void SetUp() override {
    options_.store.checkpoint_interval = 200ms;
    create_loaded_cluster();
    for (const size_t index : {0, 1, 2}) {
      crash_node(index);
      nodes_[index].options.store.checkpoint_interval = 1h;
    }
    for (const size_t index : {0, 1, 2}) start_node(index);
    simulation_.run_for(5s);
  }

  void merge_first_shard() {
    ASSERT_EQ(administer<absl::Status>(0, &Administration::merge_shard, find_shard("k").id),
              absl::OkStatus());
    simulation_.run_for(1s);
  }

  // Each call writes other keys, in all parts of the first shard.
  void put_new_keys() {
    for (const char prefix : {'\x01', '\x09', '\x11', '\x19'}) {
      const std::string& key = keys_.emplace_back(fmt::format("{}key-{}", prefix, keys_.size()));
      ASSERT_EQ(put_value(0, key, "new"), absl::OkStatus());
    }
  }

  void write_across_splits_and_merge() {
    put_new_keys();
    split_at("k\x10");
    put_new_keys();
    split_at("k\x18");
    put_new_keys();
    merge_first_shard();
    put_new_keys();
    split_at("k\x08");
    put_new_keys();
    simulation_.run_for(1s);
  }

  void restart_and_recover(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) start_node(index);
    ASSERT_GT(recover_shards(2), 0);
    expect_all_keys("old", 2);
    for (const std::string& key : keys_)
      EXPECT_EQ(get_value(2, key).value_or("error"), "new") << key;
  }

  std::vector<std::string> keys_;
};

TEST_F(RecoveryReplayTest, RetiredStoreSuppliesTheWritesAfterSplitsAndMerges) {
  write_across_splits_and_merge();
  for (const size_t index : {0, 1, 2}) crash_node(index);
  invalidate_store(2);
  restart_and_recover({2});
}

TEST_F(RecoveryReplayTest, DamagedReplicasSupplyTheWritesAfterSplitsAndMerges) {
  write_across_splits_and_merge();
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    const std::string key = "k" + keys_[index];
    damage_rows(index, {key.substr(0, 2), key + "z"});
  }
  restart_and_recover({0, 1, 2});
  EXPECT_TRUE(wait_until_healthy(30s));
}

TEST_F(RecoveryReplayTest, LaggingReplicaFollowsDamagedLogsThroughSplitsAndMerges) {
  ASSERT_EQ(put_value(0, "\x01-first", "damaged-value"), absl::OkStatus());
  simulation_.run_for(1s);
  const auto lagging_image = get_disk(2).copy_image();
  write_across_splits_and_merge();
  for (const size_t index : {0, 1, 2}) crash_node(index);
  for (const size_t index : {0, 1}) overwrite_logged_value(index, "damaged-value");
  get_disk(2).restore_image(lagging_image, simulation::RestoreLevel::File);
  restart_and_recover({0, 1, 2});
}

TEST_F(RecoveryReplayTest, EntryOfADamagedReplicaBridgesTheGapInARetiredLog) {
  ASSERT_EQ(put_value(0, "\x09-first", "damaged-value"), absl::OkStatus());
  put_new_keys();
  simulation_.run_for(1s);
  for (const size_t index : {0, 1, 2}) crash_node(index);
  overwrite_logged_value(1, "damaged-value");
  damage_rows(2, {"k\x08", "k\x10"});
  restart_and_recover({1, 2});
  EXPECT_EQ(get_value(2, "\x09-first").value_or("error"), "damaged-value");
}

TEST_F(RecoveryReplayTest, EntriesOfOtherNodesContinueARemnant) {
  crash_node(1);
  put_new_keys();
  for (const size_t index : {0, 2}) crash_node(index);
  damage_rows(2, {"k\x08", "k\x10"});
  invalidate_store(2);
  start_node(2);
  simulation_.run_for(5s);
  const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
      2, &Administration::recover_shards, list_node_names());
  ASSERT_TRUE(absl::IsDataLoss(shards.status())) << shards.status();
  start_node(1);
  simulation_.run_for(15s);
  restart_and_recover({});
}

class CheckpointedLogRecoveryTest : public RecoveryReplayTest {
 protected:
  CheckpointedLogRecoveryTest() { options_.log.segment_size_bytes = 8 * mebibyte; }

  // After a start, only the node's log files will hold the entries of the new keys.
  void save_checkpoint_and_crash(size_t index) {
    crash_node(index);
    nodes_[index].options.store.checkpoint_interval = 200ms;
    start_node(index);
    simulation_.run_for(5s);
    crash_node(index);
    ASSERT_TRUE(is_value_logged(index, keys_.front()));
  }
};

TEST_F(CheckpointedLogRecoveryTest, LogFilesOfADamagedReplicaContinueALaggingOne) {
  crash_node(1);
  put_new_keys();
  split_at("k\x10");
  put_new_keys();
  save_checkpoint_and_crash(2);
  crash_node(0);
  damage_rows(2, {"k\x08", "k\x12"});
  restart_and_recover({1, 2});
}

TEST_F(CheckpointedLogRecoveryTest, LogOfAHealthyLeftHalfContinuesTheLostRightHalf) {
  add_nodes(1);
  crash_node(2);
  put_new_keys();
  split_at("k\x10");
  move_replica("k", 0, 3);
  put_new_keys();
  const KeyRange right_range = find_shard("k\x10").range;
  save_checkpoint_and_crash(1);
  crash_node(0);
  damage_rows(1, right_range);
  invalidate_store(2);
  restart_and_recover({1, 2});
}

TEST_F(RecoveryTest, RetainedLogOfADamagedReplicaContinuesALaggingOne) {
  options_.store.checkpoint_interval = 200ms;
  options_.log.segment_size_bytes = 64 * kibibyte;
  create_loaded_cluster();
  crash_node(1);
  simulation_.run_for(5s);
  ASSERT_EQ(put_value(0, "\x09", "retained-value"), absl::OkStatus());
  do {
    put_all_keys("new");
    simulation_.run_for(3s);
  } while (is_value_logged(2, "retained-value"));
  crash_node(0);
  zero_slice_files(2, ".deltas");  // A restart would discard the retained log.
  invalidate_store(1);
  start_node(1);
  ASSERT_GT(recover_shards(2), 0);
  EXPECT_EQ(get_value(2, "\x09").value_or("error"), "retained-value");
  expect_all_keys("new", 2);
}

// Their rows exceed one response, and the lagging replica's deltas the memory of one replay.
TEST_F(RecoveryTest, LaggingRetiredStoreSuppliesMegabytesOfLostRows) {
  options_.store.memory_bytes = 32 * mebibyte;
  options_.store.checkpoint_interval = 200ms;
  options_.log.segment_size_bytes = 16 * mebibyte;
  create_loaded_cluster();
  crash_node(1);
  const auto make_value = [](int index) { return fmt::format("{:60000}", index); };
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(put_value(0, fmt::format("\x09{}", index), make_value(index)), absl::OkStatus());
  }
  simulation_.run_for(2s);
  for (const size_t index : {0, 2}) crash_node(index);
  damage_rows(2, {"k\x08", "k\x10"});
  damage_rows(1, {"k\x14", "k\x18"});
  invalidate_store(1);
  for (const size_t index : {1, 2}) start_node(index);
  ASSERT_GT(recover_shards(2), 0);
  expect_all_keys("old", 2);
  for (int index = 0; index < 100; ++index) {
    EXPECT_TRUE(get_value(2, fmt::format("\x09{}", index)).value_or("") == make_value(index));
  }
  EXPECT_TRUE(absl::IsNotFound(get_disk(2).list_directory("/data/superseded").status()));
}

TEST_F(RecoveryReplayTest, EntriesOfARemovedReplicaOutlastARestartBetweenAttempts) {
  crash_node(1);
  put_new_keys();
  for (const size_t index : {0, 2}) crash_node(index);
  damage_rows(2, {"k\x08", "k\x10"});
  nodes_[2].options.store.checkpoint_interval = 200ms;
  start_node(2);
  simulation_.run_for(5s);
  const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
      2, &Administration::recover_shards, list_node_names());
  ASSERT_TRUE(absl::IsDataLoss(shards.status())) << shards.status();
  while (is_value_logged(2, keys_[1])) {
    ASSERT_EQ(put_value(2, "filler", std::string(64 * kibibyte, 'x')), absl::OkStatus());
    simulation_.run_for(1s);
  }
  crash_node(2);
  restart_and_recover({1, 2});
}

TEST_F(RecoveryReplayTest, RetiredStoreSuppliesRowsFromBothHalvesOfASplit) {
  crash_node(1);
  put_new_keys();
  split_at("k\x10");
  // Checkpoints release the entries that node 1 would need to apply the split.
  crash_node(2);
  nodes_[2].options.store.checkpoint_interval = 200ms;
  start_node(2);
  simulation_.run_for(5s);
  put_new_keys();
  simulation_.run_for(2s);
  for (const size_t index : {0, 2}) crash_node(index);
  damage_rows(2, {"k\x04", "k\x06"});
  damage_rows(2, {"k\x14", "k\x16"});
  damage_rows(1, {"k\x0c", "k\x0e"});
  for (const size_t index : {1, 2}) invalidate_store(index);
  restart_and_recover({1, 2});
}

TEST_F(RecoveryReplayTest, WhollyDamagedReplicaDoesNotHideARetiredCopyOnItsNode) {
  crash_node(2);
  invalidate_store(2);
  ASSERT_EQ(get_disk(2).write_file("/data/store/keep", "keep"), absl::OkStatus());
  start_node(2);
  simulation_.run_for(5s);
  ASSERT_TRUE(wait_until_healthy(60s));
  const KeyRange range = find_shard("k").range;
  for (const size_t index : {0, 1, 2}) crash_node(index);
  damage_rows(2, range);
  restart_and_recover({2});
}

TEST_F(RecoveryTest, RemnantIsSavedAfterARecoveryFromAnOlderCopy) {
  options_.store.log_retention = 0s;
  create_loaded_cluster();
  add_nodes(2);
  const auto old_image = get_disk(0).copy_image();
  ASSERT_EQ(put_value(0, "\x11", "acknowledged-value"), absl::OkStatus());
  simulation_.run_for(1s);
  crash_node(2);
  split_at("k\x10");
  for (const size_t index : {1, 0}) move_replica("k", index, index + 3);
  for (const size_t index : {0, 1}) crash_node(index);
  start_node(2);
  simulation_.run_for(10s);
  crash_node(2);
  get_disk(0).restore_image(old_image, simulation::RestoreLevel::File);
  start_node(0);
  ASSERT_GT(recover_shards(3), 0);
  start_node(2);
  simulation_.run_for(30s);
  EXPECT_TRUE(std::ranges::any_of(get_disk(2).copy_image(), [](const auto& file) {
    return file.first.starts_with("/data/superseded/") &&
           file.second.content.find("acknowledged-value") != std::string::npos;
  }));
}

class SecondRecoveryTest : public RecoveryTest {
 protected:
  void retire_stores_and_recover() {
    for (const size_t index : {0, 1, 2}) {
      crash_node(index);
      invalidate_store(index);
    }
    for (const size_t index : {0, 1, 2}) start_node(index);
    EXPECT_GT(recover_shards(0), 0);
  }

  // Returns the final value of a key that is written between two recoveries.
  std::string write_between_recoveries(Duration uptime) {
    create_loaded_cluster();
    EXPECT_EQ(put_value(0, "key", "old"), absl::OkStatus());
    retire_stores_and_recover();
    EXPECT_EQ(put_value(0, "key", "new"), absl::OkStatus());
    simulation_.run_for(uptime);
    retire_stores_and_recover();
    return get_value(0, "key").value_or("error");
  }
};

TEST_F(SecondRecoveryTest, UsesTheNewerStoresOfRegisteredNodes) {
  EXPECT_EQ(write_between_recoveries(10s), "new");
}

TEST_F(SecondRecoveryTest, UsesTheNewerStoresOfUnregisteredNodes) {
  EXPECT_EQ(write_between_recoveries(0s), "new");
}

}  // namespace
}  // namespace hivegraph::cluster
