#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node.h"
#include "kv/key_value_service.h"
#include "kv/testing/row_damage.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::cluster {

// Simulated nodes that store user keys. The user key space is pre-split like a hashed one, and the
// shards within `spread_prefix` form a spread group.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr std::string_view spread_prefix = "spread-group/";

  struct TestNode {
    simulation::Machine& machine;
    NodeOptions options;
    std::unique_ptr<simulation::SimulatedRuntime> runtime;
    std::unique_ptr<Node> node;
    std::unique_ptr<kv::KeyValueService> service;
  };

  ClusterFixture();
  ~ClusterFixture() override;

  void add_nodes(size_t node_count);
  // Also adds the nodes.
  void create_cluster(size_t node_count);
  absl::Status try_start_node(size_t index);
  void start_node(size_t index);
  void crash_node(size_t index);
  // Restarts the node if it runs.
  void damage_rows(size_t index, const KeyRange& range,
                   kv::DamageState state = kv::DamageState::Known);
  // Overwrites the node's bases, delta files or manifests whose names contain `name_part`.
  void zero_slice_files(size_t index, std::string_view name_part);

  // Calls a member of Administration on a node's last reactor and waits for the result.
  template <typename Result, typename Method, typename... Arguments>
  Result administer(size_t index, Method method, Arguments... arguments) {
    return await_result<Result>([&](auto on_done) {
      std::invoke(method, nodes_[index].node->get_administration(reactor_count_ - 1), arguments...,
                  on_done);
    });
  }

  template <typename Result>
  Result await_result(const auto& start) {
    std::optional<Result> result;
    start([&result](Result value) { result = std::move(value); });
    const bool is_done = simulation_.run_until([&] { return result.has_value(); }, 120s);
    HIVEGRAPH_CHECK(is_done, "the operation did not complete");
    return *std::move(result);
  }

  absl::Status initialize_cluster(size_t index);
  ClusterStatus get_status(size_t index = 0);
  [[nodiscard]] bool wait_for_status(const std::function<bool(const ClusterStatus&)>& predicate,
                                     Duration timeout, size_t index = 0);
  [[nodiscard]] bool wait_until_healthy(Duration timeout, size_t index = 0);
  // Waits until no route has changed for 5 s.
  [[nodiscard]] bool wait_until_stable(Duration timeout);
  void decommission_node(size_t index);

  std::vector<kv::Route> list_routes();
  kv::ShardDescriptor find_shard(std::string_view key);
  // Returns the indexes of the running nodes that have a voter of `shard`.
  std::vector<size_t> list_voter_indexes(const kv::ShardDescriptor& shard) const;
  // The addresses of all nodes, for a recovery that gives up whichever do not answer.
  std::vector<std::string> list_node_names() const;
  std::string get_address(size_t index) const { return nodes_[index].options.client_address; }

  absl::Status put_value(size_t index, const std::string& key, const std::string& value);
  absl::StatusOr<std::string> get_value(size_t index, const std::string& key);
  // These two cover the key space with 64 keys.
  void put_all_keys(const std::string& value, size_t index = 0);
  void expect_all_keys(const std::string& expected_value, size_t index = 0);

  // Whether a file under the node's superseded/ directory contains `value`.
  bool has_superseded_value(size_t index, std::string_view value) const;

  simulation::Simulation simulation_{1};
  NodeOptions options_;  // For the nodes added from now on, as are the next two.
  size_t reactor_count_ = 2;
  size_t nodes_per_domain_ = 1;
  std::deque<TestNode> nodes_;
};

}  // namespace hivegraph::cluster
