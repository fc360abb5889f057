#include "cluster/recovery/sole_voter_check.h"

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/recovery/recovery_service.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

// Members that joined after the copy was made connect within this time, if they run.
constexpr Duration connection_delay = 2s;
constexpr Duration retry_interval = 1s;
// Limits the memory for responses.
constexpr size_t max_concurrent_survey_count = 16;

// A route that names only voters of `shard` can come from an entry in their logs, whose commit they
// have not recorded. No other node has continued that history.
bool has_newer_route(const kv::RouteTable& routes, const kv::ShardDescriptor& shard) {
  const std::vector<NodeId> voters = list_voters(shard);
  const auto is_voter = [&](NodeId node) { return contains(voters, node); };
  const kv::Route* first_route = routes.find_route(shard.range.start);
  const bool is_unmerged = first_route && first_route->descriptor.id == shard.id;
  const auto is_newer = [&](const kv::SharedRoute& route) {
    // A split inherits the version, so this route is of a history that lacks the shard's last move.
    if (route && is_unmerged &&
        route->descriptor.configuration.version < shard.configuration.version) {
      return false;
    }
    return route && !std::ranges::all_of(list_voters(route->descriptor), is_voter) &&
           std::pair(route->descriptor.epoch, route->descriptor.configuration.version) >
               std::pair(shard.epoch, shard.configuration.version);
  };
  // A remnant never serves.
  return shard.epoch != kv::unassigned_epoch &&
         std::ranges::any_of(routes.list_overlapping_routes(shard.range), is_newer);
}

// Another voter can have applied splits that `shard` lacks. The keys that were split off have their
// own groups, so their moves do not concern this one.
kv::ShardDescriptor get_newest_descriptor(const kv::RouteTable& peer_routes,
                                          kv::ShardDescriptor shard) {
  const kv::Route* route = peer_routes.find_route(shard.range.start);
  if (route && route->descriptor.id == shard.id && route->descriptor.epoch > shard.epoch &&
      route->descriptor.configuration == shard.configuration) {
    return route->descriptor;
  }
  return shard;
}

}  // namespace

SoleVoterCheck::SoleVoterCheck(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                               MetadataCache& cache, MetadataClient& client, Gossip& gossip)
    : context_(context),
      peer_client_(peer_client),
      stores_(stores),
      cache_(cache),
      client_(client),
      gossip_(gossip) {}

Task<> SoleVoterCheck::check_periodically() {
  co_await sleep_for(context_.reactor, connection_delay);
  while (true) {
    std::vector<kv::ShardDescriptor> shards;
    co_await stores_.visit_stores([&](kv::Store& store) {
      std::ranges::move(store.list_unconfirmed_shards(), std::back_inserter(shards));
    });
    if (!shards.empty()) co_await confirm_current_shards(shards);
    for (auto& [node, routes] : std::exchange(unregistered_voters_, {})) {
      if (!(co_await register_voter(node, routes)).ok())
        unregistered_voters_[node] = std::move(routes);
    }
    if (shards.empty()) co_await forget_unregistered_peers();
    co_await sleep_for(context_.reactor, retry_interval);
  }
}

absl::btree_set<NodeId> SoleVoterCheck::list_unregistered_peers() const {
  absl::btree_set<NodeId> peers = list_peers();
  for (const NodeRecord& node : cache_.get_view()->nodes) peers.erase(node.id);
  if (peers.empty()) return peers;
  for (const NodeId voter : cache_.get_metadata().select_voters(peers)) peers.erase(voter);
  return peers;
}

// A peer that has connected and then lost its disk or left, all before it could register, would
// keep the shards of a later copy waiting forever. It holds no replica, because a node gets one
// only once it has registered. A quarantine means that the metadata may have forgotten a
// registration.
Task<> SoleVoterCheck::forget_unregistered_peers() {
  std::vector<NodeId> silent_peers;
  for (const NodeId peer : list_unregistered_peers()) {
    const auto survey = co_await peer_client_.call_peer(peer, survey_method, {});
    if (absl::IsUnavailable(survey.status())) silent_peers.push_back(peer);
  }
  if (silent_peers.empty() || !context_.is_serving || context_.has_restored_cache) co_return;
  const std::vector<kv::ShardStatus> replicas = co_await stores_.list_local_replicas();
  if (std::ranges::any_of(replicas, &kv::ShardStatus::is_quarantined)) co_return;
  if (!(co_await client_.refresh_cache()).ok()) co_return;
  for (const NodeId peer : list_unregistered_peers()) {
    if (contains(silent_peers, peer)) peer_client_.transport.forget_peer(peer);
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

// A node with an empty data directory cannot register while the metadata shard is quarantined.
Task<std::optional<NodeId>> SoleVoterCheck::find_successor(NodeId peer) {
  const std::shared_ptr<const ClusterView> view = cache_.get_view();
  const NodeRecord* record = view->find_node(peer);
  if (!record) co_return std::nullopt;
  const absl::StatusOr<NodeId> node = co_await identify_member(peer_client_, record->peer_address);
  if (!node.ok() || view->find_node(*node)) co_return std::nullopt;
  co_return *node;
}

StatusTask SoleVoterCheck::add_peer_routes(NodeId peer, kv::RouteTable& routes) {
  auto survey = co_await peer_client_.call_peer(peer, survey_method, {});
  if (absl::IsUnavailable(survey.status())) {
    if (const std::optional<NodeId> successor = co_await find_successor(peer)) {
      survey = co_await peer_client_.call_peer(*successor, survey_method, {});
    }
  }
  CO_RETURN_IF_ERROR(survey.status());
  for (const kv::ShardStatus& replica : survey->replicas) routes.update_route(replica.route);
  co_return absl::OkStatus();
}

ResultTask<kv::RouteTable> SoleVoterCheck::survey_peers() {
  const auto identities = co_await run_concurrently<absl::StatusOr<NodeId>>(
      context_.options.join_addresses,
      [this](const std::string& address) { return identify_member(peer_client_, address); });
  absl::btree_set<NodeId> peers = list_peers();
  for (const absl::StatusOr<NodeId>& node : identities) {
    if (node.ok() && *node != context_.self.id) peers.insert(*node);
  }
  kv::RouteTable routes;
  for (auto peer = peers.begin(); peer != peers.end();) {
    std::vector<NodeId> batch;
    while (peer != peers.end() && batch.size() < max_concurrent_survey_count)
      batch.push_back(*peer++);
    const auto statuses = co_await run_concurrently<absl::Status>(
        batch, [&](NodeId node) { return add_peer_routes(node, routes); });
    for (const absl::Status& status : statuses) CO_RETURN_IF_ERROR(status);
  }
  if (std::ranges::includes(peers, list_peers())) co_return routes;
  co_return absl::UnavailableError("another peer has connected");
}

// A shard that has a majority on such nodes serves there, while its restored replicas stay
// quarantined. Without their records it would be unreachable, and `shard recover` would supersede
// it.
void SoleVoterCheck::record_unregistered_voters(const kv::RouteTable& peer_routes) {
  const auto is_unregistered = [this](NodeId node) {
    return cache_.get_view()->find_node(node) == nullptr;
  };
  unregistered_voters_.clear();
  for (const kv::SharedRoute& route : peer_routes.list_shared_routes()) {
    if (route->leader == NodeId{} || !has_majority(route->descriptor, is_unregistered)) continue;
    const kv::Route* known =
        stores_.get_router().get_routes().find_route(route->descriptor.range.start);
    if (known && kv::Route{known->descriptor}.is_newer_than(*route)) continue;
    for (const NodeId voter : list_voters(route->descriptor)) {
      if (is_unregistered(voter)) unregistered_voters_[voter].push_back(*route);
    }
  }
}

StatusTask SoleVoterCheck::register_voter(NodeId node, std::vector<kv::Route> routes) {
  if (cache_.get_view()->find_node(node)) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const Metadata metadata, co_await gossip_.fetch_metadata(node));
  // The version of the node's cache would hide the changes of the restored metadata shard.
  MetadataUpdate update{.routes = std::move(routes),
                        .renumber_after_version = metadata.get_version()};
  update.replaceable_nodes.emplace();
  const ClusterView view = metadata.create_view();
  if (const NodeRecord* record = view.find_node(node)) update.nodes = {*record};
  co_return co_await client_.send_update(std::move(update));
}

Task<> SoleVoterCheck::confirm_current_shards(std::vector<kv::ShardDescriptor> shards) {
  const absl::StatusOr<kv::RouteTable> routes = co_await survey_peers();
  if (!routes.ok()) {
    if (std::exchange(last_failure_, routes.status()) != routes.status()) {
      log_warning("{} shards with a restored majority wait until every member has answered: {}",
                  shards.size(), routes.status().ToString());
    }
    co_return;
  }
  record_unregistered_voters(*routes);
  std::erase_if(shards, [&](const kv::ShardDescriptor& local) {
    const kv::ShardDescriptor shard = get_newest_descriptor(*routes, local);
    return has_newer_route(*routes, shard) ||
           has_newer_route(stores_.get_router().get_routes(), shard);
  });
  co_await stores_.visit_stores([&](kv::Store& store) { store.confirm_shards(shards); });
}

}  // namespace hivegraph::cluster
