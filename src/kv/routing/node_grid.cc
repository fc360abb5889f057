#include "kv/routing/node_grid.h"

#include <algorithm>
#include <cmath>

namespace hivegraph::kv {

NodeGrid::NodeGrid(std::span<const NodeId> nodes, NodeId local_node) {
  const size_t local_index = std::ranges::find(nodes, local_node) - nodes.begin();
  if (local_index == nodes.size()) return;
  const auto column_count = static_cast<size_t>(std::ceil(std::sqrt(nodes.size())));
  const size_t local_column = local_index % column_count;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const size_t column = index % column_count;
    const size_t row_proxy = local_index - local_column + column;
    const size_t column_proxy = index - column + local_column;
    if (row_proxy == index || column_proxy == index) {
      if (index != local_index) neighbors_.push_back(nodes[index]);
      continue;
    }
    proxies_[nodes[index]] = {nodes[row_proxy < nodes.size() ? row_proxy : column_proxy],
                              nodes[column_proxy < nodes.size() ? column_proxy : row_proxy]};
  }
}

}  // namespace hivegraph::kv
