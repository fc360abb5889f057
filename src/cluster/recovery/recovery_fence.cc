#include "cluster/recovery/recovery_fence.h"

#include <absl/container/btree_set.h>

#include "base/logging.h"
#include "cluster/gossip.h"
#include "cluster/message_types.h"
#include "cluster/metadata_state_machine.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::cluster {
namespace {

using Routes = std::vector<kv::Route>;

struct ExchangeRequest {
  rpc::ClusterId cluster_id = 0;
  Routes routes;
};

constexpr PeerMethod<ExchangeRequest, Routes> exchange_method{
    message_types::exchange_recovered_routes, 10s};
constexpr std::string_view record_file_name = "recoveries";
constexpr Duration startup_exchange_timeout = 1s;
constexpr Duration exchange_poll_interval = 2ms;
constexpr Duration reconciliation_retry_interval = 100ms;
constexpr size_t max_join_address_count = 8;

absl::Status mark_store_as_kept(FileSystem& file_system, const std::string& marker_path) {
  return file_system.write_file(
      marker_path, "This store can hold writes that `hivegraph shard recover` has lost.\n");
}

}  // namespace

RecoveryFence::RecoveryFence(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                             ReactorStores& stores, MetadataCache& cache, MetadataClient& client)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      stores_(stores),
      cache_(cache),
      client_(client) {
  const absl::StatusOr<Record> record = node_files.load_record<Record>(record_file_name);
  if (record.ok()) {
    for (const kv::Route& route : record->routes) record_route(route);
    needs_reconciliation_ = record->needs_metadata_reconciliation;
  } else {
    log_warning("the peers must supply the recovered routes: {}", record.status().ToString());
  }
  peer_client.set_handler(exchange_method, [this](NodeId, ExchangeRequest request) {
    return serve_exchange(request.cluster_id, std::move(request.routes));
  });
  peer_client.endpoint.add_peer_listener([this](NodeId node, rpc::PeerEvent event) {
    if (event == rpc::PeerEvent::Up && cache_.is_member()) start_exchange(exchange_routes(node));
  });
}

bool RecoveryFence::record_route(const kv::Route& route) {
  const auto level =
      static_cast<uint32_t>(1 + (route.descriptor.epoch / kv::recovery_epoch_increment));
  const bool is_level_new = routes_by_level_.try_emplace(level, route).second;
  return routes_.update_route(route) || is_level_new;
}

Routes RecoveryFence::list_recorded_routes() const {
  Routes routes = routes_.list_routes();
  for (const auto& [level, route] : routes_by_level_) routes.push_back(route);
  return routes;
}

uint32_t RecoveryFence::get_recovery_level(uint32_t peer_level) const {
  if (routes_by_level_.empty()) return 1;
  const uint32_t level = routes_by_level_.rbegin()->first;
  return peer_level > 1 && peer_level < level && !routes_by_level_.contains(peer_level) ? 1 : level;
}

void RecoveryFence::start_exchanges() {
  const std::vector<NodeId> gossip_peers = list_gossip_peers(*cache_.get_view(), context_.self.id);
  absl::btree_set<NodeId> peers(gossip_peers.begin(), gossip_peers.end());
  for (const NodeId node : stores_.node_store.get_recovered_peers()) peers.insert(node);
  for (const NodeId node : peers) start_exchange(exchange_routes(node));
  // Every node that this one knows can have been replaced while it was down.
  const std::vector<std::string>& addresses = context_.options.join_addresses;
  for (size_t index = 0; index < std::min(addresses.size(), max_join_address_count); ++index) {
    start_exchange(exchange_with_address(addresses[index]));
  }
}

Task<> RecoveryFence::wait_for_exchanges() {
  const MonotonicTime deadline = last_exchange_start_time_ + startup_exchange_timeout;
  while (pending_exchange_count_ > 0 && context_.reactor.get_time() < deadline) {
    co_await sleep_for(context_.reactor, exchange_poll_interval);
  }
  co_await apply_routes(routes_.list_routes());
  spawn_task(reconcile_metadata());
}

void RecoveryFence::start_exchange(StatusTask exchange) {
  ++pending_exchange_count_;
  last_exchange_start_time_ = context_.reactor.get_time();
  spawn_task(std::move(exchange), [this](const absl::Status&) { --pending_exchange_count_; });
}

StatusTask RecoveryFence::exchange_with_address(std::string address) {
  CO_ASSIGN_OR_RETURN(const NodeId node,
                      co_await identify_member(peer_client_, std::move(address)));
  co_return co_await exchange_routes(node);
}

StatusTask RecoveryFence::exchange_routes(NodeId node) {
  if (node == context_.self.id) co_return absl::OkStatus();
  const ExchangeRequest request{cache_.get_view()->cluster_id, list_recorded_routes()};
  CO_ASSIGN_OR_RETURN(Routes routes,
                      co_await peer_client_.call_peer(node, exchange_method, request));
  co_await add_routes(std::move(routes));
  co_return absl::OkStatus();
}

ResultTask<Routes> RecoveryFence::serve_exchange(rpc::ClusterId cluster_id, Routes routes) {
  if (!cache_.is_member() || cluster_id != cache_.get_view()->cluster_id) {
    co_return absl::UnavailableError(fmt::format("the node is not in cluster {}", cluster_id));
  }
  co_await add_routes(std::move(routes));
  co_return list_recorded_routes();
}

Task<> RecoveryFence::add_routes(Routes routes) {
  std::erase_if(routes, [this](const kv::Route& route) { return !record_route(route); });
  if (routes.empty()) co_return;
  log_warning("`shard recover` has rebuilt {} shards; their earlier replicas do not serve",
              routes.size());
  co_await apply_routes(routes);
  for (const kv::Route& route : routes) {
    needs_reconciliation_ |= route.descriptor.range.contains(metadata_key);
  }
  spawn_task(reconcile_metadata());
  for (const NodeId node : list_gossip_peers(*cache_.get_view(), context_.self.id)) {
    spawn_and_ignore_result(exchange_routes(node));
  }
  co_await keep_stores_retired_before(std::move(routes));
  co_await save_record();
}

// Such a store can hold the only copy of the writes that the recovery has lost.
Task<> RecoveryFence::keep_stores_retired_before(Routes routes) {
  const auto lacks_route = [&](const std::string& path) {
    const auto record = read_record_file<Record>(node_files_.file_system,
                                                 fmt::format("{}/{}", path, record_file_name));
    if (!record.ok()) return true;
    kv::RouteTable known_routes;
    for (const kv::Route& route : record->routes) known_routes.update_route(route);
    return std::ranges::any_of(
        routes, [&](const kv::Route& route) { return known_routes.update_route(route); });
  };
  const auto paths = co_await keep_retired_stores(node_files_, lacks_route);
  if (!paths.ok()) log_warning("cannot mark a retired store: {}", paths.status().ToString());
}

Task<> RecoveryFence::apply_routes(Routes routes) {
  if (routes.empty()) co_return;
  bool has_superseded_replica = false;
  // The descending order ends on the calling reactor.
  for (size_t index = context_.runtime.get_reactor_count(); index-- > 0;) {
    co_await switch_to(context_.runtime.get_reactor(index));
    has_superseded_replica |= stores_.node_store.get_store(index).fence_replicas(routes);
  }
  has_superseded_replica_ |= has_superseded_replica;
}

Task<> RecoveryFence::save_record() {
  const Record record{list_recorded_routes(), needs_reconciliation_ || is_reconciling_};
  absl::Status status;
  // The store can be retired before it has saved those replicas. Its record would then show that it
  // knew of the recovery, so keep_stores_retired_before() would skip it.
  if (has_superseded_replica_) {
    status = co_await run_job(node_files_.executor, context_.reactor, [this] {
      return mark_store_as_kept(node_files_.file_system,
                                node_files_.directory.get_path(kept_store_file_name));
    });
  }
  if (status.ok()) status = co_await node_files_.save_record(record_file_name, record);
  if (!status.ok()) log_warning("cannot save the recovered routes: {}", status.ToString());
}

// A cache that has followed the lost metadata shard can hold records that the recovered one lacks,
// and a version that hides the recovered one's changes. Renumbering sends it every record again.
Task<> RecoveryFence::reconcile_metadata() {
  if (!needs_reconciliation_ || std::exchange(is_reconciling_, true)) co_return;
  const Metadata& metadata = cache_.get_metadata();
  MetadataUpdate update{.settings = metadata.get_settings()};
  while (std::exchange(needs_reconciliation_, false)) {
    update.renumber_after_version = metadata.get_version();
    if ((co_await client_.send_update(update)).ok()) continue;
    needs_reconciliation_ = true;
    co_await sleep_for(context_.reactor, reconciliation_retry_interval);
  }
  is_reconciling_ = false;
  co_await save_record();
}

ResultTask<std::vector<std::string>> keep_retired_stores(
    NodeFiles& node_files, std::function<bool(const std::string& path)> is_selected) {
  const auto mark_stores = [&]() -> absl::StatusOr<std::vector<std::string>> {
    ASSIGN_OR_RETURN(auto paths, node_files.directory.list_retired_stores());
    std::erase_if(paths, std::not_fn(is_selected));
    for (const std::string& path : paths) {
      RETURN_IF_ERROR(mark_store_as_kept(node_files.file_system,
                                         fmt::format("{}/{}", path, kept_store_file_name)));
    }
    return paths;
  };
  co_return co_await run_job(node_files.executor, node_files.reactor, mark_stores);
}

ResultTask<NodeId> identify_member(PeerClient& peer_client, std::string address) {
  CO_ASSIGN_OR_RETURN(const rpc::PeerIdentity identity,
                      co_await peer_client.identify_peer(address));
  if (identity.cluster_id != peer_client.transport.get_cluster_id()) {
    co_return absl::FailedPreconditionError(fmt::format("{} is not in this cluster", address));
  }
  co_return identity.node;
}

}  // namespace hivegraph::cluster
