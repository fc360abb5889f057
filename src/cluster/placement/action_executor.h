#pragma once

#include "cluster/peer_client.h"
#include "cluster/placement/leader_intake.h"
#include "cluster/placement/policy.h"
#include "cluster/shard_client.h"

namespace hivegraph::cluster {

// Reserves capacity on the action's nodes and has the shard's leader carry it out. Returns
// ResourceExhausted if the target is busy or the nodes' current loads no longer justify the action.
StatusTask execute_action(PeerClient& peer_client, ShardClient& shard_client,
                          PlacementAction action, PlacementShard shard, LeaderOffer offer);

// Merges the following shard into `left` if the two are small enough.
StatusTask try_merge(PeerClient& peer_client, ShardClient& shard_client, kv::ShardStatus left);

}  // namespace hivegraph::cluster
