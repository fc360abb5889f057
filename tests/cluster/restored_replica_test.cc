// Restored replicas whose shards have changed their members since the copy was made.
#include <gtest/gtest-spi.h>

#include "base/containers.h"
#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using simulation::DiskImage;

class RestoredReplicaTest : public ClusterFixture {
 protected:
  void create_cluster_with_key(size_t node_count, uint32_t replication_factor) {
    options_.is_balancing_enabled = false;
    add_nodes(node_count);
    simulation_.run_for(2s);
    ASSERT_EQ(administer<absl::Status>(0, &Administration::initialize_cluster, replication_factor),
              absl::OkStatus());
    ASSERT_TRUE(wait_until_healthy(30s));
    ASSERT_EQ(put_value(0, "key", "old"), absl::OkStatus());
    simulation_.run_for(2s);
  }

  kv::ShardDescriptor get_shard() { return find_shard(kv::user_key_prefix + std::string("key")); }

  void move_replica(size_t source_index, size_t target_index) {
    ASSERT_EQ(administer<absl::Status>(0, &Administration::move_replica, get_shard().id,
                                       get_address(source_index), get_address(target_index)),
              absl::OkStatus());
    simulation_.run_for(3s);
  }

  void recover_shards() {
    ASSERT_EQ(administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
                  0, &Administration::recover_shards, list_node_names())
                  .status(),
              absl::OkStatus());
    simulation_.run_for(5s);
  }

  void restore_node(size_t index, const DiskImage& image) {
    crash_node(index);
    nodes_[index].machine.disk.restore_image(image, simulation::RestoreLevel::File);
    start_node(index);
    ASSERT_TRUE(simulation_.run_until([&] { return nodes_[index].node->is_serving(); }, 20s));
  }

  // Decommissions a fourth node, and replaces the other disks with copies after `delay`.
  void copy_disks_after_decommission(Duration delay) {
    create_cluster_with_key(4, /*replication_factor=*/3);
    decommission_node(3);
    simulation_.run_for(delay);
    for (size_t index = 0; index < 4; ++index) crash_node(index);
    for (size_t index = 0; index < 3; ++index) {
      simulation::SimulatedDisk& disk = nodes_[index].machine.disk;
      disk.restore_image(disk.copy_image(), simulation::RestoreLevel::File);
      start_node(index);
    }
    simulation_.run_for(1min);
  }
};

TEST_F(RestoredReplicaTest, CopiesFromLongAfterADecommissionServe) {
  copy_disks_after_decommission(5s);
  EXPECT_EQ(get_value(0, "key").value_or("error"), "old");
}

// Expected failure: see journal/copies-after-a-decommission.md.
TEST_F(RestoredReplicaTest, KnownIssueCopiesFromJustAfterADecommissionWaitForThatNode) {
  copy_disks_after_decommission(0s);
  const std::string value = get_value(0, "key").value_or("error");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "old"), "Which is: \"error\"");
  recover_shards();
  EXPECT_EQ(get_value(0, "key").value_or("error"), "old");
}

TEST_F(RestoredReplicaTest, CopiesDoNotWaitForAPeerThatNeverRegistered) {
  create_cluster_with_key(3, /*replication_factor=*/3);
  // The new node connects to all members, but cannot register while the metadata cannot be written.
  for (const size_t index : {0, 1, 2}) nodes_[index].machine.disk.set_stalled(true);
  add_nodes(1);
  nodes_[3].machine.disk.set_stalled(true);
  simulation_.run_for(200ms);
  crash_node(3);
  for (const size_t index : {0, 1, 2}) nodes_[index].machine.disk.set_stalled(false);
  simulation_.run_for(10s);
  ASSERT_EQ(get_status().nodes.size(), 3);
  for (const size_t index : {0, 1, 2}) crash_node(index);
  for (const size_t index : {0, 1, 2}) {
    simulation::SimulatedDisk& disk = nodes_[index].machine.disk;
    disk.restore_image(disk.copy_image(), simulation::RestoreLevel::File);
    start_node(index);
  }
  simulation_.run_for(20s);
  EXPECT_EQ(get_value(0, "key").value_or("error"), "old");
}

TEST_F(RestoredReplicaTest, FormerSoleVoterServesNoOldValue) {
  create_cluster_with_key(2, /*replication_factor=*/1);
  const size_t source = list_voter_indexes(get_shard()).at(0);
  const size_t target = 1 - source;
  const DiskImage image = nodes_[source].machine.disk.copy_image();
  move_replica(source, target);
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());

  crash_node(target);
  restore_node(source, image);
  simulation_.run_for(10s);
  EXPECT_FALSE(get_value(source, "key").ok());
  start_node(target);
  simulation_.run_for(10s);
  EXPECT_EQ(get_value(source, "key").value_or("error"), "new");
}

TEST_F(RestoredReplicaTest, CurrentSoleVoterServesOnceEveryMemberHasAnswered) {
  create_cluster_with_key(2, /*replication_factor=*/1);
  const size_t index = list_voter_indexes(get_shard()).at(0);
  restore_node(index, nodes_[index].machine.disk.copy_image());
  EXPECT_EQ(get_value(index, "key").value_or("error"), "old");
}

TEST_F(RestoredReplicaTest, FormerSoleVoterAsksMembersThatJoinedAfterItsCopy) {
  create_cluster_with_key(1, /*replication_factor=*/1);
  const DiskImage image = nodes_[0].machine.disk.copy_image();
  add_nodes(1);
  simulation_.run_for(5s);
  move_replica(0, 1);
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());
  nodes_[0].options.join_addresses.clear();
  restore_node(0, image);
  for (int round = 0; round < 10; ++round) {
    EXPECT_NE(get_value(0, "key").value_or("error"), "old");
    simulation_.run_for(1s);
  }
  EXPECT_EQ(get_value(0, "key").value_or("error"), "new");
  EXPECT_EQ(get_status().nodes.size(), 2);
  ASSERT_EQ(administer<absl::Status>(0, &Administration::create_name, "later"), absl::OkStatus());
  simulation_.run_for(2s);
  EXPECT_TRUE(nodes_[1].node->get_view(0).find_name("later"));
}

// Expected failure: see journal/unregistered-later-members.md.
TEST_F(RestoredReplicaTest, KnownIssueSoleVoterMissesALaterMemberThatWasDown) {
  create_cluster_with_key(1, /*replication_factor=*/1);
  const DiskImage image = nodes_[0].machine.disk.copy_image();
  add_nodes(1);
  simulation_.run_for(5s);
  move_replica(0, 1);
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());
  crash_node(1);
  nodes_[0].options.join_addresses.clear();
  restore_node(0, image);
  simulation_.run_for(10s);
  start_node(1);
  simulation_.run_for(30s);
  const size_t node_count = get_status().nodes.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node_count, 2), "Which is: 1");
}

TEST_F(RestoredReplicaTest, SoleVoterThatWasCopiedJustAfterAMergeServes) {
  create_cluster_with_key(1, /*replication_factor=*/1);
  const std::string split_key = kv::user_key_prefix + std::string("kez");
  ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, get_shard().id, split_key),
            absl::OkStatus());
  simulation_.run_for(3s);
  ASSERT_EQ(administer<absl::Status>(0, &Administration::merge_shard, get_shard().id),
            absl::OkStatus());
  simulation_.run_for(60ms);
  restore_node(0, nodes_[0].machine.disk.copy_image());
  EXPECT_EQ(get_value(0, "key").value_or("error"), "old");
}

TEST_F(RestoredReplicaTest, RemnantOfAnEarlierReplicaEndsNoQuarantine) {
  create_cluster_with_key(3, /*replication_factor=*/3);
  add_nodes(1);
  simulation_.run_for(5s);
  const DiskImage image = nodes_[2].machine.disk.copy_image();
  move_replica(2, 3);
  move_replica(3, 2);
  crash_node(1);
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());

  for (const size_t index : {0, 3}) crash_node(index);
  restore_node(2, image);
  start_node(1);
  simulation_.run_for(15s);
  EXPECT_FALSE(get_value(1, "key").ok());
  for (const size_t index : {0, 3}) start_node(index);
  ASSERT_TRUE(wait_until_healthy(30s));
  EXPECT_EQ(get_value(1, "key").value_or("error"), "new");
}

TEST_F(RestoredReplicaTest, MemberWithoutASnapshotDoesNotBlockARestore) {
  create_cluster_with_key(3, /*replication_factor=*/3);
  add_nodes(1);
  simulation_.run_for(5s);
  for (const size_t index : {0, 1, 2, 3}) {
    crash_node(index);
    simulation::SimulatedDisk& disk = nodes_[index].machine.disk;
    disk.restore_image(disk.copy_image(), simulation::RestoreLevel::File);
  }
  nodes_[3].machine.disk.wipe_files();
  for (const size_t index : {0, 1, 2, 3}) start_node(index);
  simulation_.run_for(15s);
  EXPECT_EQ(get_value(0, "key").value_or("error"), "old");
}

// Nodes 0 to 2 are restored from before nodes 3 to 5 joined and took over the shard. Those are
// down. The parameter is the number of additional elections among them.
class LaterMembersTest : public RestoredReplicaTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    create_cluster_with_key(3, /*replication_factor=*/3);
    std::array<DiskImage, 3> images;
    for (const size_t index : {0, 1, 2}) images[index] = nodes_[index].machine.disk.copy_image();
    add_nodes(3);
    simulation_.run_for(5s);
    for (const size_t index : {0, 1, 2}) move_replica(index, index + 3);
    for (int count = 0; count < GetParam(); ++count) {
      for (const size_t index : {3, 4, 5}) crash_node(index);
      for (const size_t index : {3, 4, 5}) start_node(index);
      simulation_.run_for(5s);
    }
    ASSERT_EQ(put_value(0, "key", "acknowledged"), absl::OkStatus());
    for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
    for (const size_t index : {0, 1, 2}) restore_node(index, images[index]);
    simulation_.run_for(10s);
  }
};

// An expected failure: the running nodes have the same state as after a restore of the whole
// cluster.
TEST_P(LaterMembersTest, KnownIssueFormerMembersServeOldData) {
  const bool is_read_stale = get_value(0, "key").value_or("error") == "old";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_read_stale), "is_read_stale");
}

TEST_P(LaterMembersTest, ReplicasThatASplitOfTheFormerMembersSupersedesAreSaved) {
  add_nodes(1);
  simulation_.run_for(5s);
  move_replica(0, 6);  // Reuses the replica ID of node 3.
  ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, get_shard().id, "kkez"),
            absl::OkStatus());
  for (const size_t index : {3, 4, 5}) start_node(index);
  simulation_.run_for(60s);
  for (const size_t index : {3, 4, 5}) EXPECT_TRUE(has_superseded_value(index, "acknowledged"));
}

INSTANTIATE_TEST_SUITE_P(ElectionCounts, LaterMembersTest, testing::Values(0, 4));

// The parameter is whether the shard's former members are restored from before its move.
class FormerMembersTest : public RestoredReplicaTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    create_cluster_with_key(7, /*replication_factor=*/3);
    shard_id_ = get_shard().id;
    old_voters_ = list_voter_indexes(get_shard());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (contains(old_voters_, index)) {
        images_[index] = nodes_[index].machine.disk.copy_image();
      } else {
        other_nodes_.push_back(index);
      }
    }
  }

  // Restarts the first `count` former members together.
  void restart_old_voters(size_t count) {
    for (const size_t index : std::span(old_voters_).first(count)) {
      crash_node(index);
      if (!GetParam()) continue;
      nodes_[index].machine.disk.restore_image(images_[index], simulation::RestoreLevel::File);
    }
    for (const size_t index : std::span(old_voters_).first(count)) start_node(index);
    simulation_.run_for(15s);
  }

  ShardId shard_id_{};
  std::vector<size_t> old_voters_;
  std::vector<size_t> other_nodes_;
  std::map<size_t, DiskImage> images_;
};

// The voters change from {A, B, C} to {C, D, E}. Only C and D get a write, and C is restored.
TEST_P(FormerMembersTest, RestoredVoterWaitsForTheCurrentVoters) {
  const size_t intact_voter = other_nodes_.at(2);
  const size_t lagging_voter = other_nodes_.at(3);
  move_replica(old_voters_.at(0), intact_voter);
  move_replica(old_voters_.at(1), lagging_voter);
  crash_node(lagging_voter);
  ASSERT_EQ(put_value(intact_voter, "key", "new"), absl::OkStatus());

  crash_node(intact_voter);
  for (const size_t index : old_voters_) {
    crash_node(index);
    if (!GetParam() && index != old_voters_.at(2)) continue;
    nodes_[index].machine.disk.restore_image(images_[index], simulation::RestoreLevel::File);
  }
  start_node(lagging_voter);
  for (const size_t index : old_voters_) start_node(index);
  simulation_.run_for(15s);
  const bool is_read_stale = get_value(lagging_voter, "key").value_or("error") == "old";
  const bool is_acknowledged = put_value(lagging_voter, "key2", "later").ok();
  start_node(intact_voter);
  simulation_.run_for(15s);
  const absl::StatusOr<std::string> value = get_value(lagging_voter, "key");
  ASSERT_EQ(value.status(), absl::OkStatus());
  const bool is_write_lost =
      *value != "new" ||
      (is_acknowledged && get_value(lagging_voter, "key2").value_or("error") != "later");
  EXPECT_FALSE(is_read_stale);
  EXPECT_FALSE(is_write_lost);
}

TEST_P(FormerMembersTest, IsolatedFormerMembersNeitherServeNorSplit) {
  for (size_t index = 0; index < old_voters_.size(); ++index) {
    move_replica(old_voters_[index], other_nodes_[index]);
  }
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());
  for (const size_t index : other_nodes_) nodes_[index].runtime->pause();
  restart_old_voters(3);
  const bool is_read_stale = get_value(old_voters_[0], "key").value_or("error") == "old";
  administer<absl::Status>(old_voters_[0], &Administration::split_shard, shard_id_, "kkez")
      .IgnoreError();
  for (const size_t index : other_nodes_) nodes_[index].runtime->resume();
  simulation_.run_for(30s);
  const std::string value = get_value(other_nodes_[0], "key").value_or("error");
  EXPECT_FALSE(is_read_stale);
  EXPECT_EQ(value, "new");
}

// The voters change from {A, B, C} to {B, C, D}, so only D remembers the write.
TEST_P(FormerMembersTest, RestoredVotersWaitForASingleUnreachableMember) {
  move_replica(old_voters_[0], other_nodes_[0]);
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());
  crash_node(other_nodes_[0]);
  restart_old_voters(3);
  EXPECT_NE(get_value(old_voters_[0], "key").value_or("error"), "old");
  start_node(other_nodes_[0]);
  simulation_.run_for(15s);
  EXPECT_NE(get_value(old_voters_[0], "key").value_or("error"), "old");
  recover_shards();
  EXPECT_EQ(get_value(old_voters_[0], "key").value_or("error"), "new");
}

TEST_P(FormerMembersTest, TwoFormerMembersFormNoMajorityWithOneThatMissedTheMove) {
  crash_node(old_voters_[2]);
  for (const size_t index : {2, 1, 0}) {
    ASSERT_EQ(
        administer<absl::Status>(other_nodes_[0], &Administration::move_replica, shard_id_,
                                 get_address(old_voters_[index]), get_address(other_nodes_[index])),
        absl::OkStatus());
    simulation_.run_for(3s);
  }
  ASSERT_EQ(put_value(other_nodes_[0], "key", "new"), absl::OkStatus());
  for (const size_t index : other_nodes_) nodes_[index].runtime->pause();
  restart_old_voters(2);
  start_node(old_voters_[2]);
  simulation_.run_for(15s);
  EXPECT_NE(get_value(old_voters_[0], "key").value_or("error"), "old");
  for (const size_t index : other_nodes_) nodes_[index].runtime->resume();
  simulation_.run_for(15s);
  EXPECT_EQ(get_value(old_voters_[0], "key").value_or("error"), "new");
}

TEST_P(FormerMembersTest, RestoredMajorityResumesAfterTheOtherHalfOfASplitHasMoved) {
  ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, shard_id_, "kkez"),
            absl::OkStatus());
  simulation_.run_for(3s);
  for (const size_t index : {0, 1}) {
    ASSERT_EQ(
        administer<absl::Status>(0, &Administration::move_replica, find_shard("kkez").id,
                                 get_address(old_voters_[index]), get_address(other_nodes_[index])),
        absl::OkStatus());
  }
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());
  restart_old_voters(2);
  EXPECT_EQ(get_value(0, "key").value_or("error"), "new");
}

TEST_P(FormerMembersTest, RecoveryEndsTheWaitForALostMember) {
  crash_node(other_nodes_.back());
  restart_old_voters(3);
  recover_shards();
  EXPECT_EQ(get_value(0, "key").value_or("error"), "old");
}

INSTANTIATE_TEST_SUITE_P(Intact, FormerMembersTest, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(Restored, FormerMembersTest, testing::Values(true));

TEST_F(RestoredReplicaTest, ReplacedDiskKeepsTheWritesThatARecoveryHasLost) {
  create_cluster_with_key(3, /*replication_factor=*/3);
  crash_node(2);
  ASSERT_EQ(put_value(0, "key", "new"), absl::OkStatus());
  simulation::SimulatedDisk& disk = nodes_[0].machine.disk;
  const DiskImage image = disk.copy_image();
  for (const size_t index : {0, 1}) {
    crash_node(index);
    nodes_[index].machine.disk.wipe_files();
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(10s);
  ASSERT_TRUE(administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
                  2, &Administration::recover_shards, list_node_names())
                  .ok());
  ASSERT_TRUE(wait_until_healthy(90s, 2));

  crash_node(0);
  disk.restore_image(image, simulation::RestoreLevel::Block);
  start_node(0);
  bool has_stopped = false;
  nodes_[0].runtime->set_stop_handler([&](const absl::Status&) { has_stopped = true; });
  ASSERT_TRUE(simulation_.run_until([&] { return has_stopped; }, 30s));
  crash_node(0);
  start_node(0);
  ASSERT_TRUE(wait_until_healthy(120s, 2));
  simulation_.run_for(30s);
  EXPECT_TRUE(disk.list_directory("/data/retired-1").ok());
}

}  // namespace
}  // namespace hivegraph::cluster
