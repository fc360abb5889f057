#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/node_record.h"
#include "kv/store_options.h"
#include "rpc/cluster_version.h"
#include "storage/log.h"

namespace hivegraph::cluster {

// How the shards of one key space are laid out. Both functions are optional and must be pure.
struct KeySpacePolicy {
  // Returns the `shard_count` - 1 ascending keys at which `init` divides the key space. Without it
  // the key space starts as one shard. Shards never merge across these keys. With it, the bytes
  // after the prefix must be a hash, because a shard's share of the range is taken as its weight.
  std::function<std::vector<std::string>(size_t shard_count)> get_initial_split_keys;
  // Shards with the same nonempty result are spread evenly over the nodes, separately from others.
  // Not called for a range that spans several hashes.
  std::function<std::string(const KeyRange& range)> get_spread_group;
};

struct MetadataChange;
using SharedChange = std::shared_ptr<const MetadataChange>;

struct NodeOptions {
  std::string data_directory;
  StoreMount store_mount;
  // An empty store replaces a member only on that member's mount, or on this mount point.
  std::string accepted_mount_point;
  // Equal for two processes only if their monotonic clocks have one origin. Empty if unknown.
  std::string boot_id;

  // Addresses have the form HOST:PORT.
  std::string peer_listen_address;
  std::string peer_address;  // Advertised to the other nodes, as are the next two.
  std::string client_address;
  std::string http_address;
  std::vector<std::string> join_addresses;  // Peer addresses. May include `peer_address`.
  std::string failure_domain;
  std::string peer_secret;
  rpc::VersionRange supported_versions;              // Tests change it to act as another release.
  size_t max_send_queue_size_bytes = 32 * mebibyte;  // For each peer connection.
  size_t max_unaggregated_peer_count = 8;            // See rpc::TransportOptions.
  // In a larger cluster, requests take two hops through a kv::NodeGrid.
  size_t max_direct_node_count = 64;

  kv::StoreOptions store;                             // The node adds the metadata key space.
  storage::LogOptions log;                            // The node sets the directory.
  std::map<char, KeySpacePolicy> key_space_policies;  // By the first byte of their keys.
  std::vector<std::string> initial_names;             // The name registry of a new cluster.
  // Returns an equal object. Simulated nodes use it to share the memory of their routes.
  std::function<SharedChange(SharedChange)> intern_change = [](SharedChange change) {
    return change;
  };

  // How long a restarted node waits for peers that could prove its store outdated.
  Duration startup_peer_timeout = 3s;
  // Replicas on a node that has been unreachable for this long are rebuilt on other nodes.
  Duration dead_node_timeout = 60s;
  // The period of metadata exchanges with a random peer.
  Duration gossip_interval = 500ms;
  // The period of placement decisions.
  Duration placement_interval = 500ms;
  // How long a difference in load must last before leaders move because of it.
  Duration load_balance_duration = 60s;
  // How long a shard's range must be unchanged before the shard merges.
  Duration merge_delay = 20s;
  // If false, replicas move only for repair and on request, and shards merge only on request.
  bool is_balancing_enabled = true;
};

}  // namespace hivegraph::cluster
