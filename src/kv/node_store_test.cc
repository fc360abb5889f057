#include "kv/node_store.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "kv/key_value_service.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/records.h"
#include "raft/timing.h"
#include "rpc/transport.h"
#include "simulated_runtime/memory_engine.h"
#include "simulated_runtime/simulation.h"
#include "storage/log/segment_directory.h"

namespace hivegraph::kv {
namespace {

constexpr size_t node_count = 5;

NodeId get_node_id(size_t index) { return NodeId{index + 1}; }
std::string get_host(size_t index) { return fmt::format("host{}", index); }

struct TestNode {
  TestNode(simulation::Machine& machine, size_t index, const StoreOptions& options, bool is_copy)
      : runtime(machine, /*reactor_count=*/2),
        engine(*simulation::open_memory_engine(machine.disk, "/engine")),
        node_store(
            *open_node_store(runtime, *engine, {"/log", 64 * kibibyte}, "/changes", options)),
        transport(*rpc::create_transport(runtime, {.node = get_node_id(index),
                                                   .cluster_id = 1,
                                                   .listen_address = get_host(index) + ":1"})) {
    for (size_t peer = 0; peer < node_count; ++peer) {
      transport->set_peer_address(get_node_id(peer), get_host(peer) + ":1");
    }
    transport->get_endpoint(0).observe_cluster_time(node_store->get_recovered_time());
    EXPECT_TRUE(node_store->create_stores(transport->get_endpoints(), is_copy).ok());
    node_store->get_store(0).start([] {});
    node_store->get_store(1).start([] {});
    service.emplace(runtime.get_reactor(0), transport->get_endpoint(0), get_store().get_router());
  }
  ~TestNode() { runtime.crash(); }

  Store& get_store() const { return node_store->get_store(0); }

  simulation::SimulatedRuntime runtime;
  std::unique_ptr<storage::Engine> engine;
  std::unique_ptr<NodeStore> node_store;
  std::unique_ptr<rpc::Transport> transport;
  std::optional<KeyValueService> service;
};

// One shard on nodes 0 to 2, led by node 0. Requests come from node 4, which is never stopped.
class NodeStoreTest : public testing::Test {
 protected:
  void start_cluster() {
    options_.key_spaces.try_emplace(user_key_prefix, create_key_value_state_machine);
    ShardDescriptor descriptor{ShardId{1}, get_key_space_range(user_key_prefix), 1};
    descriptor.configuration = {.version = 1, .last_replica_id = ReplicaId{3}};
    for (uint32_t index = 0; index < 3; ++index) {
      descriptor.configuration.members.push_back({{ReplicaId{index + 1}, get_node_id(index)}});
    }
    for (size_t index = 0; index < node_count; ++index) {
      machines_[index] = &simulation_.add_machine(get_host(index));
      start_node(index);
      nodes_[index]->get_store().create_initial_replicas({descriptor}, [] {});
    }
  }

  void disable_log_catch_up() {
    options_.raft_log_size_bytes = 4 * kibibyte;
    options_.log_retention = 0s;
  }

  void start_node(size_t index, bool is_copy = false) {
    nodes_[index] = std::make_unique<TestNode>(*machines_[index], index, options_, is_copy);
  }
  void restart_servers() {
    for (size_t index = 0; index + 1 < node_count; ++index) nodes_[index].reset();
    for (size_t index = 0; index + 1 < node_count; ++index) start_node(index);
  }

  template <typename Result>
  absl::StatusOr<Result> wait_for_result(const auto& start, size_t client_index = node_count - 1) {
    std::optional<absl::StatusOr<Result>> result;
    TestNode& client = *nodes_[client_index];
    client.runtime.get_reactor(0).post([&] {
      start(client, client.runtime.get_reactor(0).get_time() + 5s,
            [&](absl::StatusOr<Result> value) { result = std::move(value); });
    });
    EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }));
    return result.value_or(absl::InternalError("no result"));
  }

  absl::StatusOr<bool> write_value(const KeyValueWrite& write) {
    return wait_for_result<bool>([&](TestNode& client, MonotonicTime deadline, auto on_done) {
      client.service->write_value(write, deadline, on_done);
    });
  }

  void put_rows(size_t row_count) {
    for (size_t index = 0; index < row_count; ++index) {
      const std::string key = fmt::format("{:c}{}", 'a' + static_cast<int>(index % 26), index);
      expected_rows_[key] = fmt::format("{:100}", ++write_count_);
      ASSERT_EQ(write_value({.key = key, .value = expected_rows_[key]}).status(), absl::OkStatus());
    }
  }

  void expect_all_rows() {
    const auto rows = wait_for_result<KeyValueService::Rows>(
        [&](TestNode& client, MonotonicTime deadline, auto on_done) {
          client.service->scan_range("", "", max_scan_row_count, deadline, on_done);
        });
    ASSERT_EQ(rows.status(), absl::OkStatus());
    EXPECT_EQ(*rows, KeyValueService::Rows(expected_rows_.begin(), expected_rows_.end()));
  }

  absl::Status run_admin(const AdminRequest& request, std::string_view key = "k") {
    simulation_.run_for(100ms);
    return wait_for_result<ShardStatus>([&](TestNode& client, MonotonicTime deadline,
                                            auto on_done) {
             send_admin_request(client.get_store().get_router(), key, request, deadline, on_done);
           })
        .status();
  }
  void start_admin(const AdminRequest& request) {
    Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    reactor.post([this, &reactor, request] {
      send_admin_request(nodes_[0]->get_store().get_router(), "k", request, reactor.get_time() + 5s,
                         [](const auto&) {});
    });
  }
  void expect_admin_success(const AdminRequest& request, std::string_view key = "k") {
    EXPECT_EQ(run_admin(request, key), absl::OkStatus());
  }

  // Node 2 misses a split and the rows after it, and must then form a majority with node 1.
  void expect_majority_after_missed_split(size_t missed_row_count) {
    nodes_[2].reset();
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
    put_rows(missed_row_count);
    simulation_.run_for(1s);
    nodes_[0].reset();
    start_node(2);
    simulation_.run_for(10s);
    expect_all_rows();
  }

  StoreStatistics get_statistics(size_t index) {
    return nodes_[index]->get_store().get_statistics();
  }

  simulation::Simulation simulation_{/*seed=*/1};
  StoreOptions options_;
  std::array<simulation::Machine*, node_count> machines_{};
  std::array<std::unique_ptr<TestNode>, node_count> nodes_;
  std::map<std::string, std::string> expected_rows_;
  size_t write_count_ = 0;
};

TEST_F(NodeStoreTest, RestartsAndSendsSnapshotAfterPartialCheckpoints) {
  options_.checkpoint_log_size_bytes = 16 * kibibyte;
  start_cluster();
  const auto has_change_file = [&] { return machines_[0]->disk.read_file("/changes/0").ok(); };
  put_rows(500);
  ASSERT_TRUE(has_change_file());
  restart_servers();
  expect_all_rows();
  put_rows(300);
  ASSERT_TRUE(has_change_file());
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(2), get_node_id(3), get_node_id(4)}});
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_all_rows();
}

// A command is a key, and appends the size of the key's value to that value.
class AppendingStateMachine final : public StateMachine {
 public:
  static inline size_t serving_start_count = 0;

  explicit AppendingStateMachine(Shard& shard) : shard_(shard) {}

  void start_serving() override { ++serving_start_count; }

  Progress apply_command(std::string_view key, const Responder* responder) override {
    ShardData& data = shard_.get_data();
    const std::optional<size_t> size_bytes = data.read_keys([&] {
      const auto value = data.find(key);
      return value ? std::optional(value->size()) : std::nullopt;
    });
    if (!size_bytes) return Progress::Blocked;
    const std::string suffix = fmt::format("{:100}", *size_bytes);
    data.write_keys([&] { return !data.splice(key, *size_bytes, 0, suffix).empty(); });
    if (responder != nullptr) shard_.send_reply(*responder, "");
    return Progress::Done;
  }
  bool supports_effects() const override { return true; }
  void receive_write(const Request& request) override {
    shard_.propose_command(request.key, &request.responder);
  }

  void prefetch_commands(std::span<const std::string_view> /*commands*/) override {}
  absl::Cord save_state() override { return {}; }
  void load_state(std::string_view /*state*/) override {}
  Progress split(std::string_view /*key*/, StateMachine& /*right*/) override {
    return Progress::Done;
  }
  Progress merge(StateMachine& /*right*/) override { return Progress::Done; }
  Progress execute_read(const Request& /*request*/) override { return Progress::Done; }

 private:
  Shard& shard_;
};

class FullCacheTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    options_.cache_size_bytes = 32 * kibibyte;
    options_.key_spaces[user_key_prefix] = [](Shard& shard) {
      return std::make_unique<AppendingStateMachine>(shard);
    };
    start_cluster();
  }

  void append_to_keys(size_t key_count) {
    for (size_t index = 0; index < key_count; ++index) {
      const auto send_write = [&](TestNode& client, MonotonicTime deadline, auto on_done) {
        client.get_store().get_router().send_request(
            fmt::format("k{}", index), "", {RequestKind::Write, Priority::Interactive, deadline},
            [on_done](const auto& reply) { on_done(reply.ok()); });
      };
      ASSERT_TRUE(wait_for_result<bool>(send_write).value());
    }
  }
};

TEST_F(FullCacheTest, RestartReplaysLoggedEffectsWithoutLoads) {
  append_to_keys(400);
  simulation_.run_for(2 * options_.checkpoint_interval);
  const uint64_t checkpoint_count = get_statistics(2).checkpoint_count;
  append_to_keys(40);
  simulation_.run_for(100ms);
  ASSERT_EQ(get_statistics(2).checkpoint_count, checkpoint_count);
  nodes_[2].reset();
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_LT(get_statistics(2).cache.load_count, 10U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(FullCacheTest, ReturningFollowerAppliesRetainedEntriesWithoutLoads) {
  append_to_keys(400);
  simulation_.run_for(2 * options_.checkpoint_interval);
  nodes_[2].reset();
  append_to_keys(1);
  simulation_.run_for(3s);
  append_to_keys(500);
  simulation_.run_for(3s);
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
  EXPECT_LT(get_statistics(2).cache.load_count, 20U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(FullCacheTest, FollowersApplyWritesWithoutLoads) {
  append_to_keys(400);
  const uint64_t leader_load_count = get_statistics(0).cache.load_count;
  const uint64_t follower_load_count = get_statistics(1).cache.load_count;
  append_to_keys(500);
  EXPECT_GT(get_statistics(0).cache.load_count, leader_load_count + 200);
  EXPECT_LT(get_statistics(1).cache.load_count, follower_load_count + 20);
  nodes_[0].reset();
  append_to_keys(500);
  start_node(0);
  simulation_.run_for(5s);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(NodeStoreTest, RefusesInteractiveWritesOnlyForInteractiveBacklog) {
  options_.raft_log_size_bytes = 4 * mebibyte;  // The queue limit is 256 KiB.
  start_cluster();
  put_rows(1);
  const std::string value(32 * kibibyte, 'v');
  uint64_t nonce = 0;
  const auto write_behind_backlog = [&](Priority priority) {
    return wait_for_result<bool>([&](TestNode& client, MonotonicTime deadline, auto on_done) {
      const ClusterTime expiry = client.transport->get_endpoint(0).get_cluster_time() + 5s;
      for (int count = 0; count < 12; ++count) {
        client.get_store().get_router().send_request(
            "ka", encode(KeyValueCommand{expiry, ++nonce, {.key = "ka", .value = value}}),
            {RequestKind::Write, priority, deadline}, [](const auto&) {});
      }
      client.service->write_value({.key = "b", .value = "1"}, deadline, on_done);
    });
  };
  EXPECT_EQ(write_behind_backlog(Priority::Critical).status(), absl::OkStatus());
  EXPECT_TRUE(absl::IsResourceExhausted(write_behind_backlog(Priority::Interactive).status()));
}

TEST_F(NodeStoreTest, EvaluatesWriteConditions) {
  using enum KeyValueOperation;
  start_cluster();
  EXPECT_FALSE(write_value({Delete, "key"}).value());
  EXPECT_FALSE(write_value({CompareAndSwap, "key", "new", ""}).value());
  EXPECT_TRUE(write_value({PutIfAbsent, "key", ""}).value());
  EXPECT_FALSE(write_value({PutIfAbsent, "key", "other"}).value());
  EXPECT_TRUE(write_value({CompareAndSwap, "key", "new", ""}).value());
  EXPECT_TRUE(write_value({Delete, "key"}).value());
  expect_all_rows();
}

TEST_F(NodeStoreTest, RecoversSplitsAndMergesFromLogAfterPowerLoss) {
  start_cluster();
  put_rows(30);
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "kt"}, "km");
  put_rows(40);
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(20);
  restart_servers();
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_EQ(get_statistics(1).replica_count, 2U);
}

TEST_F(NodeStoreTest, RestartedFollowerAppliesWithoutLoads) {
  start_cluster();
  put_rows(100);
  simulation_.run_for(2 * options_.checkpoint_interval);
  put_rows(50);
  nodes_[2].reset();
  put_rows(100);
  start_node(2);
  simulation_.run_for(2s);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_GE(get_statistics(2).cache.hit_count, 150U);
  EXPECT_EQ(get_statistics(2).cache.load_count, 0U);
  EXPECT_FALSE(nodes_[2]->get_store().list_replicas().front().is_recovering);
}

TEST_F(NodeStoreTest, RestartedNodeDestroysReplacedReplicaWithoutReplay) {
  start_cluster();
  put_rows(3000);
  nodes_[2].reset();
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  start_node(2);
  simulation_.run_for(500ms);
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
  EXPECT_EQ(get_statistics(2).cache.net_written_bytes, 0);
  restart_servers();
  expect_all_rows();
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
}

TEST_F(NodeStoreTest, NewReplicaAppliesWithoutLoads) {
  start_cluster();
  put_rows(100);
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  put_rows(100);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  EXPECT_GE(get_statistics(3).cache.hit_count, 100U);
  EXPECT_EQ(get_statistics(3).cache.load_count, 0U);
}

TEST_F(NodeStoreTest, SplitsOversizedShard) {
  options_.split_size_bytes = 8 * kibibyte;
  options_.max_split_multiple = 1;
  start_cluster();
  put_rows(300);
  simulation_.run_for(20s);
  EXPECT_GE(get_statistics(0).replica_count, 4U);
  EXPECT_LE(get_statistics(0).replica_count, 10U);
  expect_all_rows();
}

TEST_F(NodeStoreTest, SplitSizeRisesWithTheShardCount) {
  options_.split_size_bytes = kibibyte;
  start_cluster();
  put_rows(300);
  simulation_.run_for(30s);
  EXPECT_GE(get_statistics(0).replica_count, 5U);
  EXPECT_LE(get_statistics(0).replica_count, 18U);  // A constant limit gives over 30.
  expect_all_rows();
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

TEST_F(NodeStoreTest, CatchesUpBySnapshotAfterMissingSplit) {
  disable_log_catch_up();
  start_cluster();
  put_rows(10);
  nodes_[2].reset();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(200);
  start_node(2);
  simulation_.run_for(10s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 2U);
  nodes_[0].reset();
  put_rows(30);
  expect_all_rows();
}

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

TEST_F(NodeStoreTest, ReplacesUnchangedReplicaBySnapshotWithoutCheckpoint) {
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
  EXPECT_EQ(get_statistics(2).checkpoint_count, 1U);  // The one that ends the replay.
  restart_servers();
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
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

// Node 3 receives about 8 rows a second.
class SlowSnapshotTest : public NodeStoreTest {
 protected:
  void start_move(size_t row_count) {
    options_.raft_log_size_bytes = 16 * kibibyte;
    options_.snapshot_chunk_size_bytes = 256;
    options_.snapshot_bytes_per_second = 2 * kibibyte;
    start_cluster();
    put_rows(row_count);
    start_admin({.operation = AdminOperation::ChangeReplicas,
                 .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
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

// Node 2 runs on a copied store.
class CopiedStoreTest : public NodeStoreTest {
 protected:
  void restart_as_copy() {
    nodes_[2].reset();
    start_node(2, /*is_copy=*/true);
    simulation_.run_for(2s);
  }

  void start_with_stopped_copy() {
    disable_log_catch_up();
    start_cluster();
    put_rows(10);
    restart_as_copy();
    nodes_[2].reset();
  }

  void install_first_snapshot() {
    put_rows(200);
    simulation_.run_for(1s);
    start_node(2);
    ASSERT_TRUE(
        simulation_.run_until([&] { return get_statistics(2).installed_snapshot_count > 0; }));
  }

  void expect_no_vote_in_forgotten_split() {
    const simulation::DiskImage image = machines_[2]->disk.copy_image();
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
    simulation_.run_for(1s);
    nodes_[1].reset();
    put_rows(30);
    nodes_[0].reset();
    nodes_[2].reset();
    machines_[2]->disk.restore_image(image, simulation::RestoreLevel::File);
    start_node(1);
    restart_as_copy();
    EXPECT_FALSE(write_value({.key = "refused"}).ok());
    start_node(0);
    simulation_.run_for(5s);
    expect_all_rows();
  }

  void expect_vote_in_later_split(size_t missed_row_count) {
    start_cluster();
    put_rows(10);
    restart_as_copy();
    expect_majority_after_missed_split(missed_row_count);
  }
};

TEST_F(CopiedStoreTest, VotesInLaterSplitThatItReceivesByLog) {
  expect_vote_in_later_split(/*missed_row_count=*/0);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
}

TEST_F(CopiedStoreTest, VotesInLaterSplitThatItReceivesBySnapshot) {
  disable_log_catch_up();
  expect_vote_in_later_split(/*missed_row_count=*/200);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 2U);
}

TEST_F(CopiedStoreTest, VotesInLaterSplitOfMergedRange) {
  start_with_stopped_copy();
  start_node(2);
  simulation_.run_for(5s);
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "kg"});
  simulation_.run_for(1s);
  nodes_[2].reset();
  // A snapshot makes the left half an ancestor, but not the right one.
  for (int count = 0; count < 200; ++count) {
    expected_rows_["a"] = fmt::format("{:100}", count);
    ASSERT_TRUE(write_value({.key = "a", .value = expected_rows_["a"]}).ok());
  }
  simulation_.run_for(1s);
  start_node(2);
  simulation_.run_for(5s);
  ASSERT_EQ(get_statistics(2).installed_snapshot_count, 1U);
  expect_admin_success({.operation = AdminOperation::Merge});
  simulation_.run_for(2 * options_.checkpoint_interval);  // The restart finds no right half.
  expect_majority_after_missed_split(/*missed_row_count=*/200);
}

TEST_F(CopiedStoreTest, DoesNotVoteInSplitThatItHasForgotten) {
  start_cluster();
  put_rows(10);
  expect_no_vote_in_forgotten_split();
}

TEST_F(CopiedStoreTest, KeepsLineageAcrossRestart) {
  start_with_stopped_copy();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  install_first_snapshot();
  nodes_[0].reset();
  nodes_[2].reset();
  start_node(2);
  simulation_.run_for(10s);
  expect_all_rows();
}

TEST_F(CopiedStoreTest, DiscardsLineageAtSecondRestore) {
  start_with_stopped_copy();
  install_first_snapshot();
  expect_no_vote_in_forgotten_split();
}

class DamagedReplicaTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(52);
  }

  void split_shard() {
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  }
  void wait_for_checkpoints() { simulation_.run_for(2 * options_.checkpoint_interval); }
  void corrupt_rows(size_t index, const KeyRange& range = {"kb", "kc"}, bool is_known = false) {
    machines_[index]->disk.corrupt_rows("/engine", range, is_known);
  }

  void expect_repair(size_t index, uint64_t expected_snapshot_count) {
    simulation_.run_for(10s);
    EXPECT_EQ(nodes_[index]->runtime.get_stop_reason(), std::nullopt);
    EXPECT_EQ(get_statistics(index).installed_snapshot_count, expected_snapshot_count);
    EXPECT_EQ(get_statistics(index).damaged_replica_count, 0U);
    EXPECT_TRUE(nodes_[index]->engine->get_damaged_ranges().empty());
    expect_all_rows();
    restart_servers();
    simulation_.run_for(2s);
    for (const std::string_view key : {"k", "km"}) {
      expect_admin_success({.operation = AdminOperation::CompareReplicas}, key);
    }
    EXPECT_EQ(get_statistics(index).installed_snapshot_count, 0U);
    expect_all_rows();
  }

  // Node 1 applies writes that node 0 then loses and that node 2 never receives.
  void lose_committed_writes(bool is_checkpointed) {
    simulation_.run_for(100ms);
    nodes_[2].reset();
    const simulation::DiskImage image = machines_[0]->disk.copy_image();
    for (int count = 0; count < 5; ++count) ASSERT_TRUE(write_value({.key = "lost"}).ok());
    if (is_checkpointed) wait_for_checkpoints();
    nodes_[0].reset();
    nodes_[1].reset();
    machines_[0]->disk.restore_image(image, simulation::RestoreLevel::Block);
    start_node(0);
    start_node(2);
    put_rows(1);
    start_node(1);
  }
};

TEST_F(DamagedReplicaTest, ScanOfDamagedLeaderCostsOneReplica) {
  split_shard();
  wait_for_checkpoints();
  corrupt_rows(0);
  expect_all_rows();
  EXPECT_EQ(get_statistics(0).detected_damage_count, 1U);
  EXPECT_EQ(get_statistics(0).leader_count, 1U);
  expect_repair(0, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesIdleFollowersAfterBackgroundDetection) {
  split_shard();
  wait_for_checkpoints();
  corrupt_rows(2, {"kl", "kn"}, /*is_known=*/true);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, KeepsItsKeysWhileAloneAndThenElectsIntactReplica) {
  wait_for_checkpoints();
  for (const size_t index : {0, 1, 2}) nodes_[index].reset();
  corrupt_rows(2);
  start_node(2);
  wait_for_checkpoints();
  EXPECT_EQ(get_statistics(2).damaged_replica_count, 1U);
  EXPECT_TRUE(nodes_[2]->get_store().list_replicas().at(0).is_damaged);
  size_t row_count = 0;
  const auto count_row = [&](auto /*key*/, auto /*value*/) { return ++row_count > 0; };
  EXPECT_EQ(nodes_[2]->engine->create_snapshot()->scan({"kc", "l"}, count_row), absl::OkStatus());
  EXPECT_EQ(row_count, 48U);
  start_node(1);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, DamagedSenderCompletesNoSnapshot) {
  wait_for_checkpoints();
  corrupt_rows(0);
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(2), get_node_id(3)}});
  expect_repair(0, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesBothHalvesIfDamageStopsReplayBeforeSplit) {
  wait_for_checkpoints();
  put_rows(52);
  split_shard();
  put_rows(52);
  nodes_[2].reset();
  corrupt_rows(2);
  start_node(2);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, RightHalfWithoutItsSplitElectsNoLaggingReplica) {
  wait_for_checkpoints();
  put_rows(52);
  split_shard();
  simulation_.run_for(100ms);
  nodes_[1].reset();
  expected_rows_["z"] = "acknowledged";
  ASSERT_TRUE(write_value({.key = "z", .value = "acknowledged"}).ok());
  nodes_[0].reset();
  nodes_[2].reset();
  corrupt_rows(2);
  start_node(1);
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_TRUE(absl::IsUnavailable(write_value({.key = "refused"}).status()));
  start_node(0);
  expect_repair(2, /*expected_snapshot_count=*/2);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaThatCannotReplayMergeOfDamagedShard) {
  split_shard();
  wait_for_checkpoints();
  put_rows(52);
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(5);
  nodes_[2].reset();
  corrupt_rows(2, {"kx", "ky"});
  start_node(2);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaThatCannotReplayMergeOfMissingShard) {
  split_shard();
  wait_for_checkpoints();
  const ShardId right_shard = nodes_[2]->get_store().list_replicas().at(1).route.descriptor.id;
  expect_admin_success({.operation = AdminOperation::Merge});
  put_rows(5);
  LocalWrites writes;
  writes.remove_replica(right_shard, merged_shard_tombstone);
  ASSERT_EQ(writes.commit(*nodes_[2]->engine->create_batch()), absl::OkStatus());
  nodes_[2].reset();
  start_node(2);
  expect_repair(2, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaWhoseLogConflictsWithCommittedEntries) {
  lose_committed_writes(/*is_checkpointed=*/false);
  expect_repair(1, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, ReplacesReplicaWhoseCheckpointConflictsWithCommittedEntries) {
  lose_committed_writes(/*is_checkpointed=*/true);
  expect_repair(1, /*expected_snapshot_count=*/1);
}

TEST_F(DamagedReplicaTest, DamagedLocalRecordsStopTheNode) {
  corrupt_rows(2, get_key_space_range(local_key_prefix), /*is_known=*/true);
  simulation_.run_for(2s);
  EXPECT_TRUE(absl::IsDataLoss(nodes_[2]->runtime.get_stop_reason().value()));
}

TEST_F(NodeStoreTest, SendsSnapshotDespiteDamagedChangeFile) {
  options_.checkpoint_log_size_bytes = 16 * kibibyte;
  start_cluster();
  put_rows(500);
  simulation_.run_for(100ms);
  std::ranges::fill(machines_[0]->disk.open_inode("/changes/0").value()->content, '\0');
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  EXPECT_EQ(nodes_[0]->runtime.get_stop_reason(), std::nullopt);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  simulation_.run_for(options_.checkpoint_interval);
  restart_servers();
  expect_all_rows();
}

TEST_F(NodeStoreTest, ComparesAndMeasuresReplicasWithoutCheckpoint) {
  start_cluster();
  put_rows(100);
  const uint64_t checkpoint_count = get_statistics(0).checkpoint_count;
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_admin_success({.operation = AdminOperation::Split});
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_all_rows();
  EXPECT_EQ(get_statistics(0).checkpoint_count, checkpoint_count);
}

TEST_F(NodeStoreTest, ScanStepsOverDeletedKeysOnce) {
  start_cluster();
  put_rows(3000);
  const auto measure_scan = [&] {
    const auto start_time = nodes_[0]->runtime.get_reactor(0).get_time();
    const auto rows = wait_for_result<KeyValueService::Rows>(
        [&](TestNode& client, MonotonicTime deadline, auto on_done) {
          client.service->scan_range("", "", 1, deadline, on_done);
        });
    EXPECT_EQ(rows.value(), KeyValueService::Rows{*expected_rows_.begin()});
    return nodes_[0]->runtime.get_reactor(0).get_time() - start_time;
  };
  for (; expected_rows_.size() > 1; expected_rows_.erase(expected_rows_.begin())) {
    ASSERT_TRUE(
        write_value({.operation = KeyValueOperation::Delete, .key = expected_rows_.begin()->first})
            .ok());
  }
  machines_[0]->disk.set_latency({100ms, 100ms});
  EXPECT_GT(measure_scan(), 200ms);
  EXPECT_LT(measure_scan(), 200ms);
  put_rows(1);
  EXPECT_LT(measure_scan(), 200ms);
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

TEST_F(NodeStoreTest, FormsMajorityAfterMissingMergeAndSplitAtSameKey) {
  disable_log_catch_up();
  start_cluster();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(30);
  start_admin({.operation = AdminOperation::Merge});
  ASSERT_TRUE(simulation_.run_until([&] { return get_statistics(0).merge_count > 0; }));
  expect_majority_after_missed_split(/*missed_row_count=*/200);
}

TEST_F(NodeStoreTest, AppliesLoggedSplitBeforeInstallingLaterSnapshot) {
  disable_log_catch_up();
  start_cluster();
  put_rows(30);
  nodes_[2]->runtime.pause();
  start_admin({.operation = AdminOperation::Split, .split_key = "km"});
  ASSERT_TRUE(simulation_.run_until([&] { return get_statistics(0).split_count > 0; }));
  // Node 1 has logged the split, and does not know that it is committed.
  nodes_[1].reset();
  nodes_[2].reset();
  start_node(2);
  put_rows(200);
  simulation_.run_for(1s);
  start_node(1);
  ASSERT_TRUE(
      simulation_.run_until([&] { return get_statistics(1).installed_snapshot_count > 0; }));
  EXPECT_EQ(get_statistics(1).split_count, 1U);
  expect_all_rows();
}

TEST_F(NodeStoreTest, RemovedReplicaAppliesCommittedSplitBeforeItIsDestroyed) {
  start_cluster();
  put_rows(30);
  simulation_.run_for(2s);
  nodes_[2]->runtime.pause();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  expect_admin_success(
      {.operation = AdminOperation::ChangeReplicas, .nodes = {get_node_id(0), get_node_id(1)}});
  nodes_[2]->runtime.resume();  // It receives the split and its removal together.
  simulation_.run_for(15s);
  EXPECT_EQ(get_statistics(2).split_count, 1U);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
  EXPECT_EQ(get_statistics(2).replica_count, 1U);
}

TEST_F(NodeStoreTest, RefusesMergeWhileReplicaIsDown) {
  start_cluster();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(30);
  nodes_[2]->runtime.pause();
  EXPECT_TRUE(absl::IsFailedPrecondition(run_admin({.operation = AdminOperation::Merge})));
  put_rows(30);
  expect_all_rows();
}

// Answers the first command of an entry with its index, and blocks at the second for good. Answers
// a read with its read index.
class BlockingStateMachine final : public StateMachine {
 public:
  explicit BlockingStateMachine(Shard& shard) : shard_(shard) {}

  void receive_write(const Request& request) override {
    shard_.propose_command("answer", &request.responder);
    shard_.propose_command("block", nullptr);
  }
  Progress apply_command(std::string_view command, const Responder* responder) override {
    if (responder) shard_.send_reply(*responder, view_bytes(shard_.get_applying_index()));
    return command == "block" ? Progress::Blocked : Progress::Done;
  }
  Progress execute_read(const Request& request) override {
    shard_.send_reply(request.responder, view_bytes(request.read_index));
    return Progress::Done;
  }
  void prefetch_commands(std::span<const std::string_view> /*commands*/) override {}
  absl::Cord save_state() override { return {}; }
  void load_state(std::string_view /*state*/) override {}
  Progress split(std::string_view /*key*/, StateMachine& /*right*/) override {
    return Progress::Blocked;
  }
  Progress merge(StateMachine& /*right*/) override { return Progress::Blocked; }

 private:
  Shard& shard_;
};

TEST_F(NodeStoreTest, ReadIndexCoversAPartlyAppliedEntryWithoutWaitingForIt) {
  options_.key_spaces[user_key_prefix] = [](Shard& shard) {
    return std::make_unique<BlockingStateMachine>(shard);
  };
  start_cluster();
  const auto request_index = [this](RequestKind kind) {
    return *wait_for_result<raft::Index>(
        [&](TestNode& client, MonotonicTime deadline, auto on_done) {
          client.get_store().get_router().send_request(
              "k", "", {.kind = kind, .deadline = deadline}, [on_done](const auto& reply) {
                on_done(reply.ok() ? load_value<raft::Index>(reply->data()) : 0);
              });
        });
  };
  const raft::Index answered_index = request_index(RequestKind::Write);
  ASSERT_GT(answered_index, 0U);
  EXPECT_EQ(request_index(RequestKind::Read), answered_index);  // By a read round.
  EXPECT_EQ(request_index(RequestKind::Read), answered_index);  // By a witness.
}

// Both followers are witnesses of node 0. See ReadConfirmer.
class WitnessTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(write_value({.key = "key", .value = "old"}).ok());
    for (int count = 0; count < 2; ++count) ASSERT_EQ(read_on_first_node("key"), "old");
    simulation_.run_for(200ms);
  }

  std::string read_on_first_node(const std::string& key) {
    const auto start_read = [&](TestNode& client, MonotonicTime deadline, auto on_done) {
      client.service->get_value(key, deadline, [on_done](const auto& value) {
        on_done(std::string(value.ok() ? value->value_or("absent") : "error"));
      });
    };
    return *wait_for_result<std::string>(start_read, /*client_index=*/0);
  }

  uint64_t get_follower_sent_bytes() {
    return nodes_[1]->transport->get_statistics().sent_size_bytes +
           nodes_[2]->transport->get_statistics().sent_size_bytes;
  }
};

TEST_F(WitnessTest, ReadsOfManyShardsShareOneProbe) {
  constexpr size_t shard_count = 40;
  for (size_t index = shard_count - 1; index > 0; --index) {
    expect_admin_success(
        {.operation = AdminOperation::Split, .split_key = fmt::format("k{:02}", index)});
  }
  const auto measure_reply_bytes = [&] {
    simulation_.run_for(200ms);
    const uint64_t start_bytes = get_follower_sent_bytes();
    size_t success_count = 0;
    Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    reactor.post([&] {
      for (size_t index = 0; index < shard_count; ++index) {
        nodes_[0]->service->get_value(fmt::format("{:02}", index), reactor.get_time() + 5s,
                                      [&](const auto& value) { success_count += value.ok(); });
      }
    });
    simulation_.run_for(20ms);
    EXPECT_EQ(success_count, shard_count);
    return get_follower_sent_bytes() - start_bytes;
  };
  const uint64_t read_round_bytes = measure_reply_bytes();
  EXPECT_LT(measure_reply_bytes(), read_round_bytes / 10);
  ASSERT_TRUE(write_value({.key = "key", .value = "new"}).ok());
  EXPECT_EQ(read_on_first_node("key"), "new");
}

TEST_F(WitnessTest, ConfirmsNoReadAfterVotingForAnotherLeader) {
  simulation_.get_network().set_link_blocked(get_host(1), get_host(0), /*is_blocked=*/true);
  start_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  simulation_.run_for(raft::transfer_timeout - 100ms);
  const auto start_write = [](TestNode& client, MonotonicTime deadline, auto on_done) {
    client.service->write_value({.key = "key", .value = "new"}, deadline, on_done);
  };
  ASSERT_TRUE(wait_for_result<bool>(start_write, /*client_index=*/1).ok());
  simulation_.run_for(110ms);
  ASSERT_EQ(get_statistics(0).leader_count, 1U);
  EXPECT_EQ(read_on_first_node("key"), "new");
}

TEST_F(WitnessTest, ConfirmsNoReadAfterBeingFenced) {
  const Route recovered{{ShardId{2}, get_key_space_range(user_key_prefix), /*epoch=*/2}};
  for (const size_t index : {1, 2}) nodes_[index]->get_store().fence_replicas({recovered});
  EXPECT_EQ(read_on_first_node("key"), "error");
}

TEST_F(WitnessTest, ReadMovesToTheOtherWitnessIfOneIsSilent) {
  for (const size_t index : {1, 2}) {
    simulation_.get_network().set_link_blocked(get_host(index), get_host(0), /*is_blocked=*/true);
    const Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    const MonotonicTime start_time = reactor.get_time();
    EXPECT_EQ(read_on_first_node("key"), "old");
    EXPECT_LT(reactor.get_time() - start_time, 15ms);
    simulation_.get_network().heal_partitions();
    simulation_.run_for(200ms);
  }
}

TEST_F(NodeStoreTest, RefusesWritesWithoutMajorityAndRecovers) {
  start_cluster();
  put_rows(5);
  nodes_[1].reset();
  nodes_[2].reset();
  simulation_.run_for(100ms);
  EXPECT_TRUE(absl::IsUnavailable(write_value({.key = "refused"}).status()));
  start_node(2);
  simulation_.run_for(2s);
  put_rows(5);
  expect_all_rows();
}

TEST_F(NodeStoreTest, RecoveryOfAnotherShardResetsLeaderOnlyState) {
  options_.key_spaces[user_key_prefix] = [](Shard& shard) {
    return std::make_unique<AppendingStateMachine>(shard);
  };
  start_cluster();
  simulation_.run_for(1s);
  AppendingStateMachine::serving_start_count = 0;
  nodes_[0]->get_store().fence_replicas({Route{{ShardId{2}, get_key_space_range('g'), 2}}});
  simulation_.run_for(1s);
  EXPECT_EQ(AppendingStateMachine::serving_start_count, 1);
}

TEST_F(NodeStoreTest, ServesFromSurvivorAfterForcedRecovery) {
  start_cluster();
  put_rows(20);
  simulation_.run_for(100ms);
  nodes_[0].reset();
  nodes_[1].reset();
  const ShardDescriptor source = nodes_[2]->get_store().list_replicas().at(0).route.descriptor;
  const ShardDescriptor shard{ShardId{2},
                              source.range,
                              source.epoch + 1,
                              source.lane,
                              {1, {{{ReplicaId{1}, get_node_id(2)}}}, ReplicaId{1}}};
  nodes_[2]->get_store().recover_replica({source, {shard}}, nullptr, [](const absl::Status&) {});
  nodes_.back()->get_store().fence_replicas({{shard}});
  put_rows(5);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
