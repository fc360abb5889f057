#pragma once

#include <deque>

#include "kv/persistence/log_retainer.h"
#include "kv/rebalancing/transfer.h"

namespace hivegraph::kv {

// Runs the transfers of a reactor's leaders, a few at a time.
class TransferSender {
 public:
  TransferSender(StoreContext& context, ReplicaSet& replicas, LogRetainer& retainer);

  // Reports the result to the replica's Raft if it still leads in the same term.
  void add_transfer(Replica& replica, raft::Peer receiver);

 private:
  void start_transfers();
  // Returns the index of the last entry that the receiver holds.
  Task<absl::StatusOr<raft::Index>> run_transfer(Transfer transfer);

  StoreContext& context_;
  ReplicaSet& replicas_;
  LogRetainer& retainer_;
  Executor& read_executor_;
  std::deque<Transfer> queued_transfers_;
  size_t running_weight_ = 0;
  MonotonicTime next_send_time_;
};

}  // namespace hivegraph::kv
