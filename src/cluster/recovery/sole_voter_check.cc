#include "cluster/recovery/sole_voter_check.h"

#include "base/logging.h"
#include "cluster/recovery/recovery_service.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

// Members that joined after the copy was made connect within this time, if they run.
constexpr Duration connection_delay = 2s;
constexpr Duration retry_interval = 1s;
// A replayed split can create another such replica.
constexpr Duration idle_interval = 10s;

// A route that names only `node` can come from an entry in its own log, whose commit it has not
// recorded. No other node has continued that history.
bool has_newer_route(const kv::RouteTable& routes, const kv::ShardDescriptor& shard, NodeId node) {
  const auto is_newer = [&](const kv::SharedRoute& route) {
    return route && list_voters(route->descriptor) != std::vector{node} &&
           std::pair(route->descriptor.epoch, route->descriptor.configuration.version) >
               std::pair(shard.epoch, shard.configuration.version);
  };
  // A remnant never serves.
  return shard.epoch != kv::unassigned_epoch &&
         std::ranges::any_of(routes.list_overlapping_routes(shard.range), is_newer);
}

}  // namespace

SoleVoterCheck::SoleVoterCheck(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                               MetadataCache& cache)
    : context_(context), peer_client_(peer_client), stores_(stores), cache_(cache) {}

Task<> SoleVoterCheck::check_periodically() {
  co_await sleep_for(context_.reactor, connection_delay);
  while (true) {
    std::vector<kv::ShardDescriptor> shards;
    co_await stores_.visit_stores([&](kv::Store& store) {
      std::ranges::move(store.list_unconfirmed_shards(), std::back_inserter(shards));
    });
    if (!shards.empty()) co_await confirm_current_shards(shards);
    co_await sleep_for(context_.reactor, shards.empty() ? idle_interval : retry_interval);
  }
}

// The restored metadata lacks the members that joined later, so every known peer counts.
absl::btree_set<NodeId> SoleVoterCheck::list_peers() const {
  absl::btree_set<NodeId> peers;
  for (const rpc::PeerRecord& record : peer_client_.transport.get_peer_records()) {
    peers.insert(record.node);
  }
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    peers.insert(node.id);
    if (node.state == NodeState::Removed) peers.erase(node.id);
  }
  peers.erase(context_.self.id);
  return peers;
}

ResultTask<std::vector<kv::Route>> SoleVoterCheck::survey_peers() {
  const auto identities = co_await run_concurrently<absl::StatusOr<NodeId>>(
      context_.options.join_addresses,
      [this](const std::string& address) { return identify_member(peer_client_, address); });
  absl::btree_set<NodeId> peers = list_peers();
  for (const absl::StatusOr<NodeId>& node : identities) {
    if (node.ok() && *node != context_.self.id) peers.insert(*node);
  }
  const auto responses = co_await run_concurrently<absl::StatusOr<std::vector<kv::ShardStatus>>>(
      std::vector(peers.begin(), peers.end()),
      [this](NodeId node) { return peer_client_.call_peer(node, survey_method, {}); });
  std::vector<kv::Route> routes;
  for (const auto& response : responses) {
    CO_RETURN_IF_ERROR(response.status());
    for (const kv::ShardStatus& replica : *response) routes.push_back(replica.route);
  }
  if (std::ranges::includes(peers, list_peers())) co_return routes;
  co_return absl::UnavailableError("another peer has connected");
}

Task<> SoleVoterCheck::confirm_current_shards(std::vector<kv::ShardDescriptor> shards) {
  const absl::StatusOr<std::vector<kv::Route>> routes = co_await survey_peers();
  if (!routes.ok()) {
    if (std::exchange(last_failure_, routes.status()) != routes.status()) {
      log_warning("{} restored shards of one voter wait until every member has answered: {}",
                  shards.size(), routes.status().ToString());
    }
    co_return;
  }
  kv::RouteTable peer_routes;
  for (const kv::Route& route : *routes) peer_routes.update_route(route);
  std::erase_if(shards, [&](const kv::ShardDescriptor& shard) {
    return has_newer_route(peer_routes, shard, context_.self.id) ||
           has_newer_route(stores_.get_router().get_routes(), shard, context_.self.id);
  });
  co_await stores_.visit_stores([&](kv::Store& store) { store.confirm_shards(shards); });
}

}  // namespace hivegraph::cluster
