#include "cluster/cluster_view.h"

#include <algorithm>

namespace hivegraph::cluster {

const NodeRecord* ClusterView::find_node(NodeId id) const {
  const auto node = std::ranges::lower_bound(nodes, id, {}, &NodeRecord::id);
  return node != nodes.end() && node->id == id ? &*node : nullptr;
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
  if (matches.size() == 1 || is_removed) return matches.front();
  return absl::InvalidArgumentError(fmt::format("nodes {} have the address '{}'; specify an ID",
                                                fmt::join(matches, " and "), address_or_id));
}

}  // namespace hivegraph::cluster
