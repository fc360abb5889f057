#include "cluster/cluster_view.h"

#include <algorithm>

namespace hivegraph::cluster {

const NodeRecord* ClusterView::find_node(NodeId id) const {
  const auto node = std::ranges::lower_bound(nodes, id, {}, &NodeRecord::id);
  return node != nodes.end() && node->id == id ? &*node : nullptr;
}

absl::StatusOr<NodeId> ClusterView::resolve_node(std::string_view address_or_id,
                                                 bool is_removed) const {
  for (const NodeRecord& node : nodes) {
    if ((node.state == NodeState::Removed) != is_removed) continue;
    if (node.client_address == address_or_id || node.peer_address == address_or_id ||
        std::to_string(format_as(node.id)) == address_or_id) {
      return node.id;
    }
  }
  return absl::NotFoundError(fmt::format("no node has the address or ID '{}'", address_or_id));
}

}  // namespace hivegraph::cluster
