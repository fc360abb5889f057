// Copies of a store that have run elsewhere: in a restore test, or as the node itself after a move.
#include <gtest/gtest-spi.h>

#include "cluster/cluster_fixture.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::cluster {
namespace {

using simulation::DiskImage;
using simulation::RestoreLevel;
using testing::HasSubstr;

struct ForkScenario {
  RestoreLevel test_level = RestoreLevel::File;     // Of the copies that the restore test runs on.
  RestoreLevel restore_level = RestoreLevel::File;  // Of the copy that then replaces node 0's disk.
  size_t node_count = 3;
  int test_round_count = 1;
  bool is_original_lost_early = false;  // Node 0 never runs again after the copies are made.
  bool are_all_nodes_restarted = false;
  // The test lacks the copies of this many nodes, and runs `shard recover` instead.
  size_t missing_copy_count = 0;
  bool starts_empty_nodes = true;      // For those copies.
  bool is_last_disk_replaced = false;  // After the test.
  bool is_original_replaced = false;   // Likewise: node 0 gets an empty disk, and so a new ID.
  bool is_isolated_at_first = false;   // The fork starts twice before it reaches a peer.
  bool is_last_node_late = false;      // If all nodes restart, it starts 8 s after the others.
  int recovered_write_count = 1;       // How often the test writes each key after `shard recover`.
  std::vector<size_t>
      twice_restored_indexes;       // Nodes that restore one backup twice after the test.
  bool has_later_recovery = false;  // The cluster recovers some shards after the test.
};

class ForkedStoreTest : public ClusterFixture, public testing::WithParamInterface<ForkScenario> {
 protected:
  void crash_all_nodes() {
    for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
  }

  void start_nodes_from(size_t first_index) {
    for (size_t index = first_index; index < nodes_.size(); ++index) start_node(index);
    simulation_.run_for(8s);
  }

  std::vector<DiskImage> copy_disks() const {
    std::vector<DiskImage> images(nodes_.size());
    std::ranges::transform(nodes_, images.begin(),
                           [](const TestNode& node) { return node.machine.disk.copy_image(); });
    return images;
  }

  void restore_disks(const std::vector<DiskImage>& images, RestoreLevel level) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].machine.disk.restore_image(images[index], level);
    }
  }

  void recover_from_remaining_copies() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const bool has_copy = index + GetParam().missing_copy_count < nodes_.size();
      if (!has_copy) nodes_[index].machine.disk.wipe_files();
      if (has_copy || GetParam().starts_empty_nodes) start_node(index);
    }
    simulation_.run_for(8s);
    EXPECT_TRUE(administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
                    0, &Administration::recover_shards, list_node_names())
                    .ok());
    simulation_.run_for(20s);
    for (int count = 0; count < GetParam().recovered_write_count; ++count) {
      put_all_keys("from the restore test");
    }
    crash_all_nodes();
  }

  // Leaves the nodes stopped and their disks unchanged. Returns the test's disks.
  std::vector<DiskImage> run_restore_test() {
    crash_all_nodes();
    const std::vector<DiskImage> images = copy_disks();
    restore_disks(images, GetParam().test_level);
    if (GetParam().missing_copy_count > 0) recover_from_remaining_copies();
    for (int round = 0; round < GetParam().test_round_count; ++round) {
      start_nodes_from(0);
      put_all_keys("from the restore test");
      const std::string key{kv::user_key_prefix, static_cast<char>(10 + round)};
      EXPECT_EQ(administer<absl::Status>(0, &Administration::split_shard, find_shard(key).id, key),
                absl::OkStatus());
      simulation_.run_for(2s);
      crash_all_nodes();
    }
    std::vector<DiskImage> forks = copy_disks();
    restore_disks(images, RestoreLevel::Block);
    return forks;
  }

  void set_first_node_isolated(bool is_isolated) {
    for (size_t index = 1; index < nodes_.size(); ++index) {
      simulation_.get_network().set_link_blocked("node0", nodes_[index].machine.host, is_isolated);
      simulation_.get_network().set_link_blocked(nodes_[index].machine.host, "node0", is_isolated);
    }
  }

  bool resembles_real_recovery() const {
    return GetParam().missing_copy_count > 0 && !GetParam().is_original_replaced &&
           !GetParam().is_last_node_late &&
           (GetParam().restore_level == RestoreLevel::Block || GetParam().is_isolated_at_first);
  }

  void start_fork() {
    start_node(0);
    if (!resembles_real_recovery()) return;
    nodes_[0].runtime->set_stop_handler(
        [this](const absl::Status& status) { exit_reason_ = status; });
  }

  void restore_node_twice(size_t index) {
    const DiskImage image = nodes_[index].machine.disk.copy_image();
    for (int count = 0; count < 2; ++count) {
      crash_node(index);
      nodes_[index].machine.disk.restore_image(image, RestoreLevel::File);
      start_node(index);
      simulation_.run_for(8s);
      for (int round = 0; round < 4; ++round) put_all_keys("new", 1);
      simulation_.run_for(2s);
    }
  }

  void recover_without_last_two_nodes() {
    for (const size_t offset : {1, 2}) crash_node(nodes_.size() - offset);
    simulation_.run_for(5s);
    const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
        1, &Administration::recover_shards, list_node_names());
    EXPECT_TRUE(shards.ok() && !shards->empty());
    start_nodes_from(nodes_.size() - 2);
    simulation_.run_for(30s);
  }

  void start_node_on_fork() {
    create_cluster(GetParam().node_count);
    fork_id_ = nodes_[0].node->get_id();
    put_all_keys("old");
    const DiskImage fork = run_restore_test().front();
    if (GetParam().is_last_disk_replaced) nodes_.back().machine.disk.wipe_files();
    if (GetParam().is_original_replaced) nodes_[0].machine.disk.wipe_files();
    start_nodes_from(GetParam().is_original_lost_early ? 1 : 0);
    for (const size_t index : GetParam().twice_restored_indexes) restore_node_twice(index);
    if (GetParam().has_later_recovery) recover_without_last_two_nodes();
    put_all_keys("new", 1);
    simulation_.run_for(2s);

    GetParam().are_all_nodes_restarted ? crash_all_nodes() : crash_node(0);
    nodes_[0].machine.disk.restore_image(fork, GetParam().restore_level);
    set_first_node_isolated(GetParam().is_isolated_at_first);
    start_fork();
    if (GetParam().is_last_node_late) {
      start_node(1);
      simulation_.run_for(8s);
    }
    if (GetParam().are_all_nodes_restarted) start_nodes_from(GetParam().is_last_node_late ? 2 : 1);
    if (!GetParam().is_isolated_at_first) return;
    simulation_.run_for(10s);
    crash_node(0);
    start_fork();
    simulation_.run_for(10s);
    set_first_node_isolated(false);
    simulation_.run_for(5s);
  }

  NodeId fork_id_{};
  absl::Status exit_reason_;
};

TEST_P(ForkedStoreTest, IntactMajorityKeepsItsHistory) {
  start_node_on_fork();
  for (int round = 0; round < 20; ++round) {
    ASSERT_FALSE(GetParam().missing_copy_count > 1 && exit_reason_.ok() &&
                 nodes_[0].node->is_serving() && nodes_[0].node->get_id() == fork_id_);
    ASSERT_NO_FATAL_FAILURE(expect_all_keys("new", 1));
    simulation_.run_for(500ms);
  }

  if (resembles_real_recovery()) {
    ASSERT_THAT(exit_reason_.ToString(), HasSubstr("empty this data directory"));
    crash_node(0);
    nodes_[0].machine.disk.wipe_files();
    start_node(0);
  }
  ASSERT_TRUE(wait_until_healthy(30s, 1));
  expect_all_keys("new", 0);
  for (const NodeStatus& node : get_status().nodes) {
    EXPECT_EQ(node.superseded_history_count,
              node.record.client_address == get_address(0) && !resembles_real_recovery() ? 1 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, ForkedStoreTest,
    testing::ValuesIn(std::vector<ForkScenario>{
        {},
        {.restore_level = RestoreLevel::Block},
        {.test_level = RestoreLevel::Block},
        {.test_level = RestoreLevel::Block,
         .restore_level = RestoreLevel::Block,
         .test_round_count = 4},
        {.node_count = 5, .test_round_count = 4},
        {.is_original_lost_early = true},
        {.is_last_disk_replaced = true},
        {.test_level = RestoreLevel::Block, .is_last_disk_replaced = true},
        {.test_round_count = 0, .missing_copy_count = 1},
        {.test_round_count = 0, .missing_copy_count = 2},
        {.test_round_count = 0, .missing_copy_count = 2, .starts_empty_nodes = false},
        {.test_level = RestoreLevel::Block, .is_original_lost_early = true},
        {.test_round_count = 4, .are_all_nodes_restarted = true},
        {.test_round_count = 4, .is_original_lost_early = true, .are_all_nodes_restarted = true}}));

// The restore test has only the copy of node 0, and runs `shard recover`.
std::vector<ForkScenario> list_recovery_scenarios() {
  std::vector<ForkScenario> scenarios;
  for (const RestoreLevel test_level : {RestoreLevel::File, RestoreLevel::Block}) {
    for (const RestoreLevel restore_level : {RestoreLevel::File, RestoreLevel::Block}) {
      for (ForkScenario scenario : std::vector<ForkScenario>{{},
                                                             {.is_original_lost_early = true},
                                                             {.are_all_nodes_restarted = true},
                                                             {.is_original_replaced = true},
                                                             {.is_isolated_at_first = true}}) {
        // That is a recovery on the node's own store.
        if (scenario.is_original_lost_early && test_level == RestoreLevel::Block &&
            restore_level == RestoreLevel::Block) {
          continue;
        }
        scenario.test_level = test_level;
        scenario.restore_level = restore_level;
        scenario.test_round_count = 0;
        scenario.missing_copy_count = 2;
        for (const bool starts_empty_nodes : {false, true}) {
          scenario.starts_empty_nodes = starts_empty_nodes;
          scenarios.push_back(scenario);
        }
      }
    }
  }
  return scenarios;
}

INSTANTIATE_TEST_SUITE_P(Recoveries, ForkedStoreTest, testing::ValuesIn(list_recovery_scenarios()));
INSTANTIATE_TEST_SUITE_P(
    OtherReturns, ForkedStoreTest,
    testing::ValuesIn(std::vector<ForkScenario>{
        {.is_original_replaced = true},
        {.test_round_count = 0,
         .are_all_nodes_restarted = true,
         .missing_copy_count = 2,
         .starts_empty_nodes = false,
         .is_last_node_late = true},
        {.restore_level = RestoreLevel::Block, .is_original_replaced = true},
        {.restore_level = RestoreLevel::Block, .is_original_lost_early = true},
        {.test_level = RestoreLevel::Block,
         .restore_level = RestoreLevel::Block,
         .is_original_replaced = true},
        {.restore_level = RestoreLevel::Block,
         .is_original_lost_early = true,
         .are_all_nodes_restarted = true},
        {.restore_level = RestoreLevel::Block, .test_round_count = 0, .missing_copy_count = 1}}));

// Its peers cannot tell such a fork from an intact node beside two unmarked rollbacks.
class UnrecognizedForkTest : public ForkedStoreTest {};

TEST_P(UnrecognizedForkTest, EachShardKeepsTheHistoryOfItsMajority) {
  start_node_on_fork();
  simulation_.run_for(20s);
  ASSERT_TRUE(wait_until_healthy(30s, 1));
  for (const size_t index : {0, 1, 2}) expect_all_keys("new", index);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, UnrecognizedForkTest,
                         testing::Values(ForkScenario{.test_level = RestoreLevel::Block,
                                                      .restore_level = RestoreLevel::Block,
                                                      .test_round_count = 4,
                                                      .is_original_lost_early = true}));

// The cluster has been restored or recovered in part since the restore test.
class ForkBesideLaterRepairsTest : public ForkedStoreTest {};

TEST_P(ForkBesideLaterRepairsTest, ClusterKeepsItsWrites) {
  start_node_on_fork();
  simulation_.run_for(30s);
  expect_all_keys("new", 1);
}

std::vector<ForkScenario> list_later_repair_scenarios() {
  std::vector<ForkScenario> scenarios;
  for (const RestoreLevel restore_level : {RestoreLevel::File, RestoreLevel::Block}) {
    for (ForkScenario scenario : std::vector<ForkScenario>{{.is_original_replaced = true},
                                                           {.is_isolated_at_first = true}}) {
      scenario.restore_level = restore_level;
      scenario.test_round_count = 0;
      scenario.missing_copy_count = 2;
      scenario.starts_empty_nodes = false;
      scenarios.emplace_back(scenario).twice_restored_indexes = {1, 2};
      scenario.node_count = 5;
      scenarios.emplace_back(scenario).has_later_recovery = true;
    }
  }
  return scenarios;
}

INSTANTIATE_TEST_SUITE_P(Scenarios, ForkBesideLaterRepairsTest,
                         testing::ValuesIn(list_later_repair_scenarios()));

class RecoveredForkTest : public ForkedStoreTest {};

// An expected failure: the survivor of a real recovery has the same store and meets the same peers.
TEST_P(RecoveredForkTest, KnownIssueForkSupersedesTheIntactNodes) {
  start_node_on_fork();
  simulation_.run_for(20s);
  ASSERT_TRUE(wait_until_healthy(30s, 1));
  const bool has_kept_history = find_shard("m").epoch < kv::recovery_epoch_increment;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_kept_history), "has_kept_history");
  for (const NodeStatus& node : get_status().nodes) {
    EXPECT_EQ(node.superseded_history_count > 0, node.record.id != fork_id_);
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, RecoveredForkTest,
                         testing::ValuesIn(std::vector<ForkScenario>{
                             {.test_level = RestoreLevel::Block,
                              .restore_level = RestoreLevel::Block,
                              .test_round_count = 0,
                              .is_original_lost_early = true,
                              .missing_copy_count = 2,
                              .starts_empty_nodes = false},
                             {.restore_level = RestoreLevel::Block,
                              .test_round_count = 0,
                              .are_all_nodes_restarted = true,
                              .missing_copy_count = 2,
                              .starts_empty_nodes = false,
                              .is_last_node_late = true}}));

class RestartedForkTest : public ForkedStoreTest {};

TEST_P(RestartedForkTest, RefusedForkStaysRefused) {
  start_node_on_fork();
  ASSERT_TRUE(simulation_.run_until([&] { return !exit_reason_.ok(); }, 20s));
  for (int start_count = 0; start_count < 100; ++start_count) {
    crash_node(0);
    ASSERT_THAT(try_start_node(0).ToString(), HasSubstr("empty this data directory"));
  }
  crash_node(0);
  expect_all_keys("new", 1);
}

INSTANTIATE_TEST_SUITE_P(AttachedVolume, RestartedForkTest,
                         testing::Values(ForkScenario{.test_level = RestoreLevel::Block,
                                                      .restore_level = RestoreLevel::Block,
                                                      .test_round_count = 0,
                                                      .missing_copy_count = 2,
                                                      .starts_empty_nodes = false,
                                                      .recovered_write_count = 20}));

class ForkedMinorityTest : public ForkedStoreTest {};

TEST_P(ForkedMinorityTest, TwoCopiesFromOneRestoreTestGiveWay) {
  add_nodes(GetParam().node_count);
  simulation_.run_for(2s);
  ASSERT_EQ(administer<absl::Status>(0, &Administration::initialize_cluster, 5), absl::OkStatus());
  put_all_keys("old");
  const std::vector<DiskImage> forks = run_restore_test();
  start_nodes_from(0);
  put_all_keys("new");
  for (const size_t index : {0, 1}) {
    crash_node(index);
    nodes_[index].machine.disk.restore_image(forks[index], GetParam().restore_level);
  }
  for (const size_t index : {0, 1}) start_node(index);
  simulation_.run_for(20s);
  ASSERT_TRUE(wait_until_healthy(30s, 2));
  expect_all_keys("new");
}

INSTANTIATE_TEST_SUITE_P(Scenarios, ForkedMinorityTest,
                         testing::Values(ForkScenario{.node_count = 5,
                                                      .test_round_count = 0,
                                                      .missing_copy_count = 3,
                                                      .starts_empty_nodes = false}));

// Node 3 runs on a copy of the disk of node 2.
class MovedNodeTest : public ClusterFixture, public testing::WithParamInterface<RestoreLevel> {
 protected:
  void SetUp() override {
    create_cluster(3);
    simulation_.run_for(2s);
    add_nodes(1);
    for (const size_t index : {2, 3}) crash_node(index);
    nodes_[3].machine.disk.restore_image(nodes_[2].machine.disk.copy_image(), GetParam());
    start_node(3);
    simulation_.run_for(10s);
    put_all_keys("moved");
  }

  void expect_old_store_to_stay_stopped() {
    start_node(2);
    absl::Status reason;
    nodes_[2].runtime->set_stop_handler([&](const absl::Status& status) { reason = status; });
    simulation_.run_for(5s);
    crash_node(2);
    ASSERT_THAT(reason.ToString(), HasSubstr("Run the node on its other data directory"));
    crash_node(3);
    EXPECT_EQ(try_start_node(2), reason);
    crash_node(2);
  }

  void expect_replica_on_node(size_t index) {
    start_node(index);
    simulation_.run_for(10s);
    ASSERT_TRUE(wait_until_healthy(10s));
    crash_node(0);
    expect_all_keys("moved", index);
  }
};

TEST_P(MovedNodeTest, OldStoreStopsBesideTheMovedNode) {
  ASSERT_NO_FATAL_FAILURE(expect_old_store_to_stay_stopped());
  expect_replica_on_node(3);
}

TEST_P(MovedNodeTest, OldStoreStopsWhileTheMovedNodeIsDown) {
  crash_node(3);
  ASSERT_NO_FATAL_FAILURE(expect_old_store_to_stay_stopped());
  expect_replica_on_node(3);
}

TEST_P(MovedNodeTest, OperatorCanReturnToTheOldStore) {
  ASSERT_NO_FATAL_FAILURE(expect_old_store_to_stay_stopped());
  ASSERT_EQ(nodes_[2].machine.disk.write_file("/data/store/outdated", ""), absl::OkStatus());
  expect_replica_on_node(2);
}

INSTANTIATE_TEST_SUITE_P(Levels, MovedNodeTest,
                         testing::Values(RestoreLevel::File, RestoreLevel::Block));

}  // namespace
}  // namespace hivegraph::cluster
