#pragma once

#include <cstdint>

#include "cluster/discovery.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"

namespace hivegraph::cluster {

// `init --if-needed` recognizes the error by this text.
inline constexpr const char* already_initialized_message = "the cluster is already initialized";

// Creates a cluster of all the nodes reachable through join addresses, and tells them to join it.
//
// The protocol is single-decree Paxos in which the quorum is every reachable node. A run gives each
// node its token, which invalidates the tokens of other runs, and adopts the newest proposal that
// any of them has accepted. The cluster exists once all have durably accepted the proposal. Hence
// concurrent runs, and a run after an interrupted one, agree on one cluster.
//
// Returns AlreadyExists if any node is a member of a cluster, FailedPrecondition if one holds the
// data of a cluster, and Unavailable if a later call can succeed.
StatusTask create_cluster(NodeContext& context, PeerClient& peer_client, Discovery& discovery,
                          uint32_t replication_factor);

}  // namespace hivegraph::cluster
