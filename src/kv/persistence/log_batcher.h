#pragma once

#include "base/inlined_queue.h"
#include "kv/persistence/log_retainer.h"

namespace hivegraph::kv {

// Turns the Raft writes of one reactor iteration into one record of the shared log.
class LogBatcher {
 public:
  LogBatcher(Reactor& reactor, storage::Log& log, ReplicaSet& replicas, LogRetainer& retainer)
      : reactor_(reactor), log_(log), replicas_(replicas), retainer_(retainer) {}

  void add_record(const LogRecord& record, const raft::Output& output);
  // Appends the added records to the log, and returns their size.
  size_t flush_records();

 private:
  struct PendingWrite {
    ReplicaName name;
    uint64_t log_sequence;
    uint64_t write_sequence;
    bool is_candidate;  // The replica has voted for itself in its term, and so probably leads.
  };

  void complete_writes(size_t write_count, Duration sync_duration);
  void prefetch_replicas(size_t write_count) const;

  Reactor& reactor_;
  storage::Log& log_;
  ReplicaSet& replicas_;
  LogRetainer& retainer_;
  ByteBuffer records_;
  size_t record_count_ = 0;
  InlinedQueue<PendingWrite, 1, 1024> pending_writes_;
};

}  // namespace hivegraph::kv
