#pragma once

#include <vector>

#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"
#include "cluster/recovery/recovery_fence.h"
#include "cluster/status_collector.h"

namespace hivegraph::cluster {

// See Administration::recover_shards. The arguments must outlive the task. The planning,
// which takes time for each shard of the cluster, runs on `executor`.
ResultTask<std::vector<kv::ShardDescriptor>> recover_lost_shards(
    NodeContext& context, PeerClient& peer_client, ReactorStores& stores, MetadataCache& cache,
    MetadataClient& client, StatusCollector& collector, RecoveryFence& fence, Executor& executor);

}  // namespace hivegraph::cluster
