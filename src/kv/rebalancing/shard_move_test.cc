// Moves of replicas, and their snapshots.
#include <gtest/gtest-spi.h>

#include "kv/disk_reserve.h"
#include "kv/testing/node_store_fixture.h"
#include "raft/timing.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, NewReplicaAppliesWithoutLoads) {
  start_cluster();
  put_rows(100);
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  put_rows(100);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_EQ(get_statistics(3).cache_hit_count, 0U);
  EXPECT_EQ(get_statistics(3).engine_metrics.opened_slice_count, 0U);
}

TEST_F(NodeStoreTest, MovesShardAwayFromLeaderAndDestroysOldReplicas) {
  start_cluster();
  put_rows(50);
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(2), get_node_id(3), get_node_id(4)}});
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  simulation_.run_for(5s);
  EXPECT_EQ(get_statistics(0).replica_count + get_statistics(1).replica_count, 0U);
}

TEST_F(NodeStoreTest, SendsSnapshotWithoutCheckpoint) {
  disable_log_catch_up();
  start_cluster();
  put_rows(10);
  simulation_.run_for(2 * options_.checkpoint_interval);
  nodes_[2].reset();
  put_rows(200);
  const uint64_t sender_checkpoint_count = get_statistics(0).checkpoint_count;
  start_node(2);
  simulation_.run_for(2s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 1U);
  EXPECT_EQ(get_statistics(0).checkpoint_count, sender_checkpoint_count);
  EXPECT_EQ(get_statistics(2).checkpoint_count, 2U);  // After the replay and the snapshot.
  restart_servers();
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

// Node 1 follows, has no cached page, and reads slowly.
class ColdFollowerTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    options_.slice_store.min_delta_budget_bytes = kibibyte;
    start_cluster();
    put_rows(500);
    simulation_.run_for(5s);
    nodes_[1]->runtime.set_executor_delay("slice-io", 1s);
    ASSERT_EQ(get_statistics(1).engine_metrics.prefetched_page_count, 0U);
  }

  void expect_prefetch_before_election() {
    ASSERT_TRUE(simulation_.run_until([&] { return get_statistics(1).leader_count == 1; }));
    EXPECT_GT(get_statistics(1).engine_metrics.prefetched_page_count, 10U);
    expect_all_rows();
    EXPECT_EQ(get_statistics(1).engine_metrics.miss_count, 0U);
  }
};

TEST_F(ColdFollowerTest, PrefetchesBeforeLeaderTransfer) {
  start_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  expect_prefetch_before_election();
}

TEST_F(ColdFollowerTest, ShardIsNotBusyWhileTransferAwaitsPrefetch) {
  start_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  simulation_.run_for(300ms);
  ASSERT_EQ(get_statistics(0).leader_count, 1U);
  EXPECT_FALSE(nodes_[0]->get_store().list_replicas().front().is_changing);
  expect_prefetch_before_election();
}

TEST_F(ColdFollowerTest, PrefetchesBeforeItsLeaderMovesAway) {
  start_admin({.operation = AdminOperation::ChangeReplicas,
               .nodes = {get_node_id(1), get_node_id(2), get_node_id(3)}});
  expect_prefetch_before_election();
}

TEST_F(NodeStoreTest, FollowerThatCannotApplyRefusesALeaderTransfer) {
  start_cluster();
  put_rows(10);
  nodes_[1].reset();
  options_.memory_bytes = 512 * kibibyte;
  start_node(1);
  simulation_.run_for(1s);
  for (const char* name : {"slice-save", "slice-io"})
    nodes_[1]->runtime.set_executor_delay(name, 1h);
  expected_rows_["large"] = std::string(48 * kibibyte, 'v');
  ASSERT_TRUE(write_value({.key = "large", .value = expected_rows_["large"]}).ok());
  simulation_.run_for(1s);
  EXPECT_EQ(run_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}}),
            absl::FailedPreconditionError("node 2 did not take over"));
  put_rows(10);
  expect_all_rows();
}

// Node 3 receives about 8 rows a second.
class SlowSnapshotTest : public NodeStoreTest {
 protected:
  void start_move(size_t row_count, size_t raft_log_size_bytes = 16 * kibibyte) {
    options_.raft_log_size_bytes = raft_log_size_bytes;
    options_.snapshot_chunk_size_bytes = 256;
    options_.snapshot_bytes_per_second = 2 * kibibyte;
    start_cluster();
    put_rows(row_count);
    start_admin({.operation = AdminOperation::ChangeReplicas,
                 .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  }

  void write_periodically(size_t rows_per_second, Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      put_rows(rows_per_second);
      simulation_.run_for(1s);
    }
  }

  void expect_move_within(Duration duration) {
    simulation_.run_for(duration);
    EXPECT_EQ(get_statistics(3).installed_snapshot_count, 1U);
    EXPECT_EQ(get_statistics(2).replica_count, 0U);
    expect_admin_success({.operation = AdminOperation::CompareReplicas});
  }
};

TEST_F(SlowSnapshotTest, ResumesAfterLostConnection) {
  start_move(/*row_count=*/200);
  simulation_.run_for(18s);
  ASSERT_EQ(get_statistics(3).installed_snapshot_count, 0U);
  simulation_.get_network().set_link_blocked(get_host(0), get_host(3), true);
  simulation_.run_for(12s);
  simulation_.get_network().heal_partitions();
  expect_move_within(18s);
}

TEST_F(SlowSnapshotTest, CompletesMoveThatTakesMinutes) {
  start_move(/*row_count=*/1500);
  simulation_.run_for(150s);
  ASSERT_EQ(get_statistics(3).installed_snapshot_count, 0U);
  put_rows(100);
  expect_move_within(150s);
}

TEST_F(SlowSnapshotTest, NeedsOneSnapshotWhenLeaderDiskIsNearlyFull) {
  start_move(/*row_count=*/100);
  machines_[0]->disk.set_free_bytes(512 * mebibyte);
  write_periodically(/*rows_per_second=*/100, /*duration=*/8s);
  expect_move_within(200s);
}

TEST_F(SlowSnapshotTest, CatchesUpFromMemoryWhenLeaderDiskIsFull) {
  start_move(/*row_count=*/100, /*raft_log_size_bytes=*/mebibyte);
  machines_[0]->disk.set_free_bytes(mebibyte);
  // The snapshot begins within this time. After the first overwrites it would send each row twice.
  simulation_.run_for(300ms);
  write_periodically(/*rows_per_second=*/100, /*duration=*/40s);
  expect_move_within(1s);
}

TEST_F(SlowSnapshotTest, OtherOperationIsAbortedDuringMove) {
  start_move(/*row_count=*/100);
  EXPECT_EQ(run_admin({.operation = AdminOperation::CompareReplicas}).code(),
            absl::StatusCode::kAborted);
}

// Node 2 lags, and the rate limit of its transfer is about a third of the rate of the writes.
class SlowCatchUpTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    options_.raft_log_size_bytes = 256 * kibibyte;
    options_.snapshot_chunk_size_bytes = 16 * kibibyte;
    options_.snapshot_bytes_per_second = 256 * kibibyte;
    start_cluster();
    put_rows(10);
    nodes_[2].reset();
    write_continuously(5s);
    start_node(2);
    ASSERT_LT(write_continuously(5s), 50ms);
    ASSERT_TRUE(has_lagging_node());
  }

  // Returns the greatest latency.
  Duration write_continuously(Duration duration, size_t value_size_bytes = 8 * kibibyte) {
    const Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    const MonotonicTime end_time = reactor.get_time() + duration;
    Duration max_latency = 0s;
    while (reactor.get_time() < end_time) {
      const MonotonicTime start_time = reactor.get_time();
      std::string& value = expected_rows_["large"];
      value.assign(value_size_bytes, static_cast<char>(++write_count_));
      EXPECT_EQ(write_value({.key = "large", .value = value}).status(), absl::OkStatus());
      max_latency = std::max(max_latency, reactor.get_time() - start_time);
      simulation_.run_for(20ms);
    }
    return max_latency;
  }

  // Returns whether the leader's disk reaches its reserve within 200 s, from 64 MiB above it.
  bool write_until_disk_reserve() {
    // Below this, the node answers FULL.
    const uint64_t reserve_bytes =
        compute_disk_reserve_bytes(options_, 0, simulation::SimulatedDisk::capacity_bytes);
    const uint64_t initial_free_bytes = reserve_bytes + (64 * mebibyte);
    uint64_t free_bytes = initial_free_bytes;
    for (int second = 0; second < 200 && free_bytes >= reserve_bytes; ++second) {
      // The simulated disk does not derive its free space from its files.
      machines_[0]->disk.set_free_bytes(free_bytes);
      write_continuously(1s, /*value_size_bytes=*/24 * kibibyte);
      free_bytes = initial_free_bytes - get_statistics(0).retained_log_size_bytes;
    }
    return free_bytes < reserve_bytes;
  }

  // Node 2 then receives fewer chunks than the writes fill, however they are paced.
  void slow_down_receiver() {
    simulation_.get_network().set_link_delay(get_host(0), get_host(2), {450ms, 450ms});
  }

  bool has_lagging_node() {
    return !nodes_[0]->get_store().list_replicas().at(0).lagging_nodes.empty();
  }
};

TEST_F(SlowCatchUpTest, TransferOvertakesWritesThatExceedItsRateLimit) {
  machines_[0]->disk.set_free_bytes(512 * mebibyte);
  write_continuously(2s);
  machines_[0]->disk.set_free_bytes(simulation::SimulatedDisk::capacity_bytes);
  EXPECT_TRUE(has_lagging_node());  // The limit still applies to the entries of the absence.
  EXPECT_LT(write_continuously(90s), 550ms);
  EXPECT_FALSE(has_lagging_node());
  EXPECT_LT(write_continuously(2s), 50ms);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_all_rows();
}

TEST_F(SlowCatchUpTest, TransferOvertakesWritesAtTenTimesItsRateLimit) {
  write_continuously(30s, /*value_size_bytes=*/24 * kibibyte);
  EXPECT_FALSE(has_lagging_node());
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
}

TEST_F(SlowCatchUpTest, TransferKeepsTheLeaderOutOfItsDiskReserve) {
  EXPECT_FALSE(write_until_disk_reserve());
}

// Expected failure: see journal/catch-up-beside-full-disks.md.
TEST_F(SlowCatchUpTest, KnownIssueSlowReceiverTakesTheLeaderIntoItsDiskReserve) {
  slow_down_receiver();
  const bool has_reached_reserve = write_until_disk_reserve();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_reached_reserve), "has_reached_reserve");
}

TEST_F(SlowCatchUpTest, ReleasesTransferredEntriesWhenLeaderDiskIsNearlyFull) {
  nodes_[2].reset();
  // The spool frees whole segments of 32 MiB, whose transfer takes 256 s.
  for (int second = 0; get_statistics(0).retained_log_size_bytes < 56 * mebibyte; ++second) {
    ASSERT_LT(second, 200);
    write_continuously(1s, /*value_size_bytes=*/24 * kibibyte);
  }
  start_node(2);
  simulation_.run_for(5s);
  const uint64_t initial_size_bytes = get_statistics(0).retained_log_size_bytes;
  machines_[0]->disk.set_free_bytes(512 * mebibyte);
  simulation_.run_for(256s);
  ASSERT_TRUE(has_lagging_node());
  EXPECT_LT(get_statistics(0).retained_log_size_bytes, initial_size_bytes);
  simulation_.run_for(400s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(SlowCatchUpTest, RunningOrStalledTransferDelaysNoWrite) {
  machines_[0]->disk.set_free_bytes(512 * mebibyte);
  EXPECT_LT(write_continuously(5s), 50ms);
  simulation_.get_network().set_link_blocked(get_host(0), get_host(2), true);
  write_continuously(4s);
  EXPECT_LT(write_continuously(5s), 50ms);
}

TEST_F(NodeStoreTest, PromotesLearnerOnlyAfterItsQuarantine) {
  start_cluster();
  put_rows(10);
  nodes_[3].reset();
  start_node(3, /*is_copy=*/true);
  // The learner receives the leader's entries, but not the reports of the other voters.
  for (const size_t index : {1, 2}) {
    simulation_.get_network().set_link_blocked(get_host(index), get_host(3), true);
  }
  const auto get_new_replica_role = [&] {
    const ShardStatus status = nodes_[0]->get_store().list_replicas().front();
    const raft::Member* member = status.route.descriptor.configuration.find_member(get_node_id(3));
    return member ? std::optional(member->role) : std::nullopt;
  };
  start_admin({.operation = AdminOperation::ChangeReplicas,
               .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  simulation_.run_for(3s);
  EXPECT_EQ(get_statistics(3).installed_snapshot_count, 1U);
  EXPECT_EQ(get_new_replica_role(), raft::MemberRole::Learner);

  simulation_.get_network().heal_partitions();
  simulation_.run_for(10s);
  EXPECT_EQ(get_new_replica_role(), raft::MemberRole::Voter);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
