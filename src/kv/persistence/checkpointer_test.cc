// Checkpoints, and the pause of applying while they or the rewrites lag.
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

class CheckpointerTest : public NodeStoreTest {
 protected:
  CheckpointerTest() {
    options_.memory_bytes = mebibyte;
    options_.slice_store.min_delta_budget_bytes = 8 * kibibyte;
  }

  uint64_t measure_slice_files(size_t index) {
    uint64_t size_bytes = 0;
    for (const auto& [path, inode] : machines_[index]->disk.copy_image()) {
      if (path.ends_with(".base") || path.ends_with(".deltas")) size_bytes += inode.content.size();
    }
    return size_bytes;
  }

  void delete_rows() {
    for (const auto& [key, value] : std::exchange(expected_rows_, {})) {
      ASSERT_EQ(write_value({KeyValueOperation::Delete, key}).value_or(false), true) << key;
    }
  }
};

TEST_F(CheckpointerTest, WritesBeyondTheMemoryAreRewrittenAndSurviveARestart) {
  options_.memory_bytes = 256 * kibibyte;
  start_cluster();
  put_rows(900);
  for (size_t index = 0; index < 3; ++index) {
    const StoreStatistics statistics = get_statistics(index);
    EXPECT_GT(statistics.engine_metrics.rewrite_count, 3U);
    EXPECT_LT(statistics.engine_usage.unsaved_bytes, options_.memory_bytes / 16);
  }
  restart_servers();
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(CheckpointerTest, RemovalsApplyWhileRewritesWaitForDiskSpace) {
  start_cluster();
  for (size_t index = 0; index < 3; ++index) machines_[index]->disk.set_free_bytes(mebibyte);
  put_rows(500);
  ASSERT_TRUE(get_statistics(0).is_overloaded);
  ASSERT_TRUE(get_statistics(0).is_waiting_for_space);
  delete_rows();
  expect_all_rows();
}

TEST_F(CheckpointerTest, IdleNodeFreesTheFilesOfRemovedRows) {
  start_cluster();
  put_rows(900);
  ASSERT_GT(measure_slice_files(1), 80 * kibibyte);
  delete_rows();
  simulation_.run_for(3 * options_.checkpoint_interval);
  EXPECT_LT(measure_slice_files(1), 32 * kibibyte);
}

TEST_F(CheckpointerTest, CheckpointIsRepeatedOnceAFullDiskHasSpace) {
  start_cluster();
  put_rows(20);
  simulation_.run_for(1s);
  machines_[1]->disk.set_full(true);
  const uint64_t checkpoint_count = get_statistics(1).checkpoint_count;
  simulation_.run_for(2 * options_.checkpoint_interval);
  EXPECT_EQ(get_statistics(1).checkpoint_count, checkpoint_count);
  machines_[1]->disk.set_full(false);
  simulation_.run_for(2s);
  EXPECT_GT(get_statistics(1).checkpoint_count, checkpoint_count);
  EXPECT_EQ(get_statistics(1).engine_usage.unsaved_bytes, 0U);
  restart_servers();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(CheckpointerTest, OnlyTheLeaderKeepsSlicesOpen) {
  start_cluster();
  put_rows(300);
  ASSERT_GT(get_statistics(0).engine_usage.open_slice_count, 0U);
  expect_admin_success({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  simulation_.run_for(1s);
  EXPECT_EQ(get_statistics(0).engine_usage.open_slice_count, 0U);
  EXPECT_EQ(get_statistics(0).cache_bytes, 0U);
  EXPECT_GT(get_statistics(1).cache_bytes, 0U);
  EXPECT_EQ(get_statistics(2).engine_usage.open_slice_count, 0U);
}

}  // namespace
}  // namespace hivegraph::kv
