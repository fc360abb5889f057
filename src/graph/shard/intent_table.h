#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "graph/object_pool.h"
#include "graph/shard/outcome_table.h"
#include "raft/types.h"

namespace hivegraph::graph {

// Unique within a shard and never reused.
enum class IntentId : uint64_t {};

// The two records of an edge that are stored under its source.
struct ForwardRecords {
  bool index_entry = false;
  bool link = false;
};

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
  bool is_restore = false;      // An add that commits only if the reverse link is present already.
  bool is_prepared = false;     // The log shows that the forward link took the intent.
  bool has_properties = false;  // Their key must be deleted if the edge ends up absent.
  // See WriteHeader. Store version 6 had another flag here, which only admits a write in flight.
  bool overrides_loss = false;
  // Set on the index entry if the change stream will record the write. See ShardChanges.
  uint64_t change_version = 0;
  std::shared_ptr<const std::string> change_details;
  // The log does not show that its conditions were true, so it has not been acknowledged. See
  // ConditionChecker.
  bool needs_check = false;

  Link get_link() const { return {time_ms, edge.target}; }
  Key get_key(SectionKind kind) const { return get_edge_key(edge, time_ms, kind); }
};

enum class IntentPhase : uint8_t {
  New,         // Another shard coordinates the write and is expected to report its outcome.
  Checking,    // The serving leader is evaluating its conditions.
  Idle,        // The next retry sends a request.
  Requested,   // A request is in flight.
  Overdue,     // The same, and the next retry repeats it once.
  Finalizing,  // The outcome has been proposed, and counts once it applies.
  Committed,   // The reverse shard has admitted the commit.
};

struct Intent;
struct PendingReply;

// Membership in a doubly linked hash chain.
struct ChainLink {
  Intent* next = nullptr;
  Intent** previous_next = nullptr;  // The pointer that points to this intent.
};

// An intent with the state that is not replicated, which must not affect apply.
struct Intent : IntentRecord {
  // The first five fields fill the tail padding of IntentRecord.
  IntentPhase phase = IntentPhase::New;
  WriteStep requested_step{};
  bool is_undo_proposed = false;  // The serving leader has proposed a decision that undoes it.
  Outcome check_result = Outcome::Pending;  // Unless this replica has completed its check.
  uint16_t reply_index = 0;                 // Below max_bulk_edge_count.
  raft::Index log_index = 0;  // Of the entry that created it. Zero if that is not in this log.
  PendingReply* reply = nullptr;
  MonotonicTime request_time;  // Of the request in flight, or the maximum if it is a repetition.
  std::array<ChainLink, 3> chain_links;  // Private to IntentTable.

  bool may_commit() const { return !needs_check || check_result == Outcome::Applied; }
};

// The intents of one shard. An edge has at most one on its index entry and one on each link.
// Pointers are valid until their intent is erased.
//
// Every replica adds, finds and erases an intent for each write, so the three indexes are intrusive
// hash chains, which need no allocation and no search to erase.
class IntentTable {
 public:
  struct Snapshot {
    uint64_t last_id = 0;
    std::vector<IntentRecord> records;
  };

  // The tables of one reactor share `pool`, so that a new intent reuses recently touched memory.
  explicit IntentTable(std::shared_ptr<ObjectPool<Intent>> pool) : pool_(std::move(pool)) {}
  IntentTable(const IntentTable&) = delete;
  ~IntentTable();

  void prefetch_buckets(const EdgeId& edge) const {
    if (buckets_.empty()) return;
    __builtin_prefetch(&buckets_[get_bucket_index(ByEdge, hash_edge(edge))]);
    __builtin_prefetch(&buckets_[get_bucket_index(BySource, hash_vertex(edge.source))]);
    __builtin_prefetch(&buckets_[get_bucket_index(ById, last_id_ + 1)]);
  }

  void prefetch_source_bucket(uint64_t vertex_hash) const {
    if (!empty()) __builtin_prefetch(&buckets_[get_bucket_index(BySource, vertex_hash)]);
  }

  void prefetch_bucket(IntentId id) const {
    if (!empty()) __builtin_prefetch(&buckets_[get_bucket_index(ById, static_cast<uint64_t>(id))]);
  }

  void prefetch_intent(IntentId id) const {
    const Intent* intent =
        search_chain(ById, static_cast<uint64_t>(id), [](const Intent&) { return true; });
    if (intent != nullptr) prefetch_bytes(intent, sizeof(Intent));
  }

  bool empty() const { return intent_count_ == 0; }

  // Assigns an ID. If there is an intent with this edge and version, adds `record` to it instead.
  Intent& add_intent(const IntentRecord& record, raft::Index log_index);
  void erase_intent(Intent& intent);

  Intent* find_intent(IntentId id) const {
    return search_chain(ById, static_cast<uint64_t>(id),
                        [&](const Intent& intent) { return intent.id == id; });
  }

  // Returns the intent of `edge` that satisfies `predicate`, of which there must not be two, or
  // null.
  Intent* find_intent(const EdgeId& edge, auto predicate) const {
    return search_chain(ByEdge, hash_edge(edge), [&](const Intent& intent) {
      return intent.edge == edge && predicate(intent);
    });
  }

  Intent* find_index_intent(const EdgeId& edge) const {
    return find_intent(edge, [](const Intent& intent) { return intent.records.index_entry; });
  }

  // Visits the intents of a forward list in any order. Returns the number of intents that it
  // examined, which includes some of other lists.
  size_t visit_list_intents(EdgeType type, VertexId source, auto visit) const {
    size_t count = 0;
    search_chain(BySource, hash_vertex(source), [&](const Intent& intent) {
      if (intent.edge.source == source && intent.edge.type == type) visit(intent);
      ++count;
      return false;
    });
    return count;
  }

  // Ordered by ID.
  std::vector<Intent*> list_intents() const;

  Snapshot save_snapshot() const;
  void load_snapshot(const Snapshot& snapshot);

 private:
  enum ChainKind : uint8_t { ById, ByEdge, BySource };
  static constexpr size_t min_bucket_count = 64;

  static uint64_t hash_edge(const EdgeId& edge) {
    return mix_bits(hash_vertex(edge.source) + static_cast<uint64_t>(edge.target));
  }

  size_t get_bucket_index(ChainKind kind, uint64_t hash) const {
    return kind * bucket_count_ + (hash & (bucket_count_ - 1));
  }

  Intent* search_chain(ChainKind kind, uint64_t hash, auto predicate) const {
    Intent* intent = empty() ? nullptr : buckets_[get_bucket_index(kind, hash)];
    while (intent != nullptr && !predicate(*intent)) intent = intent->chain_links[kind].next;
    return intent;
  }

  void link_intent(Intent& intent);
  void grow_buckets();

  std::shared_ptr<ObjectPool<Intent>> pool_;
  std::vector<Intent*> buckets_;
  size_t bucket_count_ = 0;  // Of each kind. A power of two, at least twice `intent_count_`.
  size_t intent_count_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace hivegraph::graph
