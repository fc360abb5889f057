#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/codec.h"
#include "graph/graph_node.h"
#include "graph/testing/test_network.h"
#include "graph/testing/test_shard.h"

namespace hivegraph::graph {

// The graph layer of several nodes, with real routers, over shards that a test splits, merges,
// pauses and moves at exact points of the protocol.
class TestCluster : public TestStorage {
 public:
  static constexpr size_t node_count = 6;

  explicit TestCluster(const GraphOptions& options, uint64_t seed = 1)
      : TestStorage(seed, node_count), graph_(node_count, options) {
    for (size_t index = 0; index < node_count; ++index) add_node(index);
    create_shard({.id = ShardId{1}, .range = kv::get_key_space_range(key_space_prefix)});
    start_shard(*shards_.begin()->second);
    for (const std::string& key : get_initial_split_keys(4)) split_shard(key);
  }
  ~TestCluster() { runtime.crash(); }

  GraphService& get_service(size_t index) { return graph_.get_service(index); }
  GraphService& draw_service() { return get_service(simulation.draw_below(node_count)); }
  MonotonicTime get_deadline(Duration timeout = 5s) {
    return runtime.get_reactor(0).get_time() + timeout;
  }

  TestShard& find_shard(std::string_view key) {
    return *std::prev(shards_.upper_bound(key))->second;
  }
  std::vector<TestShard*> list_shards() const {
    std::vector<TestShard*> shards;
    shards.reserve(shards_.size());
    for (const auto& [start, shard] : shards_) shards.push_back(shard.get());
    return shards;
  }

  // Does nothing if `key` is a boundary already.
  void split_shard(std::string_view key) {
    if (shards_.contains(key)) return;
    TestShard& left = find_shard(key);
    std::optional<std::string> preparation;
    wait_until([&] {
      preparation = left.machine->prepare_split(key, left.get_rows());
      if (!preparation) left.apply_log();
      return preparation.has_value();
    });
    if (!preparation.value_or("").empty()) {
      left.propose_command(preparation.value_or(""), nullptr);
      left.apply_log();
    }
    stop_shard(left);
    KeyRange& range = left.route.descriptor.range;
    TestShard& right =
        create_shard({.id = ShardId{++epoch_}, .range = {std::string(key), range.end}});
    right.shard_time = left.shard_time;
    left.machine->split(key, *right.machine);
    range.end = key;
    start_shard(left);
    start_shard(right);
  }

  // Does nothing if `left` is the last shard.
  void merge_with_next(TestShard& left) {
    const auto next = shards_.find(left.route.descriptor.range.end);
    if (next == shards_.end()) return;
    TestShard& right = *next->second;
    stop_shard(left);
    stop_shard(right);
    left.shard_time = std::max(left.shard_time, right.shard_time);
    left.machine->merge(*right.machine);
    left.route.descriptor.range.end = right.route.descriptor.range.end;
    shards_.erase(next);
    start_shard(left);
  }

  // Replaces `shard` with a leader on a random node that has only the saved state, or
  // `older_state`.
  void replace_leader(TestShard& shard, const std::optional<std::string>& older_state = {}) {
    stop_shard(shard);
    const std::string state = older_state.value_or(std::string(shard.machine->save_state()));
    const ClusterTime shard_time = shard.shard_time;
    TestShard& successor = create_shard(shard.route.descriptor);
    successor.shard_time = shard_time;
    successor.machine->load_state(state);
    start_shard(successor);
  }

  // Restarts the leader of `shard` as after a recovery, and lets it record the loss.
  void report_loss(TestShard& shard, bool TestShard::* flag = &TestShard::has_lost_writes) {
    shard.stop_serving();
    shard.*flag = true;
    shard.machine->start_serving();
    resend_requests(shard);
    simulation.run_for(10ms);
  }

  // Makes the routers resend their unanswered requests to `shard`.
  void resend_requests(const TestShard& shard) {
    for (const auto& [node, endpoint] : network.endpoints) {
      network.endpoints.at(shard.route.leader)
          ->send_message({node}, kv::message_types::serving_stopped,
                         encode(shard.route.descriptor.id));
    }
  }

  // Carries out the splits that the shards have asked for. Returns whether there were any.
  bool apply_requested_splits() {
    const size_t shard_count = shards_.size();
    for (TestShard* shard : list_shards()) {
      const std::string key = std::exchange(shard->requested_split_key, {});
      if (!key.empty()) split_shard(key);
    }
    return shards_.size() > shard_count;
  }

  // Delivers a copy of `request` after `delay`, to the shard that then owns its key.
  void deliver_later(const kv::ReceivedRequest& request, Duration delay) {
    simulation.schedule_after(delay, [this, source = request.request.responder.address,
                                      message = std::string(request.message)] {
      if (!is_reconfiguring_) {
        find_shard(kv::parse_request(source, message, {}).request.key)
            .receive_request(source, message);
      }
    });
  }

  TestNetwork network{simulation};
  // Sees each request that reaches its leader, and returns false to drop it.
  std::function<bool(const kv::ReceivedRequest&)> request_filter;

 private:
  void add_node(size_t index) {
    TestEndpoint& endpoint = endpoints_.emplace_back(network, NodeId{index + 1});
    Reactor& reactor = runtime.get_reactor(index);
    graph_.create_service(reactor, routers_.emplace_back(reactor, endpoint), endpoint);
    endpoint.set_message_handler(kv::message_types::request, [&](auto source, auto message) {
      const kv::ReceivedRequest received = kv::parse_request(source, message, {});
      TestShard& shard = find_shard(received.request.key);
      if (is_reconfiguring_ || shard.route.leader != endpoint.get_local_address().node ||
          shard.route.descriptor.id != received.shard) {
        const auto route = is_reconfiguring_ ? std::nullopt : std::optional(shard.route);
        endpoint.send_message(source, kv::message_types::redirect,
                              encode(kv::Redirect{received.request.responder.attempt_id, route}));
      } else if (!request_filter || request_filter(received)) {
        shard.receive_request(source, message);
      }
    });
    endpoint.set_message_handler(kv::message_types::leader_query, [&](auto source, auto message) {
      if (is_reconfiguring_) return;
      const auto query = decode_trusted<kv::LeaderQuery>(message);
      endpoint.send_message(
          source, kv::message_types::leader_report,
          encode(kv::LeaderReport{query.shard, true, find_shard(query.key).route}));
    });
  }

  TestShard& create_shard(kv::ShardDescriptor descriptor) {
    const size_t index = simulation.draw_below(node_count);
    const NodeId leader{index + 1};
    descriptor.configuration.members = {{.peer = {ReplicaId{1}, leader}}};
    auto& shard = shards_[descriptor.range.start];
    shard = std::make_unique<TestShard>(*this, runtime.get_reactor(index), endpoints_[index],
                                        kv::Route{descriptor, leader},
                                        graph_.get_state_machine_factory());
    return *shard;
  }

  void stop_shard(TestShard& shard) {
    is_reconfiguring_ = true;
    shard.stop_serving();
    resend_requests(shard);
  }

  // Half the routers learn later routes only from redirects.
  void start_shard(TestShard& shard) {
    is_reconfiguring_ = false;
    shard.route.descriptor.epoch = ++epoch_;
    for (size_t index = 0; index < node_count; index += epoch_ == 1 ? 1 : 2) {
      routers_[index].update_route(shard.route);
    }
    shard.machine->start_serving();
  }

  std::deque<TestEndpoint> endpoints_;
  std::deque<kv::Router> routers_;
  GraphNode graph_;
  std::map<std::string, std::unique_ptr<TestShard>, std::less<>> shards_;  // By their start.
  uint64_t epoch_ = 0;
  bool is_reconfiguring_ = false;
};

}  // namespace hivegraph::graph
