#pragma once

#include <deque>
#include <list>

#include "kv/persistence/shard_scanner.h"
#include "kv/replica/replica_protocol.h"

namespace hivegraph::kv {

// Streams shards to followers, a few at a time and within the reactor's rate limit.
class SnapshotSender {
 public:
  SnapshotSender(StoreContext& context, ReplicaSet& replicas, ShardScanner& scanner)
      : context_(context), replicas_(replicas), scanner_(scanner) {}

  // Reports the result to the replica's Raft if it still leads in the same term.
  void send_snapshot(Replica& replica, raft::Peer receiver);

  // While this is true the shard's log should be kept, or the receiver needs another snapshot.
  bool is_sending(ShardId shard) const;

 private:
  struct Transfer {
    uint64_t id;
    ReplicaName sender;
    raft::Term term;
    raft::Peer receiver;
  };

  // Returns null if the transfer has become unnecessary.
  Replica* find_sender(const Transfer& transfer) const;
  void start_transfers();
  Task<absl::StatusOr<raft::Index>> run_transfer(Transfer transfer);
  Task<absl::Status> send_rows(Transfer transfer,
                               std::shared_ptr<const storage::EngineSnapshot> snapshot,
                               KeyRange range);
  Task<absl::Status> send_chunk(Transfer transfer, SnapshotChunk chunk);

  StoreContext& context_;
  ReplicaSet& replicas_;
  ShardScanner& scanner_;
  std::deque<Transfer> queued_transfers_;
  std::list<ShardId> sending_shards_;
};

}  // namespace hivegraph::kv
