#include "base/containers.h"
#include "cluster/metadata_state_machine.h"
#include "cluster/recovery_fixture.h"

namespace hivegraph::cluster {
namespace {

using simulation::RestoreLevel;
using testing::Contains;

TEST_F(RecoveryTest, RestartedOldMajorityNeverServesItsReplicas) {
  create_loaded_cluster();
  for (const size_t index : {0, 1}) crash_node(index);
  ASSERT_GT(recover_shards(2), 0);
  put_all_keys("new", 2);
  for (const size_t index : {0, 1}) start_node(index);
  wait_until_serving(0);
  expect_all_keys("new", 0);
  ASSERT_TRUE(wait_until_healthy(30s));
  for (const size_t index : {0, 1, 2}) expect_all_keys("new", index);
}

TEST_F(RecoveryTest, OldNodesDeleteAdjacentSupersededReplicasConcurrently) {
  create_loaded_cluster();
  for (char suffix = 'a'; suffix <= 'z'; ++suffix) split_at(std::string("k\x10") + suffix);
  for (const size_t index : {0, 1}) crash_node(index);
  ASSERT_GT(recover_shards(2), 0);
  for (const size_t index : {0, 1}) start_node(index);
  EXPECT_TRUE(wait_until_healthy(10s, 2));
}

TEST_F(RecoveryTest, FencedMajorityStaysFencedWhenItRestartsAlone) {
  options_.placement_interval = 1h;
  create_loaded_cluster();
  for (const size_t index : {0, 1}) crash_node(index);
  ASSERT_GT(recover_shards(2), 0);
  for (const size_t index : {0, 1}) start_node(index);
  simulation_.run_for(500ms);
  for (const size_t index : {0, 1, 2}) crash_node(index);
  for (const size_t index : {0, 1}) start_node(index);
  wait_until_serving(0);
  EXPECT_FALSE(get_value(0, "key").ok());
  EXPECT_FALSE(put_value(0, "key", "value").ok());
}

TEST_F(RecoveryTest, PartitionedOldMajorityAdoptsTheRecoveredShardsAndMetadata) {
  create_loaded_cluster();
  isolate_node(2);
  ASSERT_GT(recover_shards(2), 0);
  put_all_keys("new", 2);
  ASSERT_EQ(administer<absl::Status>(2, &Administration::create_name, "new"), absl::OkStatus());
  split_at("k\x10");  // The old metadata shard now has the greater version.
  simulation_.get_network().heal_partitions();
  simulation_.run_for(2s);
  for (const size_t index : {0, 1, 2}) expect_all_keys("new", index);
  ASSERT_TRUE(wait_until_healthy(30s));
  for (const TestNode& node : nodes_) EXPECT_THAT(node.node->get_view(0).names, Contains("new"));
}

TEST_F(RecoveryTest, SurvivorThatMissedASplitRestoresBothHalves) {
  create_loaded_cluster();
  add_nodes(1);
  crash_node(2);
  split_at("k\x10");
  for (const size_t index : {0, 1}) crash_node(index);
  start_node(2);
  ASSERT_GT(recover_shards(3), 0);
  expect_all_keys("old", 3);
}

TEST_F(RecoveryTest, SurvivorThatMissedSplitsLeavesTheAvailablePartUnchanged) {
  create_loaded_cluster();
  add_nodes(3);
  crash_node(2);
  split_at("k\x10");
  split_at("k\x20");
  for (const size_t index : {2, 1, 0}) {
    ASSERT_EQ(administer<absl::Status>(0, &Administration::move_replica, find_shard("k\x10").id,
                                       get_address(index), get_address(index + 3)),
              absl::OkStatus());
    simulation_.run_for(1s);
  }
  ASSERT_EQ(put_value(3, "\x15", "new"), absl::OkStatus());
  for (const size_t index : {0, 1}) crash_node(index);
  start_node(2);
  ASSERT_GT(recover_shards(3), 0);
  ASSERT_TRUE(wait_until_healthy(30s, 3));
  for (const size_t index : {2, 3}) {
    expect_all_keys("old", index);
    EXPECT_EQ(get_value(index, "\x15").value_or("error"), "new");
  }
}

TEST_F(RecoveryTest, QuarantinedReplicaSuppliesTheWritesThatTheOtherSurvivorLacks) {
  create_loaded_cluster();
  crash_node(2);
  put_all_keys("new");
  for (const size_t index : {0, 1}) crash_node(index);
  get_disk(1).restore_image(get_disk(1).copy_image(), RestoreLevel::File);
  for (const size_t index : {1, 2}) start_node(index);
  ASSERT_GT(recover_shards(2), 0);
  expect_all_keys("new", 2);
}

TEST_F(RecoveryTest, RetiredStoresSupplyTheirWritesAndAreKept) {
  options_.store.checkpoint_interval = 200ms;
  create_loaded_cluster();
  crash_node(2);
  put_all_keys("new");
  simulation_.run_for(2s);
  for (const size_t index : {0, 1}) {
    crash_node(index);
    ASSERT_EQ(get_disk(index).remove_path("/data/store/log"), absl::OkStatus());
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(5s);
  crash_node(1);
  ASSERT_GT(recover_shards(2), 0);
  start_node(1);
  ASSERT_TRUE(wait_until_healthy(30s, 2));
  expect_all_keys("new", 2);
  simulation_.run_for(30s);
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(get_disk(index).list_directory("/data").value(), Contains("retired-1"));
  }
}

TEST_F(RecoveryTest, ClusterResumesAfterEveryNodeHasRetiredItsStore) {
  create_loaded_cluster();
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    ASSERT_EQ(get_disk(index).write_file("/data/store/invalid", "damaged"), absl::OkStatus());
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_GT(recover_shards(1), 0);
  ASSERT_TRUE(wait_until_healthy(30s));
  expect_all_keys("old");
}

TEST_F(RecoveryTest, WritesDoNotExpireAfterARecoveryFromRetiredStores) {
  create_loaded_cluster();
  simulation_.run_for(2min);
  put_all_keys("later");
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    invalidate_store(index);
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_GT(recover_shards(1), 0);
  for (const size_t index : {0, 1, 2}) ASSERT_EQ(put_value(index, "key", "new"), absl::OkStatus());
  expect_all_keys("later");
}

TEST_F(RecoveryTest, WritesDoNotExpireAfterRetiredLogsExtendALaggingReplica) {
  options_.store.checkpoint_interval = 1h;
  create_loaded_cluster();
  crash_node(2);
  simulation_.run_for(2min);
  put_all_keys("later");
  for (const size_t index : {0, 1}) crash_node(index);
  damage_rows(0, {"a", "n"});
  invalidate_store(0);
  for (const size_t index : {0, 2}) start_node(index);
  simulation_.run_for(5s);
  ASSERT_GT(recover_shards(2), 0);
  ASSERT_EQ(put_value(2, "key", "new"), absl::OkStatus());
  expect_all_keys("later", 2);
}

TEST_F(RecoveryTest, ClusterResumesFromRetiredStoresWithoutIdentityFiles) {
  create_loaded_cluster();
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    for (const char* path : {"/data/store/identity", "/data/store/identity-2"}) {
      ASSERT_EQ(get_disk(index).remove_path(path), absl::OkStatus());
    }
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_GT(recover_shards(1), 0);
  expect_all_keys("old", 1);
}

TEST_F(RecoveryTest, DamagedLogsTogetherSupplyEveryWrite) {
  create_loaded_cluster();
  crash_node(2);
  const std::vector<std::string> values = {"first-value", "second-value", "third-value"};
  for (const std::string& value : values) {
    ASSERT_EQ(put_value(0, fmt::format("key{}", value.front()), value), absl::OkStatus());
    put_all_keys(value.substr(0, 3));
  }
  for (const size_t index : {0, 1}) {
    crash_node(index);
    overwrite_logged_value(index, values[index]);
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  recover_shards(2);
  expect_all_keys("thi", 2);
  for (const std::string& value : values) {
    EXPECT_EQ(get_value(2, fmt::format("key{}", value.front())).value_or("error"), value);
  }
}

TEST_F(RecoveryTest, DamagedReplicasTogetherSupplyEveryKey) {
  options_.store.checkpoint_interval = 200ms;
  create_loaded_cluster();
  const std::vector<KeyRange> damaged_ranges = {
      {"k", "k\x08"}, {"k\x04", "k\x10"}, {"k\x0c", "k\x18"}};
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    damage_rows(index, damaged_ranges[index]);
  }
  damage_rows(0, {"k\x14", "k\x1c"}, kv::DamageState::Latent);
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_GT(recover_shards(0), 0);
  expect_all_keys("old");
  ASSERT_TRUE(wait_until_healthy(30s));
}

TEST_F(RecoveryTest, DamagedReplicaOutranksALaggingOneOutsideItsDamage) {
  options_.store.checkpoint_interval = 200ms;
  create_loaded_cluster();
  crash_node(2);
  for (const char* key : {"\x01", "\x11"}) ASSERT_EQ(put_value(0, key, "new"), absl::OkStatus());
  simulation_.run_for(1s);
  for (const size_t index : {0, 1}) crash_node(index);
  damage_rows(0, {"k\x08", "k\x10"});
  for (const size_t index : {0, 2}) start_node(index);
  ASSERT_GT(recover_shards(0), 0);
  for (const char* key : {"\x01", "\x11"}) EXPECT_EQ(get_value(0, key).value_or("error"), "new");
}

TEST_F(RecoveryTest, DetachedEntriesReplaceTheUncommittedEndOfALog) {
  create_loaded_cluster();
  ASSERT_EQ(administer<absl::Status>(0, &Administration::transfer_leader, find_shard("kkey").id,
                                     get_address(2)),
            absl::OkStatus());
  ASSERT_EQ(put_value(2, "key", "damaged-value"), absl::OkStatus());
  simulation_.run_for(1s);
  isolate_node(2);
  for (int count = 0; count < 4; ++count) {
    nodes_[2].service->write_value({kv::KeyValueOperation::Put, "key", "uncommitted"},
                                   nodes_[2].runtime->get_reactor(0).get_time() + 5s,
                                   [](const auto&) {});
    simulation_.run_for(50ms);
  }
  crash_node(2);
  simulation_.get_network().heal_partitions();
  ASSERT_EQ(put_value(0, "key", "acknowledged"), absl::OkStatus());
  for (const size_t index : {0, 1}) {
    crash_node(index);
    overwrite_logged_value(index, "damaged-value");
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_GT(recover_shards(2), 0);
  EXPECT_EQ(get_value(2, "key").value_or("error"), "acknowledged");
}

TEST_F(RecoveryTest, SurvivorWithUnknownDamageYieldsThatRangeToAnother) {
  options_.store.checkpoint_interval = 200ms;
  create_loaded_cluster();
  crash_node(1);
  ASSERT_EQ(put_value(0, "\x01", "new"), absl::OkStatus());
  simulation_.run_for(1s);
  crash_node(0);
  damage_rows(2, {"k\x08", "k\x10"}, kv::DamageState::Latent);
  invalidate_store(1);
  start_node(1);
  ASSERT_GT(recover_shards(2), 0);
  simulation_.run_for(10s);
  expect_all_keys("old", 2);
}

TEST_F(RecoveryTest, DetachedEntriesContinueTheLogOfADamagedReplica) {
  create_loaded_cluster();
  const std::vector<std::string> values = {"first-value", "second-value"};
  for (const std::string& value : values) ASSERT_EQ(put_value(0, "\x01", value), absl::OkStatus());
  simulation_.run_for(1s);
  crash_node(2);
  put_all_keys("new");
  for (const size_t index : {0, 1}) {
    crash_node(index);
    overwrite_logged_value(index, values[index]);
  }
  damage_rows(2, {"k\x08", "k\x10"});
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_GT(recover_shards(2), 0);
  expect_all_keys("new", 2);
}

TEST_F(RecoveryTest, ReturningNodesSupplyTheRangeThatTheSurvivorCouldNotRead) {
  options_.store.checkpoint_interval = 200ms;
  create_loaded_cluster();
  for (const size_t index : {0, 1}) crash_node(index);
  damage_rows(2, {"k", "k\x08"});
  simulation_.run_for(5s);
  const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
      2, &Administration::recover_shards, list_node_names());
  ASSERT_TRUE(absl::IsDataLoss(shards.status())) << shards.status();
  ASSERT_EQ(put_value(2, "\x09", "new"), absl::OkStatus());
  for (const size_t index : {0, 1}) start_node(index);
  simulation_.run_for(5s);
  EXPECT_FALSE(put_value(0, "\x01", "new").ok());
  ASSERT_EQ(recover_shards(0), 1);
  expect_all_keys("old");
  EXPECT_EQ(get_value(0, "\x09").value_or("error"), "new");
  ASSERT_TRUE(wait_until_healthy(30s));
}

TEST_F(RecoveryTest, SnapshotOfTheLeftHalfKeepsTheLastCopyOfTheRightHalf) {
  options_.store.log_retention = 0s;
  create_loaded_cluster();
  add_nodes(2);
  crash_node(2);
  split_at("k\x10");
  for (const size_t index : {1, 0}) move_replica("k", index, index + 3);
  for (const size_t index : {0, 1}) crash_node(index);
  start_node(2);
  simulation_.run_for(10s);
  crash_node(2);
  start_node(2);
  ASSERT_GT(recover_shards(3), 0);
  expect_all_keys("old", 3);
}

TEST_F(RecoveryTest, RemovalFromTheLeftHalfKeepsTheLastCopyOfTheRightHalf) {
  create_loaded_cluster();
  add_nodes(2);
  crash_node(2);
  split_at("k\x10");
  for (const size_t index : {2, 1}) move_replica("k", index, index + 2);
  for (const size_t index : {0, 1}) crash_node(index);
  start_node(2);
  simulation_.run_for(20s);
  ASSERT_GT(recover_shards(3), 0);
  expect_all_keys("old", 3);
}

TEST_F(RecoveryTest, RetiredReplicaSuppliesTheHalfThatWasNotRebuilt) {
  options_.store.snapshot_bytes_per_second = 16 * kibibyte;
  options_.store.snapshot_chunk_size_bytes = kibibyte;
  create_loaded_cluster();
  for (int number = 0; number < 200; ++number) {
    ASSERT_EQ(put_value(0, fmt::format("\x11{}", number), std::string(kibibyte, 'v')),
              absl::OkStatus());
  }
  simulation_.run_for(1s);
  crash_node(2);
  split_at("k\x10");
  invalidate_store(2);
  start_node(2);
  simulation_.run_for(8s);
  ASSERT_THAT(list_voter_indexes(find_shard("k")), Contains(2));
  ASSERT_THAT(list_voter_indexes(find_shard("k\x10")), testing::Not(Contains(2)));
  for (const size_t index : {0, 1}) crash_node(index);
  ASSERT_GT(recover_shards(2), 0);
  expect_all_keys("old", 2);
}

TEST_F(RecoveryTest, OldMajorityKeepsTheWritesThatItAcknowledgedAfterTheRecovery) {
  create_loaded_cluster();
  isolate_node(2);
  ASSERT_GT(recover_shards(2), 0);
  ASSERT_EQ(put_value(0, "key", "acknowledged-value"), absl::OkStatus());
  simulation_.get_network().heal_partitions();
  simulation_.run_for(10s);
  ASSERT_TRUE(wait_until_healthy(30s));
  for (const size_t index : {0, 1}) {
    EXPECT_TRUE(std::ranges::any_of(get_disk(index).copy_image(), [](const auto& file) {
      return file.first.starts_with("/data/superseded/") &&
             file.second.content.find("acknowledged-value") != std::string::npos;
    }));
  }
}

TEST_F(RecoveryTest, ReturningNodeSavesSupersededReplicasOnlyOnceTheyFit) {
  create_loaded_cluster();
  for (const size_t index : {0, 1}) crash_node(index);
  ASSERT_GT(recover_shards(2), 0);
  get_disk(0).set_free_bytes(mebibyte);
  for (const size_t index : {0, 1}) start_node(index);
  simulation_.run_for(20s);
  EXPECT_TRUE(absl::IsNotFound(get_disk(0).list_directory("/data/superseded").status()));
  get_disk(0).set_free_bytes(simulation::SimulatedDisk::capacity_bytes);
  simulation_.run_for(20s);
  EXPECT_TRUE(get_disk(0).list_directory("/data/superseded").ok());
  EXPECT_TRUE(wait_until_healthy(30s));
}

TEST_F(RecoveryTest, ReplicaThatMissedASplitDoesNotBlockTheRightHalf) {
  create_loaded_cluster();
  add_nodes(1);
  crash_node(2);
  split_at("k\x10");
  move_replica("k", 2, 3);
  for (const size_t index : {1, 3}) crash_node(index);
  start_node(2);
  simulation_.run_for(15s);
  EXPECT_EQ(put_value(0, "\x11", "value"), absl::OkStatus());
  for (const size_t index : {1, 3}) start_node(index);
  ASSERT_TRUE(wait_until_healthy(30s));
  expect_all_keys("old");
}

TEST_F(RecoveryTest, RefusesANodeThatNeverHadACluster) {
  add_nodes(1);
  const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
      0, &Administration::recover_shards, list_node_names());
  EXPECT_THAT(shards.status().ToString(), testing::HasSubstr("belongs to no cluster"));
}

TEST_F(RecoveryTest, ClusterRestartsAfterEveryNodeHasLostItsMetadataFile) {
  create_cluster(5);
  put_all_keys("old");
  ASSERT_EQ(administer<absl::Status>(0, &Administration::create_name, "new"), absl::OkStatus());
  const std::vector<size_t> metadata_voters = list_voter_indexes(find_shard(metadata_key));
  size_t other_index = 0;
  while (contains(metadata_voters, other_index)) ++other_index;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    crash_node(index);
    ASSERT_EQ(get_disk(index).remove_path("/data/store/metadata"), absl::OkStatus());
  }
  start_node(other_index);
  ASSERT_THAT(initialize_cluster(other_index).ToString(),
              testing::HasSubstr("store/metadata is missing"));
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (index != other_index) start_node(index);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    ASSERT_NO_FATAL_FAILURE(wait_until_serving(index));
  }
  expect_all_keys("old");
  simulation_.run_for(3s);
  for (const TestNode& node : nodes_) EXPECT_THAT(node.node->get_view(0).names, Contains("new"));
}

TEST_F(RecoveryTest, IdleShardsWithOneVoterAnswerAdministrativeRequests) {
  options_.is_balancing_enabled = false;
  add_nodes(3);
  ASSERT_EQ(administer<absl::Status>(0, &Administration::initialize_cluster, 1), absl::OkStatus());
  simulation_.run_for(10s);
  const Duration start_time = simulation_.get_elapsed_time();
  const auto comparison =
      administer<absl::StatusOr<ReplicaComparison>>(0, &Administration::compare_replicas);
  EXPECT_EQ(comparison.status(), absl::OkStatus());
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 1s);
}

}  // namespace
}  // namespace hivegraph::cluster
