#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "cluster/node_record.h"

namespace hivegraph::cluster {

inline constexpr size_t max_name_count = 1024;

// An immutable copy of the membership and the name registry. It can be stale.
struct ClusterView {
  uint64_t cluster_id = 0;  // Zero until the node is a member of an initialized cluster.
  rpc::ClusterVersion cluster_version = 0;
  uint32_t replication_factor = 0;
  std::vector<NodeRecord> nodes;  // Ordered by ID. Includes removed nodes.
  // Append-only. A name's index identifies it on every node. Names are case-sensitive.
  std::vector<std::string> names;

  std::optional<uint16_t> find_name(std::string_view name) const {
    for (size_t index = 0; index < names.size(); ++index) {
      if (names[index] == name) return static_cast<uint16_t>(index);
    }
    return std::nullopt;
  }

  // Returns null if `id` is unknown.
  const NodeRecord* find_node(NodeId id) const;

  // Finds a node by its client address, peer address or decimal ID, among the removed nodes if
  // `is_removed` and otherwise among the others. Returns InvalidArgument if several of the others
  // match, as when a node has moved to the address of a dead one.
  absl::StatusOr<NodeId> resolve_node(std::string_view address_or_id,
                                      bool is_removed = false) const;
};

}  // namespace hivegraph::cluster
