// Catch-up from the log that is retained on disk.
#include "kv/testing/node_store_fixture.h"
#include "storage/log/segment_directory.h"

namespace hivegraph::kv {
namespace {

// Node 2 misses a split, and many more entries than fit in memory.
class AbsentReplicaTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    options_.raft_log_size_bytes = 16 * kibibyte;
    options_.log_retention = 20s;
    start_cluster();
    put_rows(10);
    nodes_[2].reset();
    put_rows(100);
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
    put_rows(500);
    simulation_.run_for(2s);
    ASSERT_GT(get_statistics(0).retained_log_size_bytes, 0U);
    ASSERT_LE(get_statistics(0).raft_log_size_bytes, options_.raft_log_size_bytes);
  }

  std::vector<std::string> list_spool_files(size_t index) {
    std::vector<std::string> names = *machines_[index]->disk.list_directory("/log");
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".spool"); });
    return names;
  }

  void expect_catch_up(uint64_t expected_snapshot_count) {
    start_node(2);
    put_rows(50);
    simulation_.run_for(5s);
    EXPECT_EQ(get_statistics(2).installed_snapshot_count, expected_snapshot_count);
    for (const char* key : {"k", "km"}) {
      expect_admin_success({.operation = AdminOperation::CompareReplicas}, key);
    }
    expect_all_rows();
  }
};

TEST_F(AbsentReplicaTest, CatchesUpFromDisk) { expect_catch_up(/*expected_snapshot_count=*/0); }

TEST_F(AbsentReplicaTest, CatchesUpFromFormerFollower) {
  for (const char* key : {"k", "km"}) {
    expect_admin_success({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}},
                         key);
  }
  expect_catch_up(/*expected_snapshot_count=*/0);
}

TEST_F(AbsentReplicaTest, IdleReplicasReleaseDiskSpaceAfterCatchUp) {
  start_node(2);
  simulation_.run_for(5s);
  for (const size_t index : {0, 1, 2}) EXPECT_TRUE(list_spool_files(index).empty()) << index;
}

TEST_F(AbsentReplicaTest, ReleasesTheMemoryOfEntriesAfterLogRetention) {
  simulation_.run_for(options_.log_retention);
  put_rows(100);
  simulation_.run_for(2s);
  for (const size_t index : {0, 1}) {
    EXPECT_LT(get_statistics(index).raft_log_size_bytes, kibibyte) << index;
  }
  expect_catch_up(/*expected_snapshot_count=*/2);
}

TEST_F(AbsentReplicaTest, ReceivesSnapshotsAfterLogRetention) {
  simulation_.run_for(options_.log_retention);
  EXPECT_TRUE(list_spool_files(0).empty());
  expect_catch_up(/*expected_snapshot_count=*/2);
}

TEST_F(AbsentReplicaTest, ReleasesRetainedLogWhenDiskIsNearlyFull) {
  for (const size_t index : {0, 1}) machines_[index]->disk.set_free_bytes(mebibyte);
  simulation_.run_for(2s);
  for (const size_t index : {0, 1}) EXPECT_TRUE(list_spool_files(index).empty());
}

TEST_F(AbsentReplicaTest, ReceivesSnapshotsIfRetainedLogIsDamaged) {
  for (const size_t index : {0, 1}) {
    for (const std::string& name : list_spool_files(index)) {
      const auto file = *machines_[index]->disk.open_file("/log/" + name);
      ASSERT_EQ(storage::clear_file_range(*file, 0, *file->get_size()), absl::OkStatus());
    }
  }
  expect_catch_up(/*expected_snapshot_count=*/2);
}

TEST_F(AbsentReplicaTest, RestartRemovesRetainedLog) {
  simulation_.run_for(1s);
  ASSERT_EQ(machines_[1]->disk.write_file("/log/7.9.spool", "x"), absl::OkStatus());
  nodes_[1].reset();
  options_.log_retention = 0s;
  start_node(1);
  simulation_.run_for(1s);
  EXPECT_TRUE(list_spool_files(1).empty());
}

TEST_F(NodeStoreTest, RetainsNoLogOnDiskWhileEveryReplicaIsCurrent) {
  options_.raft_log_size_bytes = 16 * kibibyte;
  start_cluster();
  for (int round = 0; round < 10; ++round) {
    put_rows(100);
    simulation_.run_for(300ms);
    for (const size_t index : {0, 1}) EXPECT_EQ(get_statistics(index).retained_log_size_bytes, 0U);
  }
}

}  // namespace
}  // namespace hivegraph::kv
