#pragma once

#include <deque>

#include "kv/persistence/log_retainer.h"

namespace hivegraph::kv {

// Turns the Raft writes of one reactor iteration into one record of the shared log.
class LogBatcher {
 public:
  LogBatcher(Reactor& reactor, storage::Log& log, EffectLog& effect_log, size_t cache_size_bytes,
             ReplicaSet& replicas, LogRetainer& retainer)
      : reactor_(reactor),
        log_(log),
        effect_log_(effect_log),
        min_effect_record_bytes_(std::min(cache_size_bytes / 128, 8 * kibibyte)),
        replicas_(replicas),
        retainer_(retainer) {}

  void add_record(const LogRecord& record, uint64_t write_sequence);
  // Appends the added records and logged effects to the log, and returns their size.
  size_t flush_records();

 private:
  struct PendingWrite {
    ReplicaName name;
    uint64_t log_sequence;
    uint64_t write_sequence;
  };

  size_t flush_effects();
  void complete_writes(size_t write_count, Duration sync_duration);

  Reactor& reactor_;
  storage::Log& log_;
  EffectLog& effect_log_;
  const size_t min_effect_record_bytes_;
  ReplicaSet& replicas_;
  LogRetainer& retainer_;
  ByteBuffer records_;
  size_t record_count_ = 0;
  std::deque<PendingWrite> pending_writes_;
};

}  // namespace hivegraph::kv
