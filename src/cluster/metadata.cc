#include "cluster/metadata.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/containers.h"
#include "cluster/name_registry.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

bool is_replaceable(const MetadataUpdate& update, NodeId node) {
  return !update.replaceable_nodes || contains(*update.replaceable_nodes, node);
}

absl::Status create_name(ClusterSettings& settings, const std::string& name,
                         std::optional<NameId> id) {
  if (contains(settings.names, name)) return absl::OkStatus();
  if (settings.names.size() >= max_name_count) {
    return absl::FailedPreconditionError(
        fmt::format("cannot create '{}': the limit is {} names", name, max_name_count));
  }
  if (id && contains(settings.list_name_ids(), *id)) {
    return absl::FailedPreconditionError(
        fmt::format("cannot create '{}': another name has the ID {}", name, *id));
  }
  append_name(settings, name, id.value_or(hash_name(name)));
  return absl::OkStatus();
}

// These names can have data, so they keep their IDs and may exceed `max_name_count`.
void restore_names(ClusterSettings& settings, const ClusterSettings& cached) {
  for (size_t index = 0; index < cached.names.size(); ++index) {
    const std::string& name = cached.names[index];
    if (!contains(settings.names, name)) append_name(settings, name, cached.get_name_id(index));
  }
}

}  // namespace

std::vector<NameId> ClusterSettings::list_name_ids() const {
  std::vector<NameId> ids(names.size());
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = get_name_id(index);
  return ids;
}

absl::Status Metadata::apply_update(const MetadataUpdate& update, MetadataVersion min_version) {
  if (settings_.cluster_id == 0 && !update.settings) {
    return absl::NotFoundError("the metadata is empty");
  }
  if (update.node_state) RETURN_IF_ERROR(validate_removal(update.node_state->first));
  if (!update.settings) RETURN_IF_ERROR(validate_registration(update));
  if (update.settings || update.name) {
    ASSIGN_OR_RETURN(ClusterSettings settings, merge_settings(update));
    set_settings(std::move(settings), min_version);
  }
  for (NodeRecord node : update.nodes) {
    const NodeState inherited_state = update.settings ? node.state : get_inherited_state(node);
    for (const NodeId id : list_replaced_nodes(node)) {
      if (!is_replaceable(update, id)) continue;
      NodeRecord replaced = *find_node(id);
      replaced.state = NodeState::Removed;
      replaced.is_replaced = true;
      merge_node(std::move(replaced), min_version);
    }
    node.state = std::max(node.state, inherited_state);
    merge_node(std::move(node), min_version);
  }
  if (update.node_state) {
    NodeRecord node = *find_node(update.node_state->first);
    node.state = update.node_state->second;
    merge_node(std::move(node), min_version);
  }
  if (!update.nodes.empty() || update.node_state) raise_cluster_version(min_version);
  for (const kv::Route& route : update.routes) {
    const auto is_older = [&](const kv::SharedRoute& known) {
      return !known || route.is_newer_than(*known);
    };
    if (std::ranges::any_of(routes_.list_overlapping_routes(route.descriptor.range), is_older)) {
      append_change({.route = std::make_shared<const kv::Route>(route)}, min_version);
    }
  }
  if (update.renumber_after_version) {
    renumber_changes(std::max(min_version, *update.renumber_after_version + 1));
  }
  return absl::OkStatus();
}

absl::Status Metadata::validate_registration(const MetadataUpdate& update) const {
  for (const NodeRecord& node : update.nodes) {
    RETURN_IF_ERROR(node.supported_versions.validate_version(settings_.cluster_version,
                                                             "node " + node.client_address));
    for (const NodeId id : list_replaced_nodes(node)) {
      if (is_replaceable(update, id)) continue;
      return absl::FailedPreconditionError(
          fmt::format("node {} would replace node {}, which may be running", node.id, id));
    }
  }
  return absl::OkStatus();
}

std::vector<NodeId> Metadata::list_replaced_nodes(const NodeRecord& node) const {
  std::vector<NodeId> replaced_nodes;
  if (find_node(node.id) || node.state == NodeState::Removed) return replaced_nodes;
  for (const auto& [id, version] : node_versions_) {
    const NodeRecord& other = *changes_.at(version)->node;
    if (other.state != NodeState::Removed && node.replaces(other)) replaced_nodes.push_back(id);
  }
  return replaced_nodes;
}

// An operator stops the process after its decommission, whichever ID it has by then.
NodeState Metadata::get_inherited_state(const NodeRecord& node) const {
  if (find_node(node.id)) return NodeState::Active;
  const std::vector<NodeId> replaced_nodes = list_replaced_nodes(node);
  const NodeRecord* predecessor = find_node(node.predecessor);
  if (replaced_nodes.empty() && predecessor && !predecessor->is_replaced) return predecessor->state;
  NodeState state = NodeState::Active;
  for (const NodeId id : replaced_nodes) state = std::max(state, find_node(id)->state);
  return state;
}

absl::Status Metadata::validate_removal(NodeId id) const {
  const NodeRecord* removed_node = find_node(id);
  if (!removed_node) return absl::InvalidArgumentError(fmt::format("node {} is unknown", id));
  if (removed_node->state != NodeState::Active) return absl::OkStatus();
  absl::btree_set<std::string> domains;
  for (const NodeRecord& node : list_nodes()) {
    if (node.id != id && node.state == NodeState::Active) domains.insert(node.failure_domain);
  }
  if (domains.size() >= settings_.replication_factor) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("without node {}, {} failure domains would remain for {} replicas",
                  removed_node->client_address, domains.size(), settings_.replication_factor));
}

absl::StatusOr<ClusterSettings> Metadata::merge_settings(const MetadataUpdate& update) const {
  ClusterSettings merged = settings_.cluster_id == 0 ? *update.settings : settings_;
  if (update.settings) {
    merged.cluster_version = std::max(merged.cluster_version, update.settings->cluster_version);
    restore_names(merged, *update.settings);
  }
  if (update.name) RETURN_IF_ERROR(create_name(merged, *update.name, update.name_id));
  return merged;
}

void Metadata::set_settings(ClusterSettings settings, MetadataVersion min_version) {
  if (settings == settings_) return;
  append_change({.settings = std::make_shared<ClusterSettings>(std::move(settings))}, min_version);
}

void Metadata::merge_node(NodeRecord node, MetadataVersion min_version) {
  if (const NodeRecord* known = find_node(node.id)) {
    node.state = std::max(node.state, known->state);
    if (known->state == NodeState::Removed || node == *known) return;
  }
  append_change({.node = std::make_shared<NodeRecord>(std::move(node))}, min_version);
}

void Metadata::raise_cluster_version(MetadataVersion min_version) {
  absl::btree_set<rpc::ClusterVersion> max_versions;
  for (const auto& [id, version] : node_versions_) {
    const NodeRecord& node = *changes_.at(version)->node;
    if (node.state != NodeState::Removed) max_versions.insert(node.supported_versions.max_version);
  }
  if (max_versions.empty()) return;
  ClusterSettings settings = settings_;
  settings.cluster_version = std::max(settings.cluster_version, *max_versions.begin());
  set_settings(std::move(settings), min_version);
}

void Metadata::renumber_changes(MetadataVersion min_version) {
  const ChangePage page = list_all_changes();
  for (const auto& change : page.changes) append_change(*change, min_version);
}

void Metadata::append_change(MetadataChange change, MetadataVersion min_version) {
  change.version = std::max(version_ + 1, min_version);
  apply_change(std::make_shared<const MetadataChange>(std::move(change)));
}

bool Metadata::apply_change(const std::shared_ptr<const MetadataChange>& change) {
  if (change->version <= version_) return false;
  version_ = change->version;
  const auto supersede = [this](MetadataVersion& record_version) {
    changes_.erase(std::exchange(record_version, version_));
  };
  if (change->settings) {
    settings_ = *change->settings;
    supersede(settings_version_);
  }
  if (change->node) supersede(node_versions_[change->node->id]);
  changes_.emplace(version_, change);
  if (change->route) apply_route(change->route);
  return true;
}

void Metadata::apply_route(const kv::SharedRoute& route) {
  const kv::ShardDescriptor& shard = route->descriptor;
  erase_route(shard);
  route_versions_[{shard.id, shard.epoch}] = version_;
  for (const NodeId voter : list_voters(shard)) ++voter_counts_[voter];
  std::vector<kv::SharedRoute> affected_routes = routes_.list_overlapping_routes(shard.range);
  affected_routes.push_back(route);
  routes_.update_route(route);
  for (const kv::SharedRoute& other : affected_routes) {
    if (other && is_superseded(other->descriptor)) erase_route(other->descriptor);
  }
}

void Metadata::erase_route(const kv::ShardDescriptor& shard) {
  const auto version = route_versions_.extract({shard.id, shard.epoch});
  if (!version) return;
  for (const NodeId voter : list_voters(changes_.at(version.mapped())->route->descriptor)) {
    if (--voter_counts_[voter] == 0) voter_counts_.erase(voter);
  }
  changes_.erase(version.mapped());
}

// A route from before a split stays until both halves are known, so that no key lacks a route.
bool Metadata::is_superseded(const kv::ShardDescriptor& shard) const {
  for (std::string_view key = shard.range.start; key < shard.range.end;) {
    const kv::ShardDescriptor& owner = routes_.find_route(key)->descriptor;
    if (owner.id == shard.id && owner.epoch == shard.epoch) return false;
    key = owner.range.end;
  }
  return true;
}

MetadataUpdate Metadata::export_update() const {
  return {.settings = settings_,
          .nodes = list_nodes(),
          .routes = routes_.list_routes(),
          .replaceable_nodes = std::vector<NodeId>()};
}

ChangePage Metadata::list_changes(MetadataVersion after_version, size_t max_change_count) const {
  ChangePage page;
  auto change = changes_.upper_bound(after_version);
  for (; change != changes_.end() && page.changes.size() < max_change_count; ++change) {
    page.changes.push_back(change->second);
  }
  page.has_more = change != changes_.end();
  return page;
}

bool Metadata::includes_descriptor(const kv::ShardDescriptor& descriptor) const {
  const kv::Route* known = routes_.find_route(descriptor.range.start);
  return known && std::pair(known->descriptor.epoch, known->descriptor.configuration.version) >=
                      std::pair(descriptor.epoch, descriptor.configuration.version);
}

absl::btree_set<NodeId> Metadata::select_voters(absl::btree_set<NodeId> nodes) const {
  absl::erase_if(nodes, [this](NodeId node) { return !voter_counts_.contains(node); });
  return nodes;
}

absl::btree_set<NodeId> Metadata::list_all_voters() const {
  absl::btree_set<NodeId> voters;
  for (const auto& [voter, count] : voter_counts_) voters.insert(voter);
  return voters;
}

const NodeRecord* Metadata::find_node(NodeId id) const {
  const auto version = node_versions_.find(id);
  return version == node_versions_.end() ? nullptr : &*changes_.at(version->second)->node;
}

std::vector<NodeRecord> Metadata::list_nodes() const {
  std::vector<NodeRecord> nodes;
  nodes.reserve(node_versions_.size());
  for (const auto& [id, version] : node_versions_) nodes.push_back(*changes_.at(version)->node);
  return nodes;
}

ClusterView Metadata::create_view() const {
  return {.cluster_id = settings_.cluster_id,
          .cluster_version = settings_.cluster_version,
          .replication_factor = settings_.replication_factor,
          .nodes = list_nodes(),
          .names = settings_.names,
          .name_ids = settings_.list_name_ids()};
}

}  // namespace hivegraph::cluster
