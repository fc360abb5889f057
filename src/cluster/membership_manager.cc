#include "cluster/membership_manager.h"

#include "base/logging.h"
#include "cluster/metadata_state_machine.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration reconciliation_retry_interval = 100ms;
constexpr Duration check_interval = 1s;

// Whether every shard has a leader, all of its replicas, and no voter on a removed node.
bool is_fully_rebuilt(const ClusterStatus& status) {
  absl::btree_set<NodeId> members;
  for (const NodeStatus& node : status.nodes) members.insert(node.record.id);
  return std::ranges::all_of(status.shards, [&](const ShardReport& shard) {
    return shard.is_available && !shard.is_under_replicated &&
           std::ranges::all_of(list_voters(shard.status.route.descriptor),
                               [&](NodeId voter) { return members.contains(voter); });
  });
}

}  // namespace

MembershipManager::MembershipManager(NodeContext& context, PeerClient& peer_client,
                                     NodeFiles& node_files, MetadataCache& cache,
                                     MetadataClient& client, StatusCollector& collector)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      cache_(cache),
      client_(client),
      collector_(collector),
      registrar_(context, peer_client, cache, client),
      has_retired_stores_(node_files.directory.has_retired_stores()) {
  cache.add_listener([this](bool /*has_view_changed*/) { update_serving_state(); });
}

void MembershipManager::update_serving_state() {
  const NodeRecord* record = cache_.get_view()->find_node(context_.self.id);
  context_.is_serving =
      context_.phase == NodePhase::Running && record && record->state != NodeState::Removed;
}

void MembershipManager::publish_record() {
  if (context_.is_serving) spawn_and_ignore_result(registrar_.register_node());
}

Task<> MembershipManager::maintain_membership() {
  spawn_task(reconcile_restored_cache());
  while (true) {
    refresh_if_metadata_voter();
    if (client_.has_unconfirmed_names()) spawn_and_ignore_result(client_.refresh_cache());
    const absl::Status status = co_await registrar_.register_node();
    if (!status.ok()) log_warning("cannot register with the metadata shard: {}", status.ToString());
    co_await leave_if_replaced();
    forget_removed_nodes();
    co_await remove_retired_stores();
    co_await sleep_for(context_.reactor, check_interval);
  }
}

// A restored metadata shard reuses versions, so gossip would leave this cache different for good.
// Its routes must reach the shard for `shard recover` to supersede those of lost splits and merges.
Task<> MembershipManager::reconcile_restored_cache() {
  while (context_.has_restored_cache) {
    // The refresh shows whether the members have removed this node.
    if (context_.is_serving && (co_await client_.refresh_cache()).ok() && context_.is_serving) {
      const Metadata& metadata = cache_.get_metadata();
      const MetadataUpdate update{.routes = metadata.get_routes().list_routes(),
                                  .renumber_after_version = metadata.get_version()};
      context_.has_restored_cache = !(co_await client_.send_update(update)).ok();
    }
    co_await sleep_for(context_.reactor, reconciliation_retry_interval);
  }
}

// A writer reads its update back and gossips it, unless it fails first.
void MembershipManager::refresh_if_metadata_voter() {
  const kv::Route* route = cache_.get_metadata().get_routes().find_route(metadata_key);
  if (route && route->descriptor.configuration.find_member(context_.self.id)) {
    spawn_and_ignore_result(client_.refresh_cache());
  }
}

// A replaced identity runs again if its data directory is restored, or if a new node took its
// address while it was down. Its replicas can still be needed for a majority.
Task<> MembershipManager::leave_if_replaced() {
  const NodeRecord* record = cache_.get_view()->find_node(context_.self.id);
  if (!record || !record->is_replaced) co_return;
  bool is_needed = true;
  co_await collector_.inspect_status([&, id = context_.self.id](const ClusterStatus& status) {
    is_needed = !find_dependent_shards(status, id).empty();
  });
  if (!is_needed) {
    context_.runtime.request_stop(absl::DataLossError("a newer identity has replaced this store"));
  }
}

// A removed node's log position is kept while a shard counts on that node.
void MembershipManager::forget_removed_nodes() {
  const MetadataVersion version = cache_.get_metadata().get_version();
  if (!context_.is_serving || std::exchange(checked_version_, version) == version) return;
  absl::btree_set<NodeId> removed_nodes;
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    if (node.state == NodeState::Removed && !forgotten_nodes_.contains(node.id)) {
      removed_nodes.insert(node.id);
    }
  }
  if (removed_nodes.empty()) return;

  const absl::btree_set<NodeId> voters = cache_.get_metadata().select_voters(removed_nodes);
  has_removed_voter_ = !voters.empty();
  for (const NodeId voter : voters) removed_nodes.erase(voter);
  for (const NodeId node : removed_nodes) peer_client_.transport.forget_peer(node);
  forgotten_nodes_.merge(removed_nodes);
}

// The cached routes are only hints, so the leaders must confirm that the replicas were rebuilt.
Task<> MembershipManager::remove_retired_stores() {
  if (!has_retired_stores_ || !context_.is_serving || has_removed_voter_) co_return;
  const std::shared_ptr<const ClusterView> view = cache_.get_view();
  // Otherwise the retired store is of another cluster, and can be the last copy of its data.
  const bool was_member = std::ranges::any_of(view->nodes, [this](const NodeRecord& node) {
    return node.state == NodeState::Removed && context_.self.replaces(node);
  });
  if (!was_member) co_return;
  bool is_rebuilt = false;
  co_await collector_.inspect_status(
      [&](const ClusterStatus& status) { is_rebuilt = is_fully_rebuilt(status); });
  if (!is_rebuilt) co_return;
  has_retired_stores_ = false;
  const absl::Status status = co_await run_job(node_files_.executor, context_.reactor, [&] {
    return node_files_.directory.remove_retired_stores(*view);
  });
  if (!status.ok()) log_warning("cannot remove a retired store: {}", status.ToString());
}

}  // namespace hivegraph::cluster
