#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "kv/replica/replica_set.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {

// Passes the retained logs of leaders to a reactor's followers. It delivers at most one block in
// each reactor iteration, and none while many delivered entries are unapplied.
class LogReceiver {
 public:
  LogReceiver(StoreContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  // Returns the index after which the receiver needs entries, or nullopt if it needs a snapshot.
  std::optional<raft::Index> find_start_index(const TransferOffer& offer) const;
  // Completes once the entries are durable.
  Task<absl::Status> receive_chunk(std::string request);

 private:
  struct Step {
    Callback<> run;
    Callback<> on_done;
  };

  absl::StatusOr<Replica*> find_receiver(ShardId shard, ReplicaId receiver) const;
  absl::Status deliver_block(const LogChunk& chunk, std::string_view bytes);
  bool has_free_memory();
  Task<absl::Status> wait_until(std::function<bool()> condition);
  // Runs `step` once the earlier ones have run and the scheduler permits it.
  Task<> run_step(Callback<> step);
  Task<> run_queued_steps();

  StoreContext& context_;
  ReplicaSet& replicas_;
  absl::btree_set<ShardId> applying_shards_;
  std::deque<Step> queued_steps_;
};

}  // namespace hivegraph::kv
