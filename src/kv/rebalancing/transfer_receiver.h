#pragma once

#include "kv/rebalancing/log_receiver.h"
#include "kv/rebalancing/snapshot_receiver.h"
#include "kv/rebalancing/successor_warmer.h"

namespace hivegraph::kv {

// Answers the calls of transfer_protocol.h on one reactor.
class TransferReceiver {
 public:
  TransferReceiver(StoreContext& context, ReplicaSet& replicas, ReplicaReplacer& replacer,
                   ReplicaCollector& collector);

  bool is_catching_up(ShardId shard) const { return log_receiver_.is_catching_up(shard); }
  // Of the snapshots and logs of all shards.
  uint64_t get_received_chunk_count() const { return received_chunk_count_; }

 private:
  absl::StatusOr<std::string> answer_offer(const TransferOffer& offer);
  void update_backlogs(bool is_repair);

  CoreScheduler& scheduler_;
  const ReplicaSet& replicas_;
  LogReceiver log_receiver_;
  SnapshotReceiver snapshot_receiver_;
  SuccessorWarmer warmer_;
  uint64_t received_chunk_count_ = 0;
};

}  // namespace hivegraph::kv
