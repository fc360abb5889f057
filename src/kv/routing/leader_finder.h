#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "kv/routing/protocol.h"
#include "kv/routing/route_table.h"
#include "rpc/endpoint.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// Holds a router's requests for shards without a known leader, and queries each such shard's
// replicas until one leads. The cost of an outage therefore does not grow with the request rate.
// If only the link to the leader is broken, it finds a replica that can act as a proxy.
class LeaderFinder {
 public:
  // `on_found` receives the ID of each waiting attempt whose key has a usable route or proxy.
  // `on_deposed` receives a former leader and its shard, when a report has replaced it.
  LeaderFinder(Reactor& reactor, rpc::Endpoint& endpoint, RouteTable& routes,
               Callback<uint64_t> on_found, Callback<NodeId, ShardId> on_deposed);

  // `listener` receives the descriptor of each search that lasts 1 s, which may be of a lost
  // history.
  void set_unreachable_listener(Callback<const ShardDescriptor&> listener) {
    on_unreachable_ = std::move(listener);
  }

  bool is_searching(ShardId shard) const { return !searches_.empty() && searches_.contains(shard); }

  // `shard` is zero if `key` has no route. The request has been unanswered since `start_time`.
  // Returns false, and does not hold the attempt, if the shard has been unreachable for 5 s.
  bool wait_for_leader(ShardId shard, std::string_view key, uint64_t attempt_id,
                       MonotonicTime start_time);

  // Returns the node through which a request reaches the leader of `shard` until its search ends,
  // or zero.
  NodeId find_proxy(ShardId shard);

  // Asks `node` for a newer route, once. This also makes the transport check that it is up.
  void query_node(NodeId node, const Route& route);

 private:
  struct Search {
    std::string key;
    MonotonicTime start_time;
    MonotonicTime last_request_time;
    MonotonicTime next_query_time;
    Duration query_interval{};
    std::vector<uint64_t> attempt_ids;
    MonotonicTime earliest_proxy_time;
    NodeId proxy{};
    ShardDescriptor reported_descriptor;
    absl::btree_set<NodeId> unqueried_nodes;  // Of all routes, while every replica is down.
  };

  void send_queries();
  void query_other_node(Search& search, Lane lane, std::string_view query);
  void receive_report(rpc::Address source, std::string_view message);
  void update_proxy(Search& search, NodeId reporter, const LeaderReport& report);
  void clear_proxy(Search& search);
  void finish_search(ShardId shard);
  bool has_moved(ShardId shard, const Search& search) const;

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  RouteTable& routes_;
  Callback<uint64_t> on_found_;
  Callback<NodeId, ShardId> on_deposed_;
  Callback<const ShardDescriptor&> on_unreachable_ = [](const ShardDescriptor&) {};
  absl::btree_map<ShardId, Search> searches_;
  std::unique_ptr<Timer> query_timer_;
};

}  // namespace hivegraph::kv
