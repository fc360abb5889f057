// The peer transport of one node.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "rpc/cluster_version.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace hivegraph::rpc {

// Random; zero means that the node is not yet a member of a cluster. Nodes with different nonzero
// IDs refuse each other. The kv and graph message types need the same nonzero ID on both nodes.
using ClusterId = uint64_t;

// The latest durable log position that a peer has reported.
struct PeerRecord {
  NodeId node{};
  uint64_t incarnation = 0;  // Random for each start of the peer.
  uint64_t log_position = 0;
  uint64_t generation = 0;  // See TransportOptions.

  bool is_newer_than(const PeerRecord& other) const {
    return std::pair(generation, log_position) > std::pair(other.generation, other.log_position);
  }
  bool operator==(const PeerRecord&) const = default;
};

struct PeerIdentity {
  NodeId node{};
  ClusterId cluster_id = 0;
  std::string address;  // The advertised peer address.
};

// What a peer remembers that the local store lacks.
struct OldStoreEvidence {
  uint64_t remembered_generation = 0;
  bool is_process_unknown = false;  // The node has been started on another copy of the store.
  bool has_node_moved = false;      // The node is registered at another address.
};

struct LogProgress {
  uint64_t durable_position = 0;
  uint64_t end_position = 0;  // Exceeds durable_position while a write is pending.
};

struct TransportOptions {
  NodeId node{};
  ClusterId cluster_id = 0;
  std::string listen_address;
  std::string advertised_address;  // Empty selects the listener's address.
  std::string peer_secret;         // Must be equal on both nodes of a connection. May be empty.
  VersionRange supported_versions;

  // Thread-safe; null for a node without a log. The durable position during create_transport() is
  // the start position. A node whose pending write makes no progress for 2 s disconnects from its
  // peers until it does.
  std::function<LogProgress()> get_log_progress;

  // The result of get_peer_records() that an earlier run persisted.
  std::vector<PeerRecord> peer_records;

  // The results of get_start_record() for the earlier runs on this store, newest first.
  std::vector<PeerRecord> earlier_starts;
  // The nodes of which a majority decides whether the store is a fork. Empty selects those of
  // `peer_records`.
  std::vector<NodeId> shard_peers;

  // Rises whenever the store's replicas are quarantined, which voids the log positions that peers
  // remember of earlier generations.
  uint64_t generation = 0;
  bool is_store_copy = false;  // The generation has risen at this start.

  // Runs on reactor 0. A removed node's records of its peers prove nothing.
  std::function<bool(NodeId)> is_removed = [](NodeId /*node*/) { return false; };

  // Runs on reactor 0. Returns 1 for a store that knows of no forced recovery, more with each one,
  // and 0 if the store does not know its cluster yet. Returns 1 if `peer_level` is that of an
  // earlier recovery that the store does not know.
  std::function<uint32_t(uint32_t peer_level)> get_recovery_level = [](uint32_t /*peer_level*/) {
    return 0;
  };
  // Likewise, for the store as it was opened.
  std::function<uint32_t()> get_initial_recovery_level = [] { return 0; };

  // Both run on reactor 0 after a handshake, at most once for each peer, and may be null. Watch a
  // peer to cause a handshake. The local store is old if the peer remembers an unknown process, or
  // a position that the log has lost; then no message flows between the two.
  Callback<NodeId /*peer*/, OldStoreEvidence> on_store_old;
  Callback<NodeId /*peer*/> on_store_confirmed;
  // These run on reactor 0; see HistoryChecker. No message flows to the peers that say so.
  std::function<void()> on_store_disputed = [] {};  // It must not serve before a later verdict.
  std::function<void()> on_store_forked = [] {};
  // A majority of the known peers runs without the recovery that this store knows of.
  std::function<void()> on_recovery_refused = [] {};
  std::function<void(NodeId)> on_process_duplicated = [](NodeId /*peer*/) {};

  // A connection that still has more unsent bytes when a message is added is reset, as is one that
  // receives while another local reactor has more undelivered bytes.
  size_t max_send_queue_size_bytes = 32 * mebibyte;

  // With more peers than this, all messages to one peer leave through one reactor, in shared
  // batches. See journal/scaling.md.
  size_t max_unaggregated_peer_count = 8;
};

struct TransportStatistics {
  uint64_t sent_message_count = 0;  // To other nodes.
  uint64_t sent_batch_count = 0;
  uint64_t sent_size_bytes = 0;
  uint64_t received_size_bytes = 0;
  uint64_t peer_down_count = 0;
  size_t connected_peer_count = 0;
};

// Thread-safe. Create it before the runtime runs and destroy it after the runtime has stopped. It
// stops the runtime with Internal if the local clock rate stays over 10% from that of most peers.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual Endpoint& get_endpoint(size_t reactor_index) = 0;
  virtual std::vector<Endpoint*> get_endpoints() = 0;
  virtual std::string get_advertised_address() const = 0;

  virtual ClusterId get_cluster_id() const = 0;
  // Changes a zero ID. Connections and calls in progress continue.
  virtual void set_cluster_id(ClusterId cluster_id) = 0;
  // Later handshakes refuse a peer that does not support `version`.
  virtual void set_cluster_version(ClusterVersion version) = 0;

  // Addresses are also learned from handshakes. If the two differ, both are tried.
  virtual void set_peer_address(NodeId node, std::string address) = 0;
  // Disconnects from a removed node and drops its address and record. It may still connect again.
  virtual void forget_peer(NodeId node) = 0;

  // Learns which node listens at `address`, possibly the local one, so that it can be called.
  // Completes on `reactor` within 5 s: with Unavailable if nothing answers, PermissionDenied for
  // another secret, and FailedPrecondition for another cluster, protocol version or an old store.
  // Returns AlreadyExists for another process with the local node's ID.
  virtual void identify_peer(std::string address, Reactor& reactor,
                             Callback<absl::StatusOr<PeerIdentity>> on_identified) = 0;

  // Describes this run, with the log position at its start. Persist it before the runtime runs.
  virtual PeerRecord get_start_record() const = 0;
  // Sorted by node. That of the local node is the newest that its store has lost in a restore.
  virtual std::vector<PeerRecord> get_peer_records() const = 0;

  virtual TransportStatistics get_statistics() const = 0;
};

// Starts to listen; fails if `listen_address` cannot be bound.
absl::StatusOr<std::unique_ptr<Transport>> create_transport(Runtime& runtime,
                                                            TransportOptions options);

}  // namespace hivegraph::rpc
