#pragma once

#include <map>

#include "kv/persistence/cache_warmer.h"
#include "kv/rebalancing/replica_collector.h"

namespace hivegraph::kv {

// Stages incoming snapshots in engine batches, and installs each after its last chunk.
class SnapshotReceiver {
 public:
  SnapshotReceiver(StoreContext& context, ReplicaSet& replicas, ReplicaReplacer& replacer,
                   ReplicaCollector& collector, CacheWarmer& warmer);

  // Returns why a snapshot would be refused now, which spares the leader from taking it.
  absl::Status check_offer(const TransferOffer& offer);
  Task<absl::Status> receive_chunk(std::string request);

 private:
  struct Transfer {
    SnapshotHeader header;
    MonotonicTime start_time;
    MonotonicTime expiry_time;
    uint64_t next_sequence = 0;
    bool is_writing = false;
    ReplacementRows rows;
    std::string machine_state;
  };

  absl::Status begin_transfer(uint64_t transfer_id, const SnapshotHeader& header);
  Task<absl::Status> finish_transfer(Transfer transfer);
  // Returns the other replicas that the snapshot supersedes, or why it cannot be installed now.
  absl::StatusOr<std::vector<Replica*>> check_installation(const SnapshotHeader& header);
  void discard_batch(std::shared_ptr<storage::BatchWriter> batch);
  // Discards the transfers that have timed out, and those of `shard`.
  void discard_transfers(ShardId shard);

  StoreContext& context_;
  ReplicaSet& replicas_;
  ReplicaReplacer& replacer_;
  ReplicaCollector& collector_;
  CacheWarmer& warmer_;
  Executor& write_executor_;
  std::map<uint64_t, Transfer> transfers_;
  std::unique_ptr<Timer> expiry_timer_;
  MonotonicTime next_warning_time_;
};

}  // namespace hivegraph::kv
