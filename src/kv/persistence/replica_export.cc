#include "kv/persistence/replica_export.h"

namespace hivegraph::kv {

bool is_recovery_source(const Replica& replica) {
  return replica.is_initialized() && !replica.is_suspended() &&
         !(replica.is_damaged() && replica.is_divergent());
}

RetiredStore export_detached_logs(ReplicaSet& replicas) {
  RetiredStore store;
  for (Replica* replica : replicas.list_replicas()) {
    if (replica->is_initialized()) continue;
    store.logs.add_entries(replica->get_name().shard, raft::initial_position.term,
                           replica->export_record().raft.entries);
  }
  return store;
}

void export_replica(Replica& replica, RetiredStore& store) {
  store.add_replica(replica.export_replica());
  // The applied entries can continue the log of another replica.
  const raft::Raft& raft = replica.get_raft();
  raft::Term previous_term = raft.get_base_position().term;
  for (raft::Index index = raft.get_base_index() + 1; index < replica.get_applying_index();
       ++index) {
    const raft::Entry& entry = raft.get_entry(index);
    store.logs.add_entry(
        {replica.get_name().shard, entry, std::exchange(previous_term, entry.position.term)});
  }
}

RetiredStore export_recovery_sources(ReplicaSet& replicas, const std::vector<KeyRange>& ranges) {
  RetiredStore store = export_detached_logs(replicas);
  for (Replica* replica : replicas.list_replicas()) {
    if (replica->is_damaged() && replica->is_divergent()) {
      store.divergent_shards.insert(replica->get_name().shard);
    }
    if (!is_recovery_source(*replica)) continue;
    const KeyRange& range = replica->get_descriptor().range;
    if (replica->is_damaged() || replica->get_state().merge_phase != MergePhase::None ||
        std::ranges::any_of(ranges, std::bind_front(&KeyRange::overlaps, &range))) {
      export_replica(*replica, store);
      if (const auto& log = replica->get_retained_log();
          log && !log->is_abandoned() && log->get_base().index < log->get_last_index()) {
        store.retained_logs.push_back({replica->get_name().shard, &log->get_spool(),
                                       log->get_excerpt(log->get_base().index, SIZE_MAX).blocks});
      }
    }
  }
  return store;
}

}  // namespace hivegraph::kv
