#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <tuple>
#include <vector>

#include "graph/layout/forward_list.h"
#include "graph/object_pool.h"
#include "graph/shard/outcome_table.h"

namespace hivegraph::graph {

// Unique within a shard and never reused.
enum class IntentId : uint64_t {};

// A write whose change has been made to `records`, but whose outcome has not been logged.
struct IntentRecord {
  EdgeId edge;
  uint64_t version = 0;
  IntentId id{};
  uint64_t time_ms = 0;
  OutcomeKey request;  // Only its expiry is set unless the intent is on the index entry.
  ForwardRecords records;
  bool is_add = false;
  bool is_repair = false;       // The change is final, whatever the outcome.
  bool is_prepared = false;     // The log shows that the forward link took the intent.
  bool has_properties = false;  // Their key must be deleted if the edge ends up absent.

  Link get_link() const { return {time_ms, edge.target}; }
  Key get_key(SectionKind kind) const { return get_edge_key(edge, time_ms, kind); }
};

enum class IntentPhase : uint8_t {
  New,         // Another shard coordinates the write and is expected to report its outcome.
  Idle,        // The next retry sends a request.
  Requested,   // A request is in flight.
  Finalizing,  // The outcome has been proposed, and counts once it applies.
  Committed,   // The reverse shard has admitted the commit.
};

struct PendingReply;

// An intent with the state that is not replicated, which must not affect apply.
struct Intent : IntentRecord {
  raft::Index log_index = 0;  // Of the entry that created it. Zero if that is not in this log.
  IntentPhase phase = IntentPhase::New;
  uint32_t reply_index = 0;
  PendingReply* reply = nullptr;
};

// The intents of one shard. An edge has at most one on its index entry and one on each link.
// Pointers are valid until their intent is erased.
class IntentTable {
 public:
  struct Snapshot {
    uint64_t last_id = 0;
    std::vector<IntentRecord> records;
  };

  bool empty() const { return by_id_.empty(); }

  // Assigns an ID. If there is an intent with this edge and version, adds `record` to it instead.
  Intent& add_intent(const IntentRecord& record, raft::Index log_index);
  void erase_intent(Intent& intent);

  Intent* find_intent(IntentId id) const {
    const auto entry = by_id_.find(id);
    return entry == by_id_.end() ? nullptr : entry->second;
  }

  // Returns the oldest intent of `edge` that satisfies `predicate`, or null.
  Intent* find_intent(const EdgeId& edge, auto predicate) const {
    for (auto entry = seek_edge(edge); entry != by_edge_.end() && (*entry)->edge == edge; ++entry) {
      if (predicate(**entry)) return *entry;
    }
    return nullptr;
  }

  void visit_list_intents(EdgeType type, VertexId source, auto visit) const {
    for (auto entry = seek_edge({type, source}); entry != by_edge_.end(); ++entry) {
      if ((*entry)->edge.source != source || (*entry)->edge.type != type) break;
      visit(**entry);
    }
  }

  std::vector<Intent*> list_intents() const { return {by_edge_.begin(), by_edge_.end()}; }

  Snapshot save_snapshot() const;
  void load_snapshot(const Snapshot& snapshot);

 private:
  using SortKey = std::tuple<VertexId, EdgeType, VertexId, uint64_t>;

  struct EdgeOrder {
    using is_transparent = void;  // NOLINT(*-identifier-naming)
    static SortKey get_sort_key(SortKey key) { return key; }
    static SortKey get_sort_key(const IntentRecord* intent) {
      return {intent->edge.source, intent->edge.type, intent->edge.target, intent->version};
    }
    bool operator()(const auto& left, const auto& right) const {
      return get_sort_key(left) < get_sort_key(right);
    }
  };
  using EdgeSet = absl::btree_set<Intent*, EdgeOrder>;

  EdgeSet::const_iterator seek_edge(const EdgeId& edge) const {
    return by_edge_.lower_bound(SortKey{edge.source, edge.type, edge.target, 0});
  }

  ObjectPool<Intent> pool_;
  EdgeSet by_edge_;
  absl::flat_hash_map<IntentId, Intent*> by_id_;
  uint64_t last_id_ = 0;
};

}  // namespace hivegraph::graph
