// Lets a node that is not running ask a member whether the cluster can do without its store.
#pragma once

#include "cluster/message_types.h"
#include "cluster/peer_client.h"

namespace hivegraph::cluster {

struct StoreRedundancy {
  uint64_t replica_count = 0;
  uint64_t dependent_shard_count = 0;  // See find_dependent_shards().
};

// Returns NotFound for a node of another cluster. Members below cluster version 5 do not answer it.
inline constexpr PeerMethod<NodeId, StoreRedundancy> redundancy_method{
    message_types::query_redundancy, 10s};

class StatusCollector;

ResultTask<StoreRedundancy> assess_redundancy(StatusCollector& collector, NodeId node);

// Returns the answer of the first node at `peer_addresses` that gives one.
ResultTask<StoreRedundancy> query_redundancy(PeerClient& peer_client,
                                             std::vector<std::string> peer_addresses, NodeId node);

}  // namespace hivegraph::cluster
