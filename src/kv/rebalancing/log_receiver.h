#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "kv/replica/replica_set.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {

// Passes the retained logs of leaders to a reactor's followers. It delivers a few kibibytes in
// each reactor iteration, and none while many delivered entries are unapplied.
class LogReceiver {
 public:
  LogReceiver(StoreContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  // Returns the index after which the receiver needs entries, or nullopt if it needs a snapshot.
  std::optional<raft::Index> find_start_index(const TransferOffer& offer) const;
  // Completes once the entries are durable.
  Task<absl::Status> receive_chunk(std::string request);
  // Whether the last chunk was of `shard`, and is recent. More transfers are then likely to follow.
  bool is_catching_up(ShardId shard) const;

 private:
  struct Step {
    Callback<> run;
    Callback<> on_done;
    bool is_paced;
  };

  absl::StatusOr<Replica*> find_receiver(ShardId shard, ReplicaId receiver) const;
  // Consumes the first entries of `reader`.
  absl::Status deliver_entries(const LogChunk& chunk, RetainedBlockReader& reader);
  bool has_free_memory();
  Task<absl::Status> wait_until(std::function<bool()> condition);
  // Runs `step` once the earlier ones have run and, if `is_paced`, the scheduler permits it.
  Task<> run_step(Callback<> step, bool is_paced);
  Task<> run_queued_steps();

  StoreContext& context_;
  ReplicaSet& replicas_;
  ShardId last_shard_{};
  MonotonicTime last_chunk_time_;
  absl::btree_set<ShardId> applying_shards_;
  std::deque<Step> queued_steps_;
};

}  // namespace hivegraph::kv
