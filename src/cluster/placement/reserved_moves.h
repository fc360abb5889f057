// The moves that no placement plan has checked: manual ones, and those that precede a merge.
#pragma once

#include "cluster/peer_client.h"
#include "cluster/shard_client.h"

namespace hivegraph::cluster {

// Makes `voters` the voters of `shard`, after each new one has reserved disk space for it.
StatusTask change_voters_with_reservations(PeerClient& peer_client, ShardClient& shard_client,
                                           kv::ShardDescriptor shard, std::vector<NodeId> voters);

// Moves `right` to the nodes of `left`, which then absorbs it.
StatusTask align_and_merge(PeerClient& peer_client, ShardClient& shard_client,
                           kv::ShardDescriptor left, kv::ShardDescriptor right);

}  // namespace hivegraph::cluster
