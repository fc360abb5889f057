#pragma once

#include <absl/container/btree_set.h>

#include "cluster/administration.h"

namespace hivegraph::cluster {

// What one node has yet to bring up to date before another may stop.
struct CatchUpState {
  // Those in which it lags, or in which a member that it replaces is still a voter.
  absl::btree_set<ShardId> lagging_shards;
  size_t replaying_replica_count = 0;
  // It may also lag in an unavailable shard, so the assessment must be repeated.
  bool has_unchecked_shard = false;

  // A lower bound, since a replica can both lag and replay its log.
  size_t count_lagging_replicas() const {
    return std::max(lagging_shards.size(), replaying_replica_count);
  }
};

// An outage never ends a lag: a shard of `previous` keeps lagging while it is unavailable.
CatchUpState assess_catch_up(const ClusterStatus& status, NodeId node,
                             const CatchUpState& previous);

}  // namespace hivegraph::cluster
