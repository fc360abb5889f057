#include "cluster/cluster_view.h"

#include <algorithm>

#include "base/containers.h"

namespace hivegraph::cluster {

std::optional<uint16_t> ClusterView::find_name_index(NameId id) const {
  const auto position = std::ranges::find(name_ids, id);
  if (position == name_ids.end()) return std::nullopt;
  return static_cast<uint16_t>(position - name_ids.begin());
}

const NodeRecord* ClusterView::find_node(NodeId id) const {
  const auto node = std::ranges::lower_bound(nodes, id, {}, &NodeRecord::id);
  return node != nodes.end() && node->id == id ? &*node : nullptr;
}

std::vector<NodeId> ClusterView::list_identities(NodeId id) const {
  std::vector<NodeId> identities = {id};
  const bool includes_successors = find_node(id)->is_replaced;
  for (size_t index = 0; index < identities.size(); ++index) {
    const NodeRecord& known = *find_node(identities[index]);
    for (const NodeRecord& other : nodes) {
      const bool is_linked = (other.is_replaced && known.replaces(other)) ||
                             (includes_successors && known.is_replaced && other.replaces(known));
      if (is_linked && !contains(identities, other.id)) identities.push_back(other.id);
    }
  }
  return identities;
}

absl::StatusOr<NodeId> ClusterView::resolve_node(std::string_view address_or_id,
                                                 bool is_removed) const {
  std::vector<NodeId> matches;
  for (const NodeRecord& node : nodes) {
    if ((node.state == NodeState::Removed) == is_removed && node.has_address_or_id(address_or_id)) {
      matches.push_back(node.id);
    }
  }
  if (matches.empty()) {
    return absl::NotFoundError(fmt::format("no node has the address or ID '{}'", address_or_id));
  }
  if (matches.size() == 1 || is_removed) {
    return std::ranges::min(matches, {}, [this](NodeId id) { return find_node(id)->is_replaced; });
  }
  return absl::InvalidArgumentError(fmt::format("nodes {} have the address '{}'; specify an ID",
                                                fmt::join(matches, " and "), address_or_id));
}

}  // namespace hivegraph::cluster
