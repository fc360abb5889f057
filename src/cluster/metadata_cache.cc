#include "cluster/metadata_cache.h"

#include "base/logging.h"
#include "cluster/name_registry.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration min_save_interval = 250ms;
// The file is written whole. Routes are only hints, so they cause at most 150 KB of writes a
// second.
constexpr Duration save_interval_per_route = 1ms;
constexpr size_t copied_changes_per_step = 4096;

// The node can have acknowledged writes under a name that a restored metadata shard lacks. It keeps
// the name, also on disk, until MetadataClient has returned it to the shard.
SharedChange add_cached_names(SharedChange change, const ClusterSettings& cached) {
  if (!change->settings) return change;
  ClusterSettings settings = retain_cached_names(*change->settings, cached);
  if (settings == *change->settings) return change;
  return std::make_shared<const MetadataChange>(
      change->version, std::make_shared<const ClusterSettings>(std::move(settings)));
}

}  // namespace

MetadataCache::MetadataCache(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                             ReactorStores& stores)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      stores_(stores),
      views_(context.runtime.get_reactor_count(), std::make_shared<const ClusterView>()) {}

absl::Status MetadataCache::load_copy() {
  ASSIGN_OR_RETURN(const auto page, node_files_.load_record<ChangePage>(metadata_file_name));
  if (page.changes.empty()) return absl::OkStatus();
  apply_changes(page);
  RETURN_IF_ERROR(validate_cluster_version());
  publish_membership();
  std::ranges::fill(views_, views_.front());
  return absl::OkStatus();
}

StatusTask MetadataCache::become_member() {
  CO_RETURN_IF_ERROR(validate_cluster_version());
  CO_RETURN_IF_ERROR(co_await save_copy());
  publish_membership();
  co_return absl::OkStatus();
}

absl::Status MetadataCache::validate_cluster_version() const {
  return context_.self.supported_versions.validate_version(metadata_.get_settings().cluster_version,
                                                           "this node");
}

void MetadataCache::publish_membership() {
  is_member_ = true;
  peer_client_.transport.set_cluster_id(metadata_.get_settings().cluster_id);
  publish_routes(metadata_.get_routes().list_shared_routes());
  publish_view();
}

void MetadataCache::apply_changes(const ChangePage& page) {
  std::vector<kv::SharedRoute> routes;
  bool has_view_changed = false;
  for (const SharedChange& received_change : page.changes) {
    const SharedChange change =
        add_cached_names(context_.options.intern_change(received_change), metadata_.get_settings());
    if (!metadata_.apply_change(change)) continue;
    if (change->route) routes.push_back(change->route);
    has_view_changed |= change->node || change->settings;
    if (change->node && change->node->id != context_.self.id) {
      peer_client_.transport.set_peer_address(change->node->id, change->node->peer_address);
    }
  }
  if (!is_member_ || (routes.empty() && !has_view_changed)) return;
  publish_routes(std::move(routes));
  if (has_view_changed) publish_view();
  if (!is_saving_) spawn_task(save_changes());
  for (Callback<bool>& listener : listeners_) listener(has_view_changed);
}

void MetadataCache::publish_view() {
  if (const absl::Status status = validate_cluster_version(); !status.ok()) {
    context_.runtime.request_stop(status);
  }
  peer_client_.transport.set_cluster_version(metadata_.get_settings().cluster_version);
  views_.front() = std::make_shared<const ClusterView>(metadata_.create_view());
  for (size_t index = 1; index < views_.size(); ++index) {
    context_.runtime.get_reactor(index).post(
        [this, index, view = views_.front()] { views_[index] = view; });
  }
  publish_grid();
}

void MetadataCache::publish_grid() {
  std::vector<NodeId> nodes;
  size_t router_count = 0;
  kv::Router::FullNodes full_nodes;
  for (const NodeRecord& node : views_.front()->nodes) {
    if (node.state == NodeState::Removed) continue;
    nodes.push_back(node.id);
    router_count += node.reactor_count;
    if (node.is_disk_full) full_nodes.emplace(node.id, node.client_address);
  }
  if (nodes.size() <= context_.options.max_direct_node_count) nodes.clear();
  const kv::NodeGrid grid(nodes, context_.self.id);
  for (size_t index = 0; index < views_.size(); ++index) {
    context_.runtime.get_reactor(index).post([this, index, grid, router_count, full_nodes] {
      kv::Router& router = stores_.node_store.get_store(index).get_router();
      router.set_grid(grid);
      router.set_router_count(router_count);
      router.set_full_nodes(full_nodes);
    });
  }
}

void MetadataCache::publish_routes(std::vector<kv::SharedRoute> routes) {
  const auto shared_routes =
      std::make_shared<const std::vector<kv::SharedRoute>>(std::move(routes));
  for (size_t index = 0; index < views_.size(); ++index) {
    context_.runtime.get_reactor(index).post([this, index, shared_routes] {
      kv::Router& router = stores_.node_store.get_store(index).get_router();
      for (const kv::SharedRoute& route : *shared_routes) router.update_route(route);
    });
  }
}

Task<ChangePage> MetadataCache::copy_changes() {
  ChangePage copy = metadata_.list_changes(0);
  while (copy.has_more) {
    co_await sleep_for(context_.reactor, 0s);
    ChangePage page = metadata_.list_changes(copy.changes.back()->version, copied_changes_per_step);
    std::ranges::move(page.changes, std::back_inserter(copy.changes));
    copy.has_more = page.has_more;
  }
  co_return copy;
}

StatusTask MetadataCache::save_copy() {
  ChangePage copy = co_await copy_changes();
  co_return co_await node_files_.save_record(metadata_file_name, std::move(copy));
}

Task<> MetadataCache::save_changes() {
  is_saving_ = true;
  MetadataVersion saved_version = 0;
  while (saved_version != metadata_.get_version()) {
    saved_version = metadata_.get_version();
    const std::shared_ptr<const ClusterView> saved_view = get_view();
    const absl::Status status = co_await save_copy();
    if (!status.ok()) log_warning("cannot save the metadata: {}", status.ToString());
    const auto route_count = static_cast<int64_t>(metadata_.get_routes().get_interval_count());
    const MonotonicTime route_save_time =
        context_.reactor.get_time() + save_interval_per_route * route_count;
    co_await sleep_for(context_.reactor, min_save_interval);
    while (get_view() == saved_view && context_.reactor.get_time() < route_save_time) {
      co_await sleep_for(context_.reactor, min_save_interval);
    }
  }
  is_saving_ = false;
}

}  // namespace hivegraph::cluster
