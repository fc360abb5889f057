#pragma once

#include <vector>

#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"
#include "cluster/recovery/recovery_fence.h"
#include "cluster/status_collector.h"

namespace hivegraph::cluster {

// The references must outlive the tasks below.
struct RecoveryContext {
  NodeContext& node;
  PeerClient& peer_client;
  ReactorStores& stores;
  MetadataCache& cache;
  MetadataClient& client;
  StatusCollector& collector;
  RecoveryFence& fence;
  Executor& executor;  // For the planning, which takes time for each shard of the cluster.
};

// See Administration::recover_shards() and preview_recovery().
ResultTask<std::vector<kv::ShardDescriptor>> recover_lost_shards(
    RecoveryContext context, std::vector<std::string> lost_nodes);
ResultTask<RecoveryPreview> preview_lost_shards(RecoveryContext context);

}  // namespace hivegraph::cluster
