#pragma once

#include "cluster/node_context.h"
#include "cluster/placement/policy.h"

namespace hivegraph::cluster {

// Reserves capacity on the action's nodes and has the shard's leader carry it out. Returns
// ResourceExhausted if the target is busy or the nodes' current loads no longer justify the action.
StatusTask execute_action(NodeContext& context, PlacementAction action, PlacementShard shard);

// Merges the following shard into `left` if the two are small enough.
StatusTask try_merge(NodeContext& context, kv::ShardStatus left);

}  // namespace hivegraph::cluster
