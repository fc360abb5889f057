#pragma once

#include <map>

#include "kv/rebalancing/replica_collector.h"
#include "slices/snapshot_stream.h"

namespace hivegraph::kv {

// Writes incoming snapshots to new files, and installs each after its last chunk.
class SnapshotReceiver {
 public:
  SnapshotReceiver(StoreContext& context, ReplicaSet& replicas, ReplicaReplacer& replacer,
                   ReplicaCollector& collector);

  // Returns why a snapshot would be refused now, which spares the leader from taking it.
  absl::Status check_offer(const TransferOffer& offer);
  Task<absl::Status> receive_chunk(std::string request);

 private:
  struct Transfer {
    SnapshotHeader header;
    MonotonicTime start_time;
    // A snapshot that shrinks the node's replicas may be all that can free its disk.
    bool frees_space = false;
    slices::SnapshotDecoder decoder;
    MonotonicTime expiry_time;
    std::string partial_piece;
    uint64_t next_sequence = 0;
    bool is_writing = false;
  };

  absl::Status begin_transfer(uint64_t transfer_id, const SnapshotHeader& header);
  // Blocks.
  absl::Status write_chunk(const SnapshotChunk& chunk, Transfer& transfer) const;
  Task<absl::Status> finish_transfer(SnapshotHeader header, slices::ShardImage image);
  // Returns the other replicas that the snapshot supersedes, or why it cannot be installed now.
  absl::StatusOr<std::vector<Replica*>> check_installation(const SnapshotHeader& header);
  // Discards the transfers that have timed out, and those of `shard`.
  void discard_transfers(ShardId shard);

  StoreContext& context_;
  ReplicaSet& replicas_;
  ReplicaReplacer& replacer_;
  ReplicaCollector& collector_;
  Executor& write_executor_;
  std::map<uint64_t, Transfer> transfers_;
  std::unique_ptr<Timer> expiry_timer_;
  MonotonicTime next_warning_time_;
};

}  // namespace hivegraph::kv
