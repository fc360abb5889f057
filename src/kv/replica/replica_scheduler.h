#pragma once

#include <span>
#include <vector>

#include "kv/replica/replica_set.h"
#include "kv/replica/row_prefetcher.h"

namespace hivegraph::kv {

// Calls Replica::process_events() for the replicas that have had input in a reactor iteration.
class ReplicaScheduler {
 public:
  // `on_processed` runs whenever no scheduled replica remains.
  ReplicaScheduler(Reactor& reactor, const ReplicaSet& replicas, Callback<> on_processed)
      : reactor_(reactor), replicas_(replicas), on_processed_(std::move(on_processed)) {}

  void schedule_replica(ShardId shard);

 private:
  void process_replicas();
  void prefetch_replicas(std::span<const ShardId> shards);

  Reactor& reactor_;
  const ReplicaSet& replicas_;
  Callback<> on_processed_;
  std::vector<ShardId> scheduled_shards_;

  // Reused by prefetch_replicas().
  std::vector<std::string_view> commands_;
  BufferedRowPrefetcher prefetcher_;
};

}  // namespace hivegraph::kv
