#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <vector>

#include "base/types.h"

namespace hivegraph::kv {

// Arranges the nodes of a cluster in a square. Any node is two steps away along rows and columns,
// so each needs only about 2 * sqrt(node count) peers. See journal/scaling.md.
class NodeGrid {
 public:
  // The nodes that share a row or a column with both the local node and a destination, in order of
  // preference. They are equal if the last row lacks one of them.
  using Proxies = std::array<NodeId, 2>;

  // Every destination is reached directly.
  NodeGrid() = default;
  // `nodes` should be the same on every node; a difference costs only further connections.
  NodeGrid(std::span<const NodeId> nodes, NodeId local_node);

  // Returns null if `destination` is unknown or is in the local node's row or column.
  const Proxies* find_proxies(NodeId destination) const {
    if (proxies_.empty()) return nullptr;
    const auto entry = proxies_.find(destination);
    return entry == proxies_.end() ? nullptr : &entry->second;
  }
  // The other nodes of the local node's row and column.
  std::span<const NodeId> get_neighbors() const { return neighbors_; }

 private:
  std::vector<NodeId> neighbors_;
  absl::flat_hash_map<NodeId, Proxies> proxies_;
};

}  // namespace hivegraph::kv
