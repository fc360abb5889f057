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
  context_.log.append(context_.reactor, records_.view(),
                      [this, count = std::exchange(record_count_, 0)] { complete_writes(count); });
  records_.clear();
  uncompacted_size_bytes_ += size_bytes;
  if (uncompacted_size_bytes_ > context_.get_queue_limit_bytes() / 4 ||
      uncompacted_size_bytes_ > context_.options.raft_log_size_bytes / 4) {
    uncompacted_size_bytes_ = 0;
    compact_raft_logs();
  }
  return size_bytes;
}

void LogBatcher::complete_writes(size_t write_count) {
  constexpr size_t prefetch_distance = 4;
  for (; write_count > 0; --write_count, pending_writes_.pop_front()) {
    if (write_count > prefetch_distance) {
      const ShardId upcoming_shard = pending_writes_[prefetch_distance].name.shard;
      if (const Replica* upcoming = replicas_.find_replica(upcoming_shard))
        upcoming->prefetch_raft_state();
    }
    const PendingWrite& write = pending_writes_.front();
    Replica* replica = replicas_.find_replica(write.name.shard);
    if (replica && replica->get_name().replica == write.name.replica) {
      replica->on_persisted(write.log_sequence, write.write_sequence);
    }
  }
}

// Max-min fairness: short logs stay whole, and the long ones share the rest of the budget equally.
void LogBatcher::compact_raft_logs() {
  std::vector<Replica*> replicas = replicas_.list_replicas();
  std::ranges::sort(replicas, {},
                    [](Replica* replica) { return replica->get_raft().get_log_size_bytes(); });
  const size_t budget_bytes = context_.get_reactor_share(context_.options.raft_log_size_bytes);
  size_t remaining_bytes = budget_bytes;
  size_t remaining_count = replicas.size();
  for (Replica* replica : replicas) {
    raft::Raft& raft = replica->get_raft();
    const size_t share_bytes = remaining_bytes / remaining_count--;
    const size_t limit_bytes = snapshot_sender_.is_sending(replica->get_name().shard)
                                   ? std::max(budget_bytes, context_.get_queue_limit_bytes())
                                   : share_bytes;
    while (raft.get_log_size_bytes() > limit_bytes &&
           raft.get_base_index() < replica->get_applied_index()) {
      raft.compact_log(raft.get_base_index() + 1);
    }
    remaining_bytes -= std::min(raft.get_log_size_bytes(), share_bytes);
  }
}

}  // namespace hivegraph::kv
