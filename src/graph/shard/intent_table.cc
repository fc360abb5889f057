#include "graph/shard/intent_table.h"

namespace hivegraph::graph {

Intent& IntentTable::add_intent(const IntentRecord& record, raft::Index log_index) {
  Intent* intent = pool_.acquire();
  *intent = {record, log_index};
  const auto [entry, is_new] = by_edge_.insert(intent);
  if (is_new) {
    intent->id = IntentId{++last_id_};
    by_id_.emplace(intent->id, intent);
    return *intent;
  }
  pool_.release(intent);

  // A merge has brought the index entry and the forward link of one write together.
  IntentRecord& existing = **entry;
  IntentRecord joined = record.records.index_entry ? record : existing;
  joined.id = existing.id;
  joined.records.link = existing.records.link || record.records.link;
  joined.is_prepared = existing.is_prepared || record.is_prepared;
  existing = joined;
  return **entry;
}

void IntentTable::erase_intent(Intent& intent) {
  by_edge_.erase(&intent);
  by_id_.erase(intent.id);
  pool_.release(&intent);
  // An idle shard must not keep the memory of a burst.
  constexpr size_t max_idle_capacity = 256;
  if (empty() && pool_.get_capacity() > max_idle_capacity) load_snapshot({.last_id = last_id_});
}

IntentTable::Snapshot IntentTable::save_snapshot() const {
  Snapshot snapshot{.last_id = last_id_};
  for (const IntentRecord* record : by_edge_) snapshot.records.push_back(*record);
  return snapshot;
}

void IntentTable::load_snapshot(const Snapshot& snapshot) {
  *this = {};
  for (const IntentRecord& record : snapshot.records) {
    last_id_ = static_cast<uint64_t>(record.id) - 1;
    add_intent(record, /*log_index=*/0);
  }
  last_id_ = snapshot.last_id;
}

}  // namespace hivegraph::graph
