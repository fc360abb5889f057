#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"

namespace hivegraph::cluster {

// A node's state only advances.
enum class NodeState : uint8_t {
  Active,
  Decommissioning,  // Its replicas move to other nodes, and it receives none.
  Removed,          // Decommissioned, or superseded by a new identity at its peer address.
};

struct NodeRecord {
  NodeId id{};
  std::string peer_address;
  std::string client_address;
  std::string http_address;  // Empty if the node has no HTTP endpoint.
  std::string failure_domain;
  uint32_t reactor_count = 1;
  NodeState state = NodeState::Active;
  NodeId predecessor{};      // The previous identity of its data directory, if known.
  bool is_replaced = false;  // It was removed by a new identity and not by an operator.

  // Whether `other` is an earlier identity of this node.
  bool replaces(const NodeRecord& other) const {
    return other.id != id && (other.id == predecessor || other.peer_address == peer_address);
  }

  bool operator==(const NodeRecord&) const = default;
};

}  // namespace hivegraph::cluster
