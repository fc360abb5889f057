#include "base/containers.h"
#include "cluster/cluster_fixture.h"
#include "cluster/record_file.h"
#include "cluster/status_collector.h"

namespace hivegraph::cluster {
namespace {

using simulation::RestoreLevel;
using testing::ElementsAre;

class DiskTest : public ClusterFixture {
 protected:
  void SetUp() override {
    create_cluster(3);
    put_all_keys("old");
    simulation_.run_for(2s);
    original_id_ = nodes_[2].node->get_id();
  }

  simulation::SimulatedDisk& get_disk() { return nodes_[2].machine.disk; }

  void crash_and_remove_metadata(size_t index) {
    crash_node(index);
    ASSERT_EQ(nodes_[index].machine.disk.remove_path("/data/store/metadata"), absl::OkStatus());
  }

  // Checks that node 2 gets a new identity with complete replicas, long before the dead-node
  // timeout.
  void expect_replacement(const std::string& expected_value) {
    ASSERT_TRUE(
        simulation_.run_until([&] { return nodes_[2].node->get_id() != original_id_; }, 10s));
    expect_complete_replicas(expected_value);
  }

  void expect_catch_up(const std::string& expected_value) {
    expect_complete_replicas(expected_value);
    EXPECT_EQ(nodes_[2].node->get_id(), original_id_);
  }

  void expect_complete_replicas(const std::string& expected_value) {
    ASSERT_TRUE(simulation_.run_until([&] { return nodes_[2].node->is_serving(); }, 10s));
    ASSERT_TRUE(wait_until_healthy(10s));
    EXPECT_EQ(get_status().nodes.size(), 3);
    const auto comparison =
        administer<absl::StatusOr<ReplicaComparison>>(0, &Administration::compare_replicas);
    ASSERT_EQ(comparison.status(), absl::OkStatus());
    EXPECT_EQ(comparison->shard_count, get_status().shards.size());
    EXPECT_TRUE(comparison->divergent_shards.empty());
    simulation_.run_for(3s);
    EXPECT_THAT(get_disk().list_directory("/data").value(), ElementsAre("store"));
    crash_node(0);
    expect_all_keys(expected_value, 2);
  }

  NodeId original_id_{};
};

TEST_F(DiskTest, TwoOfThreeNodesResumeAfterAnOutage) {
  for (const size_t index : {0, 1, 2}) crash_node(index);
  for (const size_t index : {1, 2}) start_node(index);
  expect_all_keys("old", 2);
  EXPECT_EQ(nodes_[2].node->get_id(), original_id_);
}

TEST_F(DiskTest, EmptyStoreReplacesThePreviousIdentity) {
  crash_node(2);
  get_disk().wipe_files();
  start_node(2);
  expect_replacement("old");
}

TEST_F(DiskTest, StatusReportsANodeThatStartedWithoutItsStore) {
  crash_node(2);
  get_disk().wipe_files();
  start_node(2);
  simulation_.run_for(10s);
  EXPECT_TRUE(get_status().nodes[2].has_replaced_missing_store);
  EXPECT_FALSE(get_status().nodes[1].has_replaced_missing_store);
  crash_node(2);
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_FALSE(get_status().nodes[2].has_replaced_missing_store);
}

TEST_F(DiskTest, CurrentCopyKeepsItsIdentity) {
  crash_node(2);
  get_disk().restore_image(get_disk().copy_image(), RestoreLevel::File);
  start_node(2);
  simulation_.run_for(2s);
  crash_node(0);
  expect_all_keys("old", 2);
  EXPECT_EQ(nodes_[2].node->get_id(), original_id_);
}

TEST_F(DiskTest, CopyNeedsNoQuarantineAtItsNextStart) {
  crash_node(2);
  get_disk().restore_image(get_disk().copy_image(), RestoreLevel::File);
  start_node(2);
  simulation_.run_for(4s);
  for (const size_t index : {0, 2}) crash_node(index);
  start_node(2);
  simulation_.run_for(4s);
  expect_all_keys("old", 2);
}

TEST_F(DiskTest, StatusReportsAQuarantinedVoterAsLagging) {
  crash_node(2);
  simulation_.run_for(2s);
  get_disk().restore_image(get_disk().copy_image(), RestoreLevel::File);
  // The copy receives the entries of node 0, but stays quarantined until node 1 has answered.
  simulation_.get_network().set_link_blocked("node1", "node2", true);
  start_node(2);
  simulation_.run_for(10s);

  const ClusterStatus status = get_status();
  ASSERT_TRUE(status.nodes[2].is_live);
  ASSERT_GT(status.nodes[0].leader_count, 0);
  EXPECT_EQ(status.unavailable_shard_count, 0);
  EXPECT_EQ(status.under_replicated_shard_count, status.shards.size());
  EXPECT_EQ(find_dependent_shards(status, nodes_[1].node->get_id()).size(), status.shards.size());

  simulation_.get_network().heal_partitions();
  ASSERT_TRUE(wait_until_healthy(10s));
  EXPECT_EQ(nodes_[2].node->get_id(), original_id_);
  crash_node(1);
  expect_all_keys("old");
}

TEST_F(DiskTest, NewClusterKeepsTheRetiredStoresOfThePreviousOne) {
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    zero_slice_files(index, "manifest-");
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  ASSERT_THAT(initialize_cluster(0).ToString(), testing::HasSubstr("shard recover"));
  const auto restart_after_rename = [&](const char* source, const char* target) {
    for (const size_t index : {0, 1, 2}) {
      crash_node(index);
      ASSERT_EQ(nodes_[index].machine.disk.rename_path(source, target), absl::OkStatus());
      start_node(index);
    }
  };
  restart_after_rename("/data/retired-1", "/data/moved");
  ASSERT_EQ(initialize_cluster(0), absl::OkStatus());
  restart_after_rename("/data/moved", "/data/retired-1");
  add_nodes(1);
  ASSERT_TRUE(wait_for_status([](const auto& status) { return status.nodes.size() == 4; }, 10s));
  decommission_node(3);
  simulation_.run_for(5s);
  EXPECT_THAT(get_disk().list_directory("/data").value(), ElementsAre("retired-1", "store"));

  // A later repair removes only the store that it retired.
  crash_node(2);
  zero_slice_files(2, "manifest-");
  start_node(2);
  simulation_.run_for(15s);
  EXPECT_THAT(get_disk().list_directory("/data").value(), ElementsAre("retired-1", "store"));
}

TEST_F(DiskTest, StoreWithoutMetadataRejoinsItsCluster) {
  crash_and_remove_metadata(2);
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[2].node->is_serving(); }, 10s));
  expect_all_keys("old", 2);
  EXPECT_EQ(nodes_[2].node->get_id(), original_id_);
}

TEST_F(DiskTest, NodeServesWhenAPeerCrashesJustAfterItRejoins) {
  crash_and_remove_metadata(2);
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[2].node->is_serving(); }, 10s));
  crash_node(0);
  expect_all_keys("old", 2);
}

TEST_F(DiskTest, RestartedPeersDetectABlockLevelRollback) {
  const auto image = get_disk().copy_image();
  put_all_keys("new");
  simulation_.run_for(2s);
  for (const size_t index : {0, 1, 2}) crash_node(index);
  get_disk().restore_image(image, RestoreLevel::Block);
  for (const size_t index : {0, 1, 2}) start_node(index);
  expect_catch_up("new");
}

TEST_F(DiskTest, OldCopyFormsNoMajorityWithALaggingReplica) {
  crash_node(1);
  const auto image = get_disk().copy_image();
  put_all_keys("new");
  simulation_.run_for(2s);
  for (const size_t index : {0, 2}) crash_node(index);
  get_disk().restore_image(image, RestoreLevel::File);
  for (const size_t index : {1, 2}) start_node(index);

  simulation_.run_for(10s);
  const ClusterStatus status = get_status(1);
  EXPECT_EQ(status.unavailable_shard_count, status.shards.size());
  start_node(0);
  expect_catch_up("new");
}

class SnapshotRestoreTest : public ClusterFixture,
                            public testing::WithParamInterface<RestoreLevel> {
 protected:
  void restore_nodes(const std::vector<simulation::DiskImage>& images) {
    for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
    for (size_t index = 0; index < images.size(); ++index) {
      nodes_[index].machine.disk.restore_image(images[index], GetParam());
      start_node(index);
    }
    simulation_.run_for(10s);
  }

  void expect_no_retired_store() {
    for (TestNode& node : nodes_) {
      EXPECT_THAT(node.machine.disk.list_directory("/data").value(), ElementsAre("store"));
    }
  }
};

TEST_P(SnapshotRestoreTest, ClusterResumesFromSnapshotsOfDifferentAges) {
  create_cluster(5);
  put_all_keys("old");
  std::vector<simulation::DiskImage> images;
  for (const TestNode& node : nodes_) {
    simulation_.run_for(2s);
    images.push_back(node.machine.disk.copy_image());
    put_all_keys("old");
  }
  put_all_keys("lost");
  restore_nodes(images);
  ASSERT_TRUE(wait_until_healthy(5s));
  expect_no_retired_store();
  expect_all_keys("old");
  put_all_keys("new");
  crash_node(4);
  expect_all_keys("new");
}

TEST_P(SnapshotRestoreTest, NodeThatJoinedAndLeftAfterTheSnapshotsChangesNoData) {
  create_cluster(3);
  put_all_keys("old");
  std::vector<simulation::DiskImage> images;
  images.reserve(nodes_.size());
  for (const TestNode& node : nodes_) images.push_back(node.machine.disk.copy_image());
  add_nodes(1);
  simulation_.run_for(20s);
  decommission_node(3);
  restore_nodes(images);
  ASSERT_TRUE(wait_until_healthy(5s));
  put_all_keys("new");
  const std::vector<kv::Route> routes = list_routes();

  start_node(3);
  simulation_.run_for(10s);
  expect_no_retired_store();
  EXPECT_TRUE(std::ranges::equal(list_routes(), routes, {}, &kv::Route::descriptor,
                                 &kv::Route::descriptor));
  expect_all_keys("new");
  add_nodes(1);
  EXPECT_TRUE(wait_for_status([](const auto& status) { return status.nodes.size() == 4; }, 10s));
}

TEST_P(SnapshotRestoreTest, ShardsThatSplitAndMovedBetweenTheSnapshotsAreRecovered) {
  options_.is_balancing_enabled = false;
  create_cluster(5);
  put_all_keys("old");
  std::vector<simulation::DiskImage> images;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    simulation_.run_for(2s);
    images.push_back(nodes_[index].machine.disk.copy_image());
    for (const kv::Route& route : list_routes()) {
      const kv::ShardDescriptor& shard = route.descriptor;
      const std::vector<size_t> voters = list_voter_indexes(shard);
      size_t target = static_cast<size_t>(shard.id) % nodes_.size();
      while (contains(voters, target)) target = (target + 1) % nodes_.size();
      ASSERT_EQ(administer<absl::Status>(0, &Administration::move_replica, shard.id,
                                         get_address(voters[(target + index) % voters.size()]),
                                         get_address(target)),
                absl::OkStatus());
    }
    const std::string key{kv::user_key_prefix, static_cast<char>(50 * index), 'a'};
    ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, find_shard(key).id, key),
              absl::OkStatus());
  }
  restore_nodes(images);
  const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
      0, &Administration::recover_shards, list_node_names());
  ASSERT_EQ(shards.status(), absl::OkStatus());
  ASSERT_FALSE(shards->empty());
  ASSERT_TRUE(wait_until_healthy(60s));
  // The nodes keep the replicas that a recovery has superseded until an operator removes them.
  for (TestNode& node : nodes_) {
    ASSERT_EQ(node.machine.disk.remove_path("/data/superseded"), absl::OkStatus());
  }
  expect_no_retired_store();
  for (size_t index = 0; index < nodes_.size(); ++index) expect_all_keys("old", index);
}

INSTANTIATE_TEST_SUITE_P(Levels, SnapshotRestoreTest,
                         testing::Values(RestoreLevel::File, RestoreLevel::Block));

TEST_F(DiskTest, CopyWithALostManifestReplacesThePreviousIdentity) {
  crash_node(2);
  get_disk().restore_image(get_disk().copy_image(), RestoreLevel::File);
  zero_slice_files(2, "manifest-");
  ASSERT_NO_FATAL_FAILURE(start_node(2));
  expect_replacement("old");
}

TEST_F(DiskTest, CorruptStoreOnAFullDiskReportsBothCauses) {
  crash_node(2);
  get_disk().set_full(true);
  const DataDirectory directory(get_disk(), "/data");
  EXPECT_THAT(
      directory.invalidate_on_data_loss(absl::DataLossError("checksum mismatch")).ToString(),
      testing::ContainsRegex("checksum mismatch.*cannot be replaced: no space"));
}

TEST_F(DiskTest, CorruptStoreIsReplacedOnlyOnceTheDiskHasSpace) {
  crash_node(2);
  zero_slice_files(2, "manifest-");
  get_disk().set_full(true);
  EXPECT_THAT(try_start_node(2).ToString(), testing::HasSubstr("no space"));
  EXPECT_THAT(get_disk().list_directory("/data").value(), ElementsAre("store"));
  crash_node(2);
  get_disk().set_full(false);
  start_node(2);
  expect_replacement("old");
}

TEST_F(DiskTest, RepairKeepsCopiesOfTheRetiredStore) {
  crash_node(2);
  ASSERT_EQ(get_disk().remove_path("/data/store/slices"), absl::OkStatus());
  start_node(2);
  const simulation::DiskImage image = get_disk().copy_image();
  const std::string source = "/data/retired-1";
  for (const std::string target : {"/data/retired-1.backup", "/data/retired-7"}) {
    for (const auto& [path, inode] : image) {
      if (!path.starts_with(source)) continue;
      const std::string copy_path = target + path.substr(source.size());
      ASSERT_EQ(inode.is_directory ? get_disk().create_directories(copy_path)
                                   : get_disk().write_file(copy_path, inode.content),
                absl::OkStatus());
    }
  }
  simulation_.run_for(15s);
  EXPECT_THAT(get_disk().list_directory("/data").value(),
              ElementsAre("retired-1.backup", "retired-7", "store"));
}

TEST_F(DiskTest, NodeThatCrashesAsSoonAsItServesCountsItsDowntime) {
  add_nodes(1);
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[3].node->is_serving(); }, 10s));
  const ClusterTime crash_time = nodes_[3].node->get_endpoint(0).get_cluster_time();
  crash_node(3);
  simulation_.run_for(4s);
  start_node(3);
  EXPECT_GT(nodes_[3].node->get_endpoint(0).get_cluster_time(), crash_time + 3s);
}

TEST_F(DiskTest, QuickRestartAfterAnIdlePeriodDoesNotAdvanceClusterTime) {
  simulation_.run_for(13s);
  ASSERT_EQ(put_value(2, "key", "value"), absl::OkStatus());
  simulation_.run_for(10ms);
  crash_node(2);
  start_node(2);
  EXPECT_LT(nodes_[2].node->get_endpoint(0).get_cluster_time(),
            nodes_[0].node->get_endpoint(0).get_cluster_time() + 100ms);
}

TEST_F(DiskTest, RefusesAnUnknownFormatVersionAndKeepsTheStore) {
  crash_node(2);
  ASSERT_EQ(write_record_file(get_disk(), "/data/store/identity", "", 99), absl::OkStatus());
  EXPECT_THAT(try_start_node(2).ToString(), testing::HasSubstr("format version 99"));
  EXPECT_THAT(get_disk().list_directory("/data").value(), ElementsAre("store"));
}

TEST_F(DiskTest, RaisesTheFormatVersionBeforeOpeningTheEngine) {
  crash_node(2);
  const std::string path = "/data/store/identity";
  const std::string identity = read_record_payload(get_disk(), path).value();
  ASSERT_EQ(write_record_file(get_disk(), path, identity, 1), absl::OkStatus());
  // A malformed layout ends the start at the first access of the engine.
  const std::string layout_path = "/data/store/slices/layout";
  const std::string layout = get_disk().read_file(layout_path).value();
  ASSERT_TRUE(slices::write_mirrored_file(get_disk(), layout_path, "?").ok());
  EXPECT_FALSE(try_start_node(2).ok());
  EXPECT_EQ(load_value<uint32_t>(get_disk().read_file(path)->data()), 7);
  crash_node(2);
  ASSERT_EQ(get_disk().write_file(layout_path, layout), absl::OkStatus());
  start_node(2);
  expect_catch_up("old");
}

class DamagedFileTest : public DiskTest, public testing::WithParamInterface<std::string> {};

TEST_P(DamagedFileTest, CorruptStoreReplacesThePreviousIdentity) {
  crash_node(2);
  zero_slice_files(2, GetParam());
  start_node(2);
  expect_replacement("old");
}

INSTANTIATE_TEST_SUITE_P(Files, DamagedFileTest, testing::Values("manifest-", "layout"));

TEST_F(DiskTest, StoreWithTruncatedLogReplacesThePreviousIdentity) {
  crash_node(2);
  for (const auto& [path, inode] : get_disk().copy_image()) {
    if (path.ends_with(".segment")) ASSERT_EQ(get_disk().write_file(path, ""), absl::OkStatus());
  }
  start_node(2);
  expect_replacement("old");
}

class MissingFileTest : public DamagedFileTest {};

TEST_P(MissingFileTest, IncompleteStoreReplacesThePreviousIdentity) {
  crash_node(2);
  for (const char* suffix : {"", ".copy"}) {
    ASSERT_EQ(get_disk().remove_path("/data/store/" + GetParam() + suffix), absl::OkStatus());
  }
  start_node(2);
  expect_replacement("old");
}

INSTANTIATE_TEST_SUITE_P(Files, MissingFileTest, testing::Values("log", "slices", "slices/layout"));

TEST_F(DiskTest, StoreWithoutAnIntactIdentityFileReplacesThePreviousIdentity) {
  crash_node(2);
  ASSERT_TRUE(get_disk().corrupt_file("/data/store/identity"));
  ASSERT_EQ(get_disk().remove_path("/data/store/identity-2"), absl::OkStatus());
  start_node(2);
  expect_replacement("old");
}

class SmallFileTest : public DamagedFileTest {};

TEST_P(SmallFileTest, DamageOnEveryNodeLosesNoStore) {
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    ASSERT_TRUE(nodes_[index].machine.disk.corrupt_file("/data/store/" + GetParam()));
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  expect_catch_up("old");
}

TEST_P(SmallFileTest, RemovalOnEveryNodeLosesNoStore) {
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    ASSERT_EQ(nodes_[index].machine.disk.remove_path("/data/store/" + GetParam()),
              absl::OkStatus());
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  expect_catch_up("old");
}

INSTANTIATE_TEST_SUITE_P(Files, SmallFileTest,
                         testing::Values("identity", "identity-2", "progress", "progress-2",
                                         "log/FORMAT", "slices/layout", "slices/layout.copy"));

TEST_F(DiskTest, OneDamagedCopyInEachManifestLosesNoStore) {
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    simulation::SimulatedDisk& disk = nodes_[index].machine.disk;
    for (const auto& [path, inode] : disk.copy_image()) {
      if (path.find("/manifest-") == std::string::npos && path.find("/layout") == std::string::npos)
        continue;
      if (path.ends_with(".copy") == (index % 2 == 1))
        std::ranges::fill(disk.open_inode(path).value()->content, '?');
    }
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  expect_catch_up("old");
}

TEST_F(DiskTest, CopyWithDamagedMetadataKeepsItsStore) {
  crash_node(2);
  get_disk().restore_image(get_disk().copy_image(), RestoreLevel::File);
  ASSERT_TRUE(get_disk().corrupt_file("/data/store/metadata"));
  start_node(2);
  expect_catch_up("old");
}

}  // namespace
}  // namespace hivegraph::cluster
