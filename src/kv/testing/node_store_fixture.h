// A simulated cluster of node stores.
#pragma once

#include <gtest/gtest.h>
#include "kv/key_value_service.h"
#include "kv/node_store.h"
#include "rpc/transport.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::kv {

inline constexpr size_t node_count = 5;

inline NodeId get_node_id(size_t index) { return NodeId{index + 1}; }
inline std::string get_host(size_t index) { return fmt::format("host{}", index); }

struct TestNode {
  TestNode(simulation::Machine& machine, size_t index, const StoreOptions& options, bool is_copy)
      : runtime(machine, /*reactor_count=*/2),
        node_store(*open_node_store(runtime, "/slices", {"/log", 64 * kibibyte}, options)),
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
  std::unique_ptr<NodeStore> node_store;
  std::unique_ptr<rpc::Transport> transport;
  std::optional<KeyValueService> service;
};

// One shard on nodes 0 to 2, led by node 0. Requests come from node 4, which is never stopped.
class NodeStoreTest : public testing::Test {
 protected:
  void start_cluster() {
    options_.key_spaces.try_emplace(user_key_prefix, create_key_value_state_machine);
    options_.write_superseded_file = [this](auto, auto, std::string_view payload) {
      superseded_payloads_.append(payload);
      return absl::OkStatus();
    };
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
  std::string superseded_payloads_;  // Of all nodes.
  std::array<simulation::Machine*, node_count> machines_{};
  std::array<std::unique_ptr<TestNode>, node_count> nodes_;
  std::map<std::string, std::string> expected_rows_;
  size_t write_count_ = 0;
};

}  // namespace hivegraph::kv
