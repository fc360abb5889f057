#pragma once

#include <deque>

#include "kv/rebalancing/snapshot_sender.h"

namespace hivegraph::kv {

// Turns the Raft writes of one reactor iteration into one record of the shared log, and keeps the
// entries that the replicas retain in memory within their budget.
class LogBatcher {
 public:
  LogBatcher(StoreContext& context, ReplicaSet& replicas, const SnapshotSender& snapshot_sender)
      : context_(context), replicas_(replicas), snapshot_sender_(snapshot_sender) {}

  void add_record(const LogRecord& record, uint64_t write_sequence);
  // Appends the added records to the log, and returns their size.
  size_t flush_records();

 private:
  struct PendingWrite {
    ReplicaName name;
    uint64_t log_sequence;
    uint64_t write_sequence;
  };

  void complete_writes(size_t write_count);
  void compact_raft_logs();

  StoreContext& context_;
  ReplicaSet& replicas_;
  const SnapshotSender& snapshot_sender_;
  ByteBuffer records_;
  size_t record_count_ = 0;
  std::deque<PendingWrite> pending_writes_;
  size_t uncompacted_size_bytes_ = 0;
};

}  // namespace hivegraph::kv
