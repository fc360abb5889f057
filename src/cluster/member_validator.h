#pragma once

#include "cluster/gossip.h"
#include "cluster/metadata_client.h"

namespace hivegraph::cluster {

// Lets the local leaders give replicas only to active nodes that are not stopping.
//
// A leader asks after it has committed a learner and before it promotes it. A decommission marks
// its node in the metadata shard before it counts the node's replicas, learners included. So either
// the leader sees the mark, or the decommission sees the replica. See journal/stale-moves.md.
class MemberValidator {
 public:
  MemberValidator(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                  MetadataCache& cache, MetadataClient& client, Gossip& gossip);

 private:
  // Starts and ends on `leader_reactor`.
  StatusTask validate_for_leader(Reactor& leader_reactor, kv::ShardDescriptor shard,
                                 std::vector<NodeId> new_nodes);
  StatusTask validate_nodes(std::vector<NodeId> nodes);
  Task<> update_cache(kv::ShardDescriptor shard, std::vector<NodeId> peers);

  NodeContext& context_;
  PeerClient& peer_client_;
  MetadataCache& cache_;
  MetadataClient& client_;
  Gossip& gossip_;
};

}  // namespace hivegraph::cluster
