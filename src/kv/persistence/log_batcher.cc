#include "kv/persistence/log_batcher.h"

#include "kv/replica/log_record_format.h"

namespace hivegraph::kv {

void LogBatcher::add_record(const LogRecord& record, const raft::Output& output) {
  append_log_record(records_, record, output.entries);
  ++record_count_;
  pending_writes_.push_back({record.name, record.log_sequence, output.write_sequence,
                             record.hard_state.vote == record.name.replica});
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

// The cache misses of a group of replicas overlap.
void LogBatcher::complete_writes(size_t write_count, Duration sync_duration) {
  constexpr size_t group_size = 16;
  while (write_count > 0) {
    const size_t count = std::min(write_count, group_size);
    if (replicas_.exceeds_cpu_cache()) prefetch_replicas(count);
    write_count -= count;
    for (size_t index = 0; index < count; ++index, pending_writes_.pop_front()) {
      const PendingWrite write = pending_writes_.front();
      Replica* replica = replicas_.find_replica(write.name.shard);
      if (replica && replica->get_name().replica == write.name.replica) {
        replica->on_persisted(write.log_sequence, write.write_sequence, sync_duration);
      }
    }
  }
}

void LogBatcher::prefetch_replicas(size_t write_count) const {
  for (size_t index = 0; index < write_count; ++index) {
    const PendingWrite& write = pending_writes_[index];
    Replica* replica = replicas_.find_replica(write.name.shard);
    if (!replica) continue;
    replica->prefetch_raft_state();
    if (write.is_candidate) replica->get_raft().prefetch_leader_state();
  }
}

}  // namespace hivegraph::kv
