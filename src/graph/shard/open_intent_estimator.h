#pragma once

#include <algorithm>
#include <map>

#include "graph/shard/intent_table.h"

namespace hivegraph::graph {

// For a replay that lacks keys: estimates which edges had an open intent on the leader.
//
// It counts only the intents of intact lists, so its IDs are lower bounds of the leader's. They are
// exact from a confirmation of the leader's latest intent until the next intent of a lost list.
class OpenIntentEstimator {
 public:
  explicit OpenIntentEstimator(const IntentTable::Snapshot& snapshot) : last_id_(snapshot.last_id) {
    for (const IntentRecord& intent : snapshot.records) insert_intent(intent.id, intent);
  }

  void add_intent(const IntentRecord& intent) { insert_intent(IntentId{++last_id_}, intent); }

  void confirm_intent(IntentId leader_id) {
    last_id_ = std::max(last_id_, static_cast<uint64_t>(leader_id));
    if (const auto entry = edges_.extract(leader_id)) intents_.erase(entry.mapped());
  }

  void erase_intent(const EdgeId& edge) {
    if (const auto entry = intents_.extract(edge)) edges_.erase(entry.mapped().id);
  }

  // The expiry limits the effect of an inexact ID that no command confirms.
  bool has_intent(const EdgeId& edge, ClusterTime expiry_watermark) const {
    const auto entry = intents_.find(edge);
    return entry != intents_.end() && entry->second.expiry >= expiry_watermark;
  }

 private:
  struct OpenIntent {
    IntentId id{};
    ClusterTime expiry;
  };

  void insert_intent(IntentId id, const IntentRecord& intent) {
    if (!intent.records.index_entry) return;
    erase_intent(intent.edge);
    intents_[intent.edge] = {id, intent.request.expiry};
    edges_[id] = intent.edge;
  }

  uint64_t last_id_;
  std::map<EdgeId, OpenIntent> intents_;
  std::map<IntentId, EdgeId> edges_;
};

}  // namespace hivegraph::graph
