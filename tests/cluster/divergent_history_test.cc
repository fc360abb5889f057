// Stores whose history differs from the cluster's: disks that were rolled back below the file
// system, and copies that have run elsewhere.
#include "base/containers.h"
#include "cluster/cluster_fixture.h"
#include "cluster/metadata_state_machine.h"

namespace hivegraph::cluster {
namespace {

using simulation::DiskImage;
using simulation::RestoreLevel;

class DivergentHistoryTest : public ClusterFixture {
 protected:
  simulation::SimulatedDisk& get_disk(size_t index) { return nodes_[index].machine.disk; }

  void split_at_key(size_t index, std::string_view user_key) {
    const std::string key = kv::user_key_prefix + std::string(user_key);
    const kv::Route* route =
        nodes_[index].node->get_store(0).get_router().get_routes().find_route(key);
    ASSERT_EQ(
        administer<absl::Status>(index, &Administration::split_shard, route->descriptor.id, key),
        absl::OkStatus());
  }

  // Of nodes 1 and 2, which then have compacted their logs.
  void hold_more_elections_than_a_log_records() {
    for (size_t count = 0; count < raft::max_compacted_term_count + 8; ++count) {
      for (const size_t index : {1, 2}) crash_node(index);
      for (const size_t index : {1, 2}) start_node(index);
      simulation_.run_for(5s);
      ASSERT_EQ(put_value(1, "key", "later"), absl::OkStatus());
    }
    simulation_.run_for(70s);
    for (const size_t index : {1, 2}) crash_node(index);
  }

  void create_cluster_with_old_keys(int replication_factor) {
    add_nodes(3);
    simulation_.run_for(2s);
    ASSERT_EQ(administer<absl::Status>(0, &Administration::initialize_cluster, replication_factor),
              absl::OkStatus());
    put_all_keys("old");
  }

  void expect_all_nodes_to_restore_in_turn() {
    std::array<DiskImage, 3> images;
    for (const size_t index : {0, 1, 2}) {
      images[index] = get_disk(index).copy_image();
      restart_with_image(index, images[index], RestoreLevel::Block);
    }
    for (const size_t index : {0, 1, 2, 0, 1, 2}) {
      const NodeId id = nodes_[index].node->get_id();
      restart_with_image(index, images[index], RestoreLevel::File);
      ASSERT_TRUE(wait_until_healthy(10s));
      restart_with_image(index, get_disk(index).copy_image(), RestoreLevel::Block);
      EXPECT_EQ(nodes_[index].node->get_id(), id);
      EXPECT_FALSE(has_superseded_value(index, ""));
    }
    expect_all_keys("old");
  }

  void merge_before_first_node_returns(ShardId left_shard) {
    add_nodes(1);
    simulation_.run_for(100s);
    ASSERT_EQ(administer<absl::Status>(1, &Administration::merge_shard, left_shard),
              absl::OkStatus());
    start_node(0);
    simulation_.run_for(30s);
  }

  // Returns zero if node 0 has no replica whose range starts at `start_key`.
  raft::Index get_last_log_index(std::string_view start_key) {
    for (size_t index = 0; index < reactor_count_; ++index) {
      for (const kv::ShardStatus& replica : nodes_[0].node->get_store(index).list_replicas()) {
        if (replica.route.descriptor.range.start == start_key) return replica.last_position.index;
      }
    }
    return 0;
  }

  void crash_first_node_after_freeze(ShardId left_shard) {
    simulation_.run_for(3s);
    const std::string start_key = find_shard("kk").range.start;
    // CommitMerge follows BeginMerge, once every replica has logged the Freeze.
    const raft::Index commit_merge_index = get_last_log_index(start_key) + 2;
    nodes_[1].node->get_administration(0).merge_shard(left_shard, [](const absl::Status&) {});
    ASSERT_TRUE(simulation_.run_until(
        [&] { return get_last_log_index(start_key) >= commit_merge_index; }, 1s));
    crash_node(0);
  }

  void expect_lost_split_to_give_way() {
    ASSERT_EQ(put_value(1, "key", "later"), absl::OkStatus());
    put_all_keys("later", 1);
    start_node(0);
    for (int round = 0; round < 40; ++round) {
      simulation_.run_for(500ms);
      ASSERT_EQ(get_value(1, "key").value_or("unavailable"), "later");
    }
    ASSERT_TRUE(wait_until_healthy(10s));
    EXPECT_EQ(get_value(0, "key").value_or("unavailable"), "later");
    expect_all_keys("later");
    EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
  }

  // Leaves all nodes stopped, and node 0 alone with the acknowledged value "acknowledged".
  void roll_back_one_of_two_holders(Duration crash_delay, std::string_view lost_split_key = "") {
    if (nodes_.empty()) create_cluster(3);
    put_all_keys("old");
    simulation_.run_for(2s);
    crash_node(2);
    simulation_.run_for(5s);
    const DiskImage image = get_disk(1).copy_image();
    if (!lost_split_key.empty()) split_at_key(0, lost_split_key);
    ASSERT_EQ(put_value(0, "key", "acknowledged"), absl::OkStatus());
    simulation_.run_for(crash_delay);
    for (const size_t index : {0, 1}) crash_node(index);
    get_disk(1).restore_image(image, RestoreLevel::Block);
  }

  void restart_with_image(size_t index, const DiskImage& image, RestoreLevel level) {
    crash_node(index);
    get_disk(index).restore_image(image, level);
    start_node(index);
    simulation_.run_for(3s);
  }

  void move_first_two_nodes_to_new_disks(RestoreLevel level) {
    for (size_t count = 0; count < 8; ++count) {
      restart_with_image(count % 2, get_disk(count % 2).copy_image(), level);
    }
  }

  void expect_saved_write_after_repair() {
    for (const size_t index : {1, 2}) start_node(index);
    add_nodes(1);
    simulation_.run_for(100s);
    ASSERT_EQ(get_status(1).nodes[0].replica_count, 0);
    start_node(0);
    simulation_.run_for(30s);
    EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
  }
};

TEST_F(DivergentHistoryTest, ReplicaThatGivesWayStaysOnDiskAndIsReported) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s);
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  put_all_keys("later", 1);
  start_node(0);
  simulation_.run_for(10s);

  ASSERT_TRUE(wait_until_healthy(10s));
  expect_all_keys("later");
  EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
  EXPECT_GT(get_status().nodes[0].superseded_history_count, 0);
  ASSERT_EQ(get_disk(0).remove_path("/data/superseded"), absl::OkStatus());
  simulation_.run_for(2s);
  EXPECT_EQ(get_status().nodes[0].superseded_history_count, 0);
}

TEST_F(DivergentHistoryTest, WriteStaysOnDiskAlthoughItsHolderDoesNotKnowThatItCommitted) {
  roll_back_one_of_two_holders(/*crash_delay=*/0s);
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  put_all_keys("later", 1);
  start_node(0);
  simulation_.run_for(60s);

  ASSERT_TRUE(wait_until_healthy(10s));
  EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
  EXPECT_GT(get_status().nodes[0].superseded_log_tail_count, 0);
}

TEST_F(DivergentHistoryTest, SnapshotReplacesNoHistoryWithoutSavingIt) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s);
  // A restart after a checkpoint leaves no log from which node 0 could learn of the conflict.
  for (int count = 0; count < 2; ++count) {
    for (const size_t index : {1, 2}) crash_node(index);
    for (const size_t index : {1, 2}) start_node(index);
    simulation_.run_for(10s);
    put_all_keys("later", 1);
    simulation_.run_for(70s);
  }
  start_node(0);
  simulation_.run_for(10s);

  ASSERT_TRUE(wait_until_healthy(10s));
  EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
}

TEST_F(DivergentHistoryTest, ReplicaThatWasRebuiltElsewhereIsSavedBeforeItsRemoval) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s);
  expect_saved_write_after_repair();
}

TEST_F(DivergentHistoryTest, UnconfirmedEntriesAreSavedBeforeTheirReplicaIsRemoved) {
  roll_back_one_of_two_holders(/*crash_delay=*/0s);
  expect_saved_write_after_repair();
  // Crashes alone also leave such entries, and must not make the cluster need an operator.
  EXPECT_GT(get_status().nodes[0].superseded_log_tail_count, 0);
  EXPECT_EQ(get_status().nodes[0].superseded_history_count, 0);
}

TEST_F(DivergentHistoryTest, NodesThatStartTogetherKeepAWriteThatOnlyOneOfThemHolds) {
  roll_back_one_of_two_holders(/*crash_delay=*/0s);
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(200ms);
  get_disk(0).set_latency({100ms, 100ms});
  start_node(0);
  simulation_.run_for(10s);
  EXPECT_EQ(get_value(2, "key").value(), "acknowledged");
}

TEST_F(DivergentHistoryTest, IntactNodeKeepsItsStoreBesideARestoredMajority) {
  create_cluster(3);
  for (const RestoreLevel level : {RestoreLevel::File, RestoreLevel::Block}) {
    put_all_keys("old");
    const std::array images = {get_disk(0).copy_image(), get_disk(1).copy_image()};
    move_first_two_nodes_to_new_disks(level);
    put_all_keys("new");
    simulation_.run_for(2s);
    for (const size_t index : {0, 1, 2}) crash_node(index);
    for (const size_t index : {0, 1}) get_disk(index).restore_image(images[index], level);
    for (const size_t index : {0, 1, 2}) start_node(index);
    simulation_.run_for(10s);
    ASSERT_NO_FATAL_FAILURE(expect_all_keys("new"));
  }
}

TEST_F(DivergentHistoryTest, NewestSnapshotCanStartAfterTheOthersHaveRestarted) {
  create_cluster(3);
  std::vector images = {get_disk(0).copy_image(), get_disk(1).copy_image()};
  move_first_two_nodes_to_new_disks(RestoreLevel::File);
  put_all_keys("new");
  simulation_.run_for(2s);
  images.push_back(get_disk(2).copy_image());
  for (const size_t index : {0, 1, 2}) {
    crash_node(index);
    get_disk(index).restore_image(images[index], RestoreLevel::File);
  }
  for (const size_t index : {0, 1, 0, 1, 2}) {
    crash_node(index);
    start_node(index);
    simulation_.run_for(5s);
  }
  expect_all_keys("new");
}

TEST_F(DivergentHistoryTest, SnapshotSavesAReplicaWhoseTermItHasForgotten) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s);
  hold_more_elections_than_a_log_records();
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  start_node(0);
  simulation_.run_for(10s);
  ASSERT_TRUE(wait_until_healthy(10s));
  EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
}

TEST_F(DivergentHistoryTest, RemovedReplicaIsSavedIfItsLeaderHasForgottenItsTerm) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s);
  hold_more_elections_than_a_log_records();
  expect_saved_write_after_repair();
}

TEST_F(DivergentHistoryTest, ReplicaIsSavedIfItsShardWasMergedAwayWithoutIt) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  const ShardId left_shard = find_shard("kkey").id;
  split_at_key(0, "ka");
  roll_back_one_of_two_holders(/*crash_delay=*/2s);
  for (const size_t index : {1, 2}) start_node(index);
  merge_before_first_node_returns(left_shard);
  EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
}

TEST_F(DivergentHistoryTest, LostShardIsSavedAlthoughItsLogEndsWithAFreeze) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  const ShardId left_shard = find_shard("kkey").id;
  simulation_.run_for(2s);
  const std::array images = {get_disk(1).copy_image(), get_disk(2).copy_image()};
  split_at_key(0, "ka");
  ASSERT_EQ(put_value(0, "key", "acknowledged"), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(crash_first_node_after_freeze(left_shard));
  for (const size_t index : {1, 2}) crash_node(index);
  for (const size_t index : {1, 2})
    restart_with_image(index, images[index - 1], RestoreLevel::Block);
  add_nodes(1);
  simulation_.run_for(100s);
  start_node(0);
  simulation_.run_for(30s);
  ASSERT_EQ(get_last_log_index("kka"), 0);
  EXPECT_TRUE(has_superseded_value(0, "acknowledged"));
}

TEST_F(DivergentHistoryTest, NodeThatCrashedDuringAMergeSavesNothing) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  const ShardId left_shard = find_shard("kkey").id;
  split_at_key(0, "ka");
  ASSERT_NO_FATAL_FAILURE(crash_first_node_after_freeze(left_shard));
  add_nodes(1);
  simulation_.run_for(100s);
  start_node(0);
  simulation_.run_for(30s);
  ASSERT_EQ(find_shard("kkey").id, left_shard);
  ASSERT_EQ(get_last_log_index("kka"), 0);
  EXPECT_FALSE(has_superseded_value(0, ""));
}

TEST_F(DivergentHistoryTest, ShardElectsALeaderBesideTheRouteOfALostMerge) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  add_nodes(1);
  const ShardId left_shard = find_shard("kkey").id;
  split_at_key(0, "ka");
  ASSERT_EQ(put_value(0, "key", "old"), absl::OkStatus());
  simulation_.run_for(5s);
  std::vector images = {get_disk(0).copy_image(), get_disk(1).copy_image(),
                        get_disk(2).copy_image()};
  ASSERT_EQ(administer<absl::Status>(0, &Administration::merge_shard, left_shard),
            absl::OkStatus());
  simulation_.run_for(3s);
  images.push_back(get_disk(3).copy_image());
  for (const size_t index : {0, 1, 2, 3}) {
    crash_node(index);
    get_disk(index).restore_image(images[index], RestoreLevel::File);
  }
  for (const size_t index : {0, 1, 2, 3}) start_node(index);
  simulation_.run_for(30s);
  EXPECT_EQ(get_value(3, "key").value_or("unavailable"), "old");
  EXPECT_TRUE(wait_until_healthy(10s));
}

TEST_F(DivergentHistoryTest, NodeThatMissedAMergeSavesNothing) {
  options_.is_balancing_enabled = false;
  create_cluster(3);
  const ShardId left_shard = find_shard("kkey").id;
  split_at_key(0, "ka");
  ASSERT_EQ(put_value(0, "key", "old"), absl::OkStatus());
  crash_node(0);
  merge_before_first_node_returns(left_shard);
  EXPECT_FALSE(has_superseded_value(0, ""));
}

TEST_F(DivergentHistoryTest, RestoredFormerMembersDoNotSupersedeTheirShard) {
  options_.is_balancing_enabled = false;
  create_cluster(7);
  ASSERT_EQ(put_value(0, "key", "old"), absl::OkStatus());
  const kv::ShardDescriptor shard = find_shard("kkey");
  std::map<size_t, DiskImage> images;
  for (const size_t index : list_voter_indexes(shard)) images[index] = get_disk(index).copy_image();
  size_t target = nodes_.size();
  for (const auto& [source, image] : images) {
    do {
      --target;
    } while (images.contains(target));
    ASSERT_EQ(administer<absl::Status>(target, &Administration::move_replica, shard.id,
                                       get_address(source), get_address(target)),
              absl::OkStatus());
  }
  ASSERT_EQ(put_value(target, "key", "new"), absl::OkStatus());
  for (const auto& [index, image] : images) crash_node(index);
  for (const auto& [index, image] : images) {
    get_disk(index).restore_image(image, RestoreLevel::File);
    start_node(index);
  }
  for (int round = 0; round < 40; ++round) {
    ASSERT_EQ(get_value(target, "key").value_or("unavailable"), "new");
    simulation_.run_for(500ms);
  }
  EXPECT_EQ(find_shard("kkey").epoch, shard.epoch);
}

TEST_F(DivergentHistoryTest, RestoredSurvivorKeepsItsRecoveryBesideAReturningMajority) {
  create_cluster(3);
  put_all_keys("old");
  for (const size_t index : {1, 2}) crash_node(index);
  restart_with_image(0, get_disk(0).copy_image(), RestoreLevel::File);
  ASSERT_TRUE(administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
                  0, &Administration::recover_shards, list_node_names())
                  .ok());
  put_all_keys("new");
  crash_node(0);
  for (const size_t index : {0, 1, 2}) start_node(index);
  absl::Status reason;
  nodes_[0].runtime->set_stop_handler([&](const absl::Status& status) { reason = status; });
  simulation_.run_for(10s);
  ASSERT_THAT(reason.ToString(), testing::HasSubstr("start them one at a time"));

  for (const size_t index : {0, 1, 2}) crash_node(index);
  ASSERT_EQ(get_disk(0).remove_path("/data/store/duplicate"), absl::OkStatus());
  for (const size_t index : {0, 1, 2}) {
    start_node(index);
    simulation_.run_for(10s);
  }
  ASSERT_TRUE(wait_until_healthy(60s));
  expect_all_keys("new", 2);
}

TEST_F(DivergentHistoryTest, NodeThatWasOnlyDownSavesNothing) {
  create_cluster(4);
  put_all_keys("old");
  crash_node(0);
  simulation_.run_for(100s);
  split_at_key(1, "ka");
  put_all_keys("new", 1);
  start_node(0);
  simulation_.run_for(100s);
  EXPECT_FALSE(has_superseded_value(0, ""));
}

TEST_F(DivergentHistoryTest, ShardServesBesideALostSplit) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s, "ka");
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  expect_lost_split_to_give_way();
}

TEST_F(DivergentHistoryTest, ShardServesBesideALostSplitThatItHasRepeated) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s, "ka");
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  split_at_key(1, "ka");
  expect_lost_split_to_give_way();
}

TEST_F(DivergentHistoryTest, ShardServesBesideALostSplitOnAFormerMember) {
  roll_back_one_of_two_holders(/*crash_delay=*/2s, "ka");
  for (const size_t index : {1, 2}) start_node(index);
  add_nodes(1);
  simulation_.run_for(100s);
  expect_lost_split_to_give_way();
}

TEST_F(DivergentHistoryTest, NodeWithoutAReplicaRecoversFromTheRouteOfALostSplit) {
  create_cluster(7);
  put_all_keys("old");
  ASSERT_EQ(put_value(0, "key", "old"), absl::OkStatus());
  ASSERT_TRUE(wait_until_stable(600s));
  const auto is_voter = [&](size_t index, std::string_view key) {
    return contains(list_voter_indexes(find_shard(key)), index);
  };
  size_t last_index = 0;
  while (is_voter(last_index, "kkey") || is_voter(last_index, metadata_key)) ++last_index;
  std::map<size_t, DiskImage> images;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (index != last_index) images[index] = get_disk(index).copy_image();
  }
  split_at_key(0, "ka");
  simulation_.run_for(3s);
  for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
  for (const auto& [index, image] : images) {
    nodes_[index].options.http_address = "changed:1";  // Raises the metadata version.
    restart_with_image(index, image, RestoreLevel::File);
  }
  restart_with_image(last_index, get_disk(last_index).copy_image(), RestoreLevel::File);
  EXPECT_EQ(get_value(last_index, "key").value_or("unavailable"), "old");
}

TEST_F(DivergentHistoryTest, NodesCanBeRestoredInTurn) {
  create_cluster_with_old_keys(/*replication_factor=*/3);
  expect_all_nodes_to_restore_in_turn();
}

TEST_F(DivergentHistoryTest, NodesWithTheOnlyReplicasCanBeRestoredInTurn) {
  create_cluster_with_old_keys(/*replication_factor=*/1);
  expect_all_nodes_to_restore_in_turn();
}

TEST_F(DivergentHistoryTest, OnlyReplicaIsNotDiscardedAsAFork) {
  create_cluster_with_old_keys(/*replication_factor=*/1);
  simulation_.run_for(2s);
  const std::array images = {get_disk(0).copy_image(), get_disk(1).copy_image(),
                             get_disk(2).copy_image()};
  DiskImage fork;
  for (const RestoreLevel level : {RestoreLevel::File, RestoreLevel::Block}) {
    fork = get_disk(2).copy_image();
    for (const size_t index : {0, 1, 2}) crash_node(index);
    for (const size_t index : {0, 1, 2}) restart_with_image(index, images[index], level);
  }
  crash_node(2);
  get_disk(2).restore_image(fork, RestoreLevel::File);
  start_node(2);
  absl::Status reason;
  nodes_[2].runtime->set_stop_handler([&](const absl::Status& status) { reason = status; });
  simulation_.run_for(10s);
  crash_node(2);
  ASSERT_THAT(reason.ToString(), testing::HasSubstr("delete store/progress"));

  for (const char* path : {"/data/store/progress", "/data/store/progress-2"}) {
    ASSERT_EQ(get_disk(2).remove_path(path), absl::OkStatus());
  }
  start_node(2);
  simulation_.run_for(10s);
  expect_all_keys("old");
}

TEST_F(DivergentHistoryTest, RolledBackNodeThatIsMarkedOutdatedWaitsForTheOtherHolder) {
  roll_back_one_of_two_holders(/*crash_delay=*/0s);
  ASSERT_EQ(get_disk(1).write_file("/data/store/outdated", ""), absl::OkStatus());
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(20s);
  EXPECT_TRUE(absl::IsUnavailable(get_value(2, "key").status()));
  start_node(0);
  simulation_.run_for(10s);
  EXPECT_EQ(get_value(2, "key").value(), "acknowledged");
}

}  // namespace
}  // namespace hivegraph::cluster
