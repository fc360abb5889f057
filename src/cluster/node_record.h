#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/types.h"
#include "rpc/cluster_version.h"

namespace hivegraph::cluster {

// A node's state only advances.
enum class NodeState : uint8_t {
  Active,
  Decommissioning,  // Its replicas move to other nodes, and it receives none.
  Removed,          // Decommissioned, or superseded by a new identity at its peer address.
};

// The mount that holds a store. See journal/missing-mounts.md.
struct StoreMount {
  std::string mount_point;  // Empty if it is unknown.
  // How many levels below the root of its file system the mounted directory is. A container or a
  // service sees the same bind mount with and without the host's disk, but at another depth.
  uint32_t source_depth = 0;

  bool operator==(const StoreMount&) const = default;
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
  // The default is for the records of release 0.1, which lack the field.
  rpc::VersionRange supported_versions{.min_version = 1, .max_version = 1};
  uint64_t join_fingerprint = 0;  // See compute_join_fingerprint().
  bool is_disk_full = false;      // Its shards refuse the writes that add data.
  StoreMount store_mount;

  // Whether `other` is an earlier identity of this node.
  bool replaces(const NodeRecord& other) const {
    return other.id != id && (other.id == predecessor || other.peer_address == peer_address);
  }

  // Whether `address_or_id` is its client address, peer address or decimal ID.
  bool has_address_or_id(std::string_view address_or_id) const;

  bool operator==(const NodeRecord&) const = default;
};

// Hashes the set of `join_addresses` other than `peer_address`. The empty set gives zero. The
// result is stored, so the function must not change.
uint64_t compute_join_fingerprint(const std::vector<std::string>& join_addresses,
                                  const std::string& peer_address);

}  // namespace hivegraph::cluster
