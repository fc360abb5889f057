// Stores whose history differs from the cluster's: disks that were rolled back below the file
// system, and copies that have run elsewhere.
#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using simulation::DiskImage;
using simulation::RestoreLevel;

class DivergentHistoryTest : public ClusterFixture {
 protected:
  simulation::SimulatedDisk& get_disk(size_t index) { return nodes_[index].machine.disk; }

  // Leaves all nodes stopped, and node 0 alone with the acknowledged value "acknowledged".
  void roll_back_one_of_two_holders(Duration crash_delay) {
    create_cluster(3);
    put_all_keys("old");
    simulation_.run_for(2s);
    crash_node(2);
    simulation_.run_for(5s);
    const DiskImage image = get_disk(1).copy_image();
    ASSERT_EQ(put_value(0, "key", "acknowledged"), absl::OkStatus());
    simulation_.run_for(crash_delay);
    for (const size_t index : {0, 1}) crash_node(index);
    get_disk(1).restore_image(image, RestoreLevel::Block);
  }

  bool has_superseded_value(size_t index, std::string_view value) {
    return std::ranges::any_of(get_disk(index).copy_image(), [&](const auto& file) {
      return file.first.starts_with("/data/superseded/") &&
             file.second.content.find(value) != std::string::npos;
    });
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
  EXPECT_GT(get_status().nodes[0].superseded_history_count, 0);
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

TEST_F(DivergentHistoryTest, OnlyReplicaIsNotDiscardedAsAFork) {
  add_nodes(3);
  simulation_.run_for(2s);
  ASSERT_EQ(administer<absl::Status>(0, &Administration::initialize_cluster, 1), absl::OkStatus());
  put_all_keys("old");
  std::array<DiskImage, 3> images;
  for (const size_t index : {0, 1, 2}) {
    images[index] = get_disk(index).copy_image();
    restart_with_image(index, images[index], RestoreLevel::Block);
  }
  for (const size_t index : {0, 1}) restart_with_image(index, images[index], RestoreLevel::File);
  crash_node(2);
  get_disk(2).restore_image(images[2], RestoreLevel::File);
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
