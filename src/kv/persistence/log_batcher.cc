#include "kv/persistence/log_batcher.h"

#include "kv/replica/log_record_format.h"

namespace hivegraph::kv {

void LogBatcher::add_record(const LogRecord& record, uint64_t write_sequence) {
  append_log_record(records_, record);
  ++record_count_;
  pending_writes_.push_back({record.name, record.log_sequence, write_sequence});
}

size_t LogBatcher::flush_records() {
  const size_t size_bytes = records_.size();
  if (size_bytes == 0) return 0;
  log_.append(reactor_, records_.view(),
              [this, count = std::exchange(record_count_, 0), start_time = reactor_.get_time()] {
                const Duration sync_duration = reactor_.get_time() - start_time;
                reactor_.get_scheduler().record_sync_latency(sync_duration);
                complete_writes(count, sync_duration);
              });
  records_.clear();
  retainer_.on_entries_logged(size_bytes);
  return size_bytes;
}

void LogBatcher::complete_writes(size_t write_count, Duration sync_duration) {
  constexpr size_t prefetch_distance = 4;
  for (; write_count > 0; --write_count, pending_writes_.pop_front()) {
    if (write_count > 2 * prefetch_distance) {
      replicas_.prefetch_lookup(pending_writes_[2 * prefetch_distance].name.shard);
    }
    if (write_count > prefetch_distance) {
      const ShardId upcoming_shard = pending_writes_[prefetch_distance].name.shard;
      if (const Replica* upcoming = replicas_.find_replica(upcoming_shard))
        upcoming->prefetch_raft_state();
    }
    const PendingWrite& write = pending_writes_.front();
    Replica* replica = replicas_.find_replica(write.name.shard);
    if (replica && replica->get_name().replica == write.name.replica) {
      replica->on_persisted(write.log_sequence, write.write_sequence, sync_duration);
    }
  }
}

}  // namespace hivegraph::kv
