#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/gossip.h"
#include "cluster/message_types.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

struct DiscoveryRequest {
  std::string peer_address;       // The sender's, for `init` to contact. Empty from a member.
  rpc::ClusterId cluster_id = 0;  // If nonzero, a receiver without a cluster joins this one.
  // If nonzero, the receiver accepts a proposal only with this token from now on.
  uint64_t token = 0;
};

// The initial metadata of a cluster that `init` is about to create.
struct ClusterProposal {
  uint64_t token = 0;
  uint64_t number = 0;  // Exceeds that of every proposal that its sender found. Zero means none.
  MetadataUpdate metadata;
};

struct DiscoveryResponse {
  NodeRecord node;
  rpc::ClusterId cluster_id = 0;
  // These two are set only for a request with a token.
  std::vector<std::string> known_addresses;
  ClusterProposal accepted_proposal;
  bool has_retired_stores = false;
};

inline constexpr PeerMethod<ClusterProposal, bool> propose_method{message_types::propose_cluster,
                                                                  10s};

// The nodes without a cluster that a member invites.
enum class Invitees : uint8_t {
  KnownStores,  // A member, or the successor of one in its data directory.
  // Also an empty node with the peer address and the join addresses of a member. It can be meant
  // for a new cluster that reuses them, so only an operator's command may invite it.
  EmptyReplacements,
};

// Finds a cluster for a node that has none, and is the acceptor of the protocol in initializer.h.
class Discovery {
 public:
  Discovery(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
            ReactorStores& stores, MetadataCache& cache, Gossip& gossip);

  // Reads the accepted proposal. Blocks.
  absl::Status load_proposal();

  // Contacts the join addresses until one is a member of a cluster or a member invites this node.
  // On return the cache holds that cluster's metadata. Returns FailedPrecondition if the store
  // holds the data of another cluster.
  StatusTask find_cluster();
  // Completes find_cluster() with `metadata`, unless the node has chosen a cluster.
  void resume_cluster(const Metadata& metadata);

  // Returns the shards of the cluster's accepted proposal, until discard_proposal().
  std::vector<kv::ShardDescriptor> list_initial_shards() const;
  StatusTask discard_proposal();

  // Exchanges addresses and cluster IDs. A node without a cluster joins one that it finds at a join
  // address, or whose proposal it accepted. A member invites the contacted node if
  // it is among `invitees`. With a `token`, returns DataLoss if that node holds the data of an
  // earlier cluster: a store that has lost its metadata, or a retired one.
  ResultTask<DiscoveryResponse> contact_address(std::string address, uint64_t token = 0,
                                                Invitees invitees = Invitees::EmptyReplacements);
  // Makes `node` join the cluster, unless it has one. The cluster's proposal must have been chosen.
  StatusTask announce_cluster(NodeId node, rpc::ClusterId cluster_id);

  // Says what an operator should do about a node without a cluster. Thread-safe.
  std::string describe_missing_cluster() const;
  // The client addresses of the nodes at join addresses that have reported a retired store.
  const absl::btree_set<std::string>& get_retired_store_holders() const {
    return retired_store_holders_;
  }

 private:
  ResultTask<DiscoveryResponse> serve_discovery(NodeId source, DiscoveryRequest request);
  ResultTask<bool> accept_proposal(ClusterProposal proposal);
  Task<> contact_join_addresses();
  Task<> join_cluster(NodeId member, rpc::ClusterId cluster_id);
  bool is_expected_node(const NodeRecord& node, Invitees invitees) const;
  bool has_proposal_for(rpc::ClusterId cluster_id) const;
  // Only a member writes to its log, so a node that has a log but no cluster has lost its metadata.
  bool has_log_records() const;
  bool holds_earlier_data() const;
  std::string describe_missing_metadata() const;

  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  Gossip& gossip_;
  absl::btree_set<std::string> known_addresses_;
  absl::btree_set<std::string> busy_addresses_;  // Join addresses that were contacted just now.
  absl::btree_set<std::string> retired_store_holders_;
  uint64_t token_ = 0;  // Not persisted: after a restart, no earlier token is valid.
  ClusterProposal proposal_;
  rpc::ClusterId chosen_cluster_id_ = 0;  // The cache can hold part of its metadata.
  bool is_joining_ = false;
  bool was_contacted_by_member_ = false;
  Callback<> on_found_;
};

}  // namespace hivegraph::cluster
