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

// Identifies a name in stored keys. See name_registry.h.
using NameId = uint16_t;

// An immutable copy of the membership and the name registry. It can be stale.
struct ClusterView {
  uint64_t cluster_id = 0;  // Zero until the node is a member of an initialized cluster.
  rpc::ClusterVersion cluster_version = 0;
  uint32_t replication_factor = 0;
  std::vector<NodeRecord> nodes;   // Ordered by ID. Includes removed nodes.
  std::vector<std::string> names;  // In the order of their creation. Case-sensitive.
  std::vector<NameId> name_ids;    // With the indexes of `names`.

  std::optional<NameId> find_name(std::string_view name) const {
    for (size_t index = 0; index < names.size(); ++index) {
      if (names[index] == name) return name_ids[index];
    }
    return std::nullopt;
  }
  // Returns the index in `names` of the name that has `id`.
  std::optional<uint16_t> find_name_index(NameId id) const;

  // Returns null if `id` is unknown.
  const NodeRecord* find_node(NodeId id) const;

  // Returns `id` with the identities that it has replaced and, if it was replaced, their
  // successors.
  std::vector<NodeId> list_identities(NodeId id) const;

  // Finds a node by its client address, peer address or decimal ID, among the removed nodes if
  // `is_removed` and otherwise among the others. Returns InvalidArgument if several of the others
  // match, as when a node has moved to the address of a dead one.
  absl::StatusOr<NodeId> resolve_node(std::string_view address_or_id,
                                      bool is_removed = false) const;
};

}  // namespace hivegraph::cluster
