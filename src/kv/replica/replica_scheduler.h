#pragma once

#include <span>
#include <vector>

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Calls Replica::process_events() for the replicas that have had input in a reactor iteration.
class ReplicaScheduler {
 public:
  // `on_processed` runs whenever no scheduled replica remains.
  ReplicaScheduler(Reactor& reactor, const ReplicaSet& replicas, storage::Cache& cache,
                   Callback<> on_processed)
      : reactor_(reactor),
        replicas_(replicas),
        cache_(cache),
        on_processed_(std::move(on_processed)) {}

  void schedule_replica(ShardId shard);

 private:
  void process_replicas();
  void prefetch_replicas(std::span<const ShardId> shards);

  Reactor& reactor_;
  const ReplicaSet& replicas_;
  storage::Cache& cache_;
  Callback<> on_processed_;
  std::vector<ShardId> scheduled_shards_;

  // Reused by prefetch_replicas().
  std::vector<std::string_view> commands_;
  ByteBuffer key_bytes_;
  std::vector<std::string_view> keys_;
};

}  // namespace hivegraph::kv
