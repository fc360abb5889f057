#include "graph/shard/intent_table.h"

#include <algorithm>

namespace hivegraph::graph {

IntentTable::~IntentTable() {
  for (Intent* intent : list_intents()) pool_->release(intent);
}

Intent& IntentTable::add_intent(const IntentRecord& record, raft::Index log_index) {
  const auto has_version = [&](const Intent& intent) { return intent.version == record.version; };
  if (Intent* intent = find_intent(record.edge, has_version)) {
    // A merge has brought the index entry and the forward link of one write together.
    IntentRecord& existing = *intent;
    IntentRecord joined = record.records.index_entry ? record : existing;
    joined.id = existing.id;
    joined.records.link = existing.records.link || record.records.link;
    joined.is_prepared = existing.is_prepared || record.is_prepared;
    existing = joined;
    return *intent;
  }
  if (2 * intent_count_ >= bucket_count_) grow_buckets();
  Intent& intent = *pool_->acquire();
  intent = {record};
  intent.log_index = log_index;
  intent.id = IntentId{++last_id_};
  link_intent(intent);
  ++intent_count_;
  return intent;
}

void IntentTable::link_intent(Intent& intent) {
  const auto push_front = [&](ChainKind kind, uint64_t hash) {
    Intent*& head = buckets_[get_bucket_index(kind, hash)];
    intent.chain_links[kind] = {head, &head};
    if (head != nullptr) head->chain_links[kind].previous_next = &intent.chain_links[kind].next;
    head = &intent;
  };
  push_front(ById, static_cast<uint64_t>(intent.id));
  push_front(ByEdge, hash_edge(intent.edge));
  push_front(BySource, hash_vertex(intent.edge.source));
}

void IntentTable::grow_buckets() {
  const std::vector<Intent*> intents = list_intents();
  bucket_count_ = std::max(4 * bucket_count_, min_bucket_count);
  buckets_.assign(3 * bucket_count_, nullptr);
  for (Intent* intent : intents) link_intent(*intent);
}

std::vector<Intent*> IntentTable::list_intents() const {
  std::vector<Intent*> intents;
  intents.reserve(intent_count_);
  // Starting after the last ID, the buckets are in order unless an intent is very old.
  for (size_t offset = 1; offset <= bucket_count_; ++offset) {
    search_chain(ById, last_id_ + offset, [&](Intent& intent) {
      intents.push_back(&intent);
      return false;
    });
  }
  const auto is_older = [](const Intent* left, const Intent* right) {
    return left->id < right->id;
  };
  if (!std::is_sorted(intents.begin(), intents.end(), is_older))
    std::sort(intents.begin(), intents.end(), is_older);
  return intents;
}

void IntentTable::erase_intent(Intent& intent) {
  for (const ChainKind kind : {ById, ByEdge, BySource}) {
    const auto [next, previous_next] = intent.chain_links[kind];
    *previous_next = next;
    if (next != nullptr) next->chain_links[kind].previous_next = previous_next;
  }
  --intent_count_;
  pool_->release(&intent);
  // An idle shard must not keep the memory of a burst.
  constexpr size_t max_idle_bucket_count = 1024;
  if (empty() && bucket_count_ > max_idle_bucket_count) {
    buckets_ = std::vector<Intent*>();
    bucket_count_ = 0;
  }
}

IntentTable::Snapshot IntentTable::save_snapshot() const {
  Snapshot snapshot{.last_id = last_id_};
  for (const IntentRecord* record : list_intents()) snapshot.records.push_back(*record);
  return snapshot;
}

void IntentTable::load_snapshot(const Snapshot& snapshot) {
  for (const IntentRecord& record : snapshot.records) {
    last_id_ = static_cast<uint64_t>(record.id) - 1;
    add_intent(record, /*log_index=*/0);
  }
  last_id_ = snapshot.last_id;
}

}  // namespace hivegraph::graph
