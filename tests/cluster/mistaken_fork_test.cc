// Restores after which the nodes misjudge which of their stores is a fork.
#include <gtest/gtest-spi.h>

#include "cluster/recovery_fixture.h"

namespace hivegraph::cluster {
namespace {

using simulation::DiskImage;
using simulation::RestoreLevel;

class MistakenForkTest : public RecoveryTest {
 protected:
  void crash_all_nodes() {
    for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
  }

  void start_all_nodes() {
    for (size_t index = 0; index < nodes_.size(); ++index) start_node(index);
  }

  // Gives a node its volume from a restore test, and returns how many other nodes then stop.
  size_t count_stops_after_fork(size_t fork_index) {
    create_loaded_cluster();
    add_nodes(1);  // Without balancing, it gets no replica.
    simulation_.run_for(5s);
    crash_all_nodes();
    std::vector<DiskImage> images(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      images[index] = get_disk(index).copy_image();
    }
    const auto run_cluster = [this](const std::string& value) {
      start_all_nodes();
      simulation_.run_for(8s);
      put_all_keys(value);
      simulation_.run_for(2s);
    };
    run_cluster("from the restore test");
    crash_all_nodes();
    const DiskImage fork = get_disk(fork_index).copy_image();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      get_disk(index).restore_image(images[index], RestoreLevel::Block);
    }
    run_cluster("new");

    size_t stop_count = 0;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].runtime->set_stop_handler([this, index, &stop_count](const absl::Status&) {
        ++stop_count;
        crash_node(index);
        start_node(index);
      });
    }
    crash_node(fork_index);
    get_disk(fork_index).restore_image(fork, RestoreLevel::Block);
    start_node(fork_index);
    simulation_.run_for(20s);
    expect_all_keys("new", 1);
    crash_all_nodes();  // The stop handlers refer to `stop_count`.
    return stop_count;
  }

  // Restores node 2 from an old copy, and replaces all disks with current copies `delay` after it
  // has begun to serve.
  void copy_disks_after_restore(Duration delay) {
    create_loaded_cluster();
    ASSERT_EQ(put_value(0, "key", "value"), absl::OkStatus());
    const DiskImage image = get_disk(2).copy_image();
    put_all_keys("new");
    simulation_.run_for(2s);
    crash_node(2);
    get_disk(2).restore_image(image, RestoreLevel::File);
    start_node(2);
    wait_until_serving(2);
    simulation_.run_for(delay);
    crash_all_nodes();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      get_disk(index).restore_image(get_disk(index).copy_image(), RestoreLevel::File);
    }
    start_all_nodes();
    simulation_.run_for(1min);
  }
};

TEST_F(MistakenForkTest, ForkWithReplicasStopsNoOtherNode) {
  EXPECT_EQ(count_stops_after_fork(0), 0);
}

// The log position of such a node is 0 in every run, so only the incarnation reveals the fork.
TEST_F(MistakenForkTest, ForkWithoutReplicasStopsNoOtherNode) {
  EXPECT_EQ(count_stops_after_fork(3), 0);
}

TEST_F(MistakenForkTest, CopiesFromLongAfterARestoreServe) {
  copy_disks_after_restore(5s);
  expect_all_keys("new");
}

// Expected failure: see journal/copies-after-a-restore.md.
TEST_F(MistakenForkTest, KnownIssueCopiesFromJustAfterARestoreDoNotServe) {
  copy_disks_after_restore(100ms);
  const bool is_available = get_value(0, "key").ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_available), "is_available");
  EXPECT_GT(recover_shards(0), 0);
  expect_all_keys("new");
}

}  // namespace
}  // namespace hivegraph::cluster
