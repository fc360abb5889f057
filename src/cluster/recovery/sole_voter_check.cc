#include "cluster/recovery/sole_voter_check.h"

#include "cluster/recovery/recovery_service.h"

namespace hivegraph::cluster {
namespace {

// Members that joined after the copy was made connect within this time, if they run.
constexpr Duration connection_delay = 2s;
constexpr Duration retry_interval = 1s;
// A replayed split can create another such replica.
constexpr Duration idle_interval = 10s;

bool has_newer_route(const kv::RouteTable& routes, const kv::ShardDescriptor& shard) {
  const auto is_newer = [&](const kv::SharedRoute& route) {
    return route && std::pair(route->descriptor.epoch, route->descriptor.configuration.version) >
                        std::pair(shard.epoch, shard.configuration.version);
  };
  // A remnant never serves.
  return shard.epoch != kv::unassigned_epoch &&
         std::ranges::any_of(routes.list_overlapping_routes(shard.range), is_newer);
}

}  // namespace

SoleVoterCheck::SoleVoterCheck(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                               MetadataCache& cache)
    : context_(context), peer_client_(peer_client), stores_(stores), cache_(cache) {
  peer_client.endpoint.add_peer_listener([this](NodeId node, rpc::PeerEvent event) {
    if (event == rpc::PeerEvent::Up) connected_peers_.insert(node);
  });
}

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

absl::btree_set<NodeId> SoleVoterCheck::list_members() const {
  absl::btree_set<NodeId> members;
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    if (node.state != NodeState::Removed) members.insert(node.id);
  }
  return members;
}

ResultTask<std::vector<kv::Route>> SoleVoterCheck::survey_peers() {
  absl::btree_set<NodeId> peers = list_members();
  peers.insert(connected_peers_.begin(), connected_peers_.end());
  peers.erase(context_.self.id);
  const std::vector<NodeId> nodes(peers.begin(), peers.end());
  const auto responses = co_await run_concurrently<absl::StatusOr<std::vector<kv::ShardStatus>>>(
      nodes, [this](NodeId node) { return peer_client_.call_peer(node, survey_method, {}); });

  absl::btree_set<NodeId> missing_members = list_members();
  missing_members.erase(context_.self.id);
  std::vector<kv::Route> routes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (absl::IsUnavailable(responses[index].status())) continue;
    CO_RETURN_IF_ERROR(responses[index].status());
    missing_members.erase(nodes[index]);
    for (const kv::ShardStatus& replica : *responses[index]) routes.push_back(replica.route);
  }
  if (missing_members.empty()) co_return routes;
  co_return absl::UnavailableError(fmt::format("node {} is unreachable", *missing_members.begin()));
}

Task<> SoleVoterCheck::confirm_current_shards(std::vector<kv::ShardDescriptor> shards) {
  const absl::StatusOr<std::vector<kv::Route>> routes = co_await survey_peers();
  if (!routes.ok()) co_return;
  kv::RouteTable peer_routes;
  for (const kv::Route& route : *routes) peer_routes.update_route(route);
  std::erase_if(shards, [&](const kv::ShardDescriptor& shard) {
    return has_newer_route(peer_routes, shard) ||
           has_newer_route(stores_.get_router().get_routes(), shard);
  });
  co_await stores_.visit_stores([&](kv::Store& store) { store.confirm_shards(shards); });
}

}  // namespace hivegraph::cluster
