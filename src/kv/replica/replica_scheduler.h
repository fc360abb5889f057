#pragma once

#include <span>
#include <vector>

#include "kv/replica/replica_set.h"
#include "kv/replica/row_key_buffer.h"

namespace hivegraph::kv {

// Starts loading the state that the replicas need to receive `envelopes` into the CPU cache.
void prefetch_receivers(const ReplicaSet& replicas, std::span<const RaftEnvelope> envelopes);

// Calls Replica::process_events() for the replicas that have had input in a reactor iteration.
class ReplicaScheduler {
 public:
  // `on_processed` runs in the Process phase, after all replicas that were scheduled before it.
  ReplicaScheduler(StoreContext& context, const ReplicaSet& replicas, Callback<> on_processed)
      : context_(context), replicas_(replicas), on_processed_(std::move(on_processed)) {}

  void schedule_replica(ShardId shard);
  // Processes the scheduled replicas now, if there are many replicas. Call it after each group of
  // inputs: by the end of a busy iteration, the state that they loaded has left the CPU cache.
  void process_loaded_replicas() {
    if (replicas_.exceeds_cpu_cache()) process_replicas();
  }

 private:
  struct DueEntry {
    Replica* replica;
    std::string_view payload;
  };

  void update_apply_batch_limits();
  void process_replicas();
  void prefetch_replicas(std::span<const ShardId> shards);

  StoreContext& context_;
  const ReplicaSet& replicas_;
  Callback<> on_processed_;
  std::vector<ShardId> scheduled_shards_;
  bool is_deferred_ = false;
  MonotonicTime window_start_time_;
  size_t window_event_count_ = 0;  // The calls of schedule_replica() since that time.

  // Reused by prefetch_replicas().
  std::vector<DueEntry> due_entries_;
  std::vector<std::string_view> commands_;
  RowKeyBuffer row_keys_;
};

}  // namespace hivegraph::kv
