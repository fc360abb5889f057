#pragma once

#include <absl/container/btree_map.h>
#include <absl/strings/cord.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "graph/shard/commands.h"
#include "graph/shard/outcome_batch.h"

namespace hivegraph::graph {

inline OutcomeKey get_request_key(const BeginHeader& header, const EdgeRecord& record) {
  return {header.expiry, header.first_sequence + record.ordinal, header.sender};
}

// A fence records that a link has admitted a version, until that write expires. It need not refuse
// lower versions: a write begins only after the previous write of its edge has been admitted, which
// left a fence of its own, or has expired at the reverse shard. In the second case the new version
// exceeds that expiry, and preparing it raises the expiry watermark of the forward link's shard.
OutcomeKey get_fence_key(const PrepareHeader& header, const EdgeRecord& record);
OutcomeKey get_fence_key(const CommitHeader& header, const EdgeRecord& record);

// The outcomes of the requests that a shard has applied, kept at least until they expire.
//
// Outcomes with nearly the same expiry form a generation: an array of slots with an open-addressing
// index. A lookup therefore touches one small index, expiry frees whole arrays, and a checkpoint or
// a split shares them instead of copying. A checkpoint saves only the slots that are in use.
//
// A command with many edges appends its outcomes to an OutcomeBatch instead. They enter the
// generation's table only if a command arrives that can repeat one of them, which is rare.
class OutcomeTable {
 public:
  // Keeps its size included in `memory`, which the tables of one reactor share.
  explicit OutcomeTable(std::shared_ptr<OutcomeMemory> memory) : memory_(std::move(memory)) {}
  OutcomeTable(const OutcomeTable&) = delete;

  // Call it before the first edge of a command that finds or records outcomes.
  void begin_command(const OutcomeBatch::Id& id, size_t edge_count) {
    open_batch_ = nullptr;
    command_id_ = id;
    command_edge_count_ = edge_count;
    if (!batches_.empty()) [[unlikely]]
      index_repeated_batch();
  }

  void prefetch_outcome(const OutcomeKey& key) const;
  // `key` must be of the current command, whose own outcomes may be left out.
  std::optional<Outcome> find_outcome(const OutcomeKey& key) const;
  // `outcome` is Applied, Unchanged or Aborted. Aborted supersedes Applied.
  void record_outcome(const OutcomeKey& key, Outcome outcome);
  // Like record_outcome(), for a key of the current command.
  void record_command_outcome(const OutcomeKey& key, Outcome outcome);

  // Returns the time from which remove_expired() has an effect, or nullopt if the table is empty.
  std::optional<ClusterTime> get_next_expiry() const { return next_expiry_; }
  void remove_expired(ClusterTime now) {
    while (next_expiry_ && *next_expiry_ <= now) remove_oldest_generation();
  }

  // Adds the outcomes of `other`, with which it then shares memory.
  void add_outcomes(OutcomeTable& other);

  // Adds all outcomes to `right`. They share memory, but each table saves them separately, so their
  // size counts toward a limit that is common to all tables with those outcomes.
  void copy_for_split(OutcomeTable& right);
  // Stays true until this table has removed the outcomes that reached the limit. The count is
  // neither saved nor replicated, so the result must not affect how a command applies.
  bool has_reached_copy_limit() const;

  void save_to(absl::Cord& output);
  void load_from(ByteReader& input);

 private:
  struct Slot {
    uint64_t sequence;
    uint64_t scope : 62;
    uint64_t outcome : 2;  // Zero in an empty slot, which only store versions 1 to 6 saved.
  };
  using Slots = std::span<Slot>;
  // Zero if it is empty. Otherwise one more than a slot's position, and bits of its hash.
  using IndexEntry = uint32_t;

  struct Generation {
    ClusterTime end;              // The time at which all of its outcomes have expired.
    Slots slots;                  // The first `outcome_count` are in use.
    std::span<IndexEntry> index;  // It follows `slots` in memory. The size is a power of two.
    size_t outcome_count = 0;
    bool is_shared = false;  // `slots` must be copied before a write.
    std::shared_ptr<Slot[]> owner;
    // Counts `slots` once, however many tables share them. Unlike `owner`, it stays on the reactor.
    std::shared_ptr<void> memory_charge;
  };

  struct SplitCopies {
    size_t size_bytes = 0;
    ClusterTime expiry;  // The end of the newest generation that was copied below the limit.
  };

  static Slot make_slot(const OutcomeKey& key, Outcome outcome);
  static uint64_t hash_slot(const Slot& slot);
  static IndexEntry& find_entry(const Generation& generation, const Slot& slot);
  static void insert_slot(Generation& generation, const Slot& slot);

  const Generation* find_generation(ClusterTime end) const;
  Generation* find_generation(ClusterTime end) {
    return const_cast<Generation*>(std::as_const(*this).find_generation(end));
  }
  std::vector<Generation*> list_generations();  // Oldest first.
  // Returns an existing generation, or else invalidates all pointers to generations.
  Generation& create_generation(ClusterTime end);
  void allocate_slots(Generation& generation, size_t slot_count);
  void reserve_slots(Generation& generation, size_t added_count);
  void remove_oldest_generation();
  bool has_split_copies() const;

  OutcomeBatch& open_batch(const OutcomeBatch::Id& id, size_t capacity_bytes);
  void index_batch(const OutcomeBatch& batch);
  void index_repeated_batch();

  // The newest generations with an even and an odd number. Requests nearly always use one of them,
  // and a search would miss the cache.
  std::array<std::optional<Generation>, 2> recent_generations_;
  std::optional<ClusterTime> next_expiry_;
  OutcomeBatch* open_batch_ = nullptr;  // That of the current command, once it has been looked up.
  OutcomeBatch::Id command_id_;
  size_t command_edge_count_ = 0;
  // A batch expires with its generation, which can lack slots. The halves of a split share batches.
  absl::btree_map<OutcomeBatch::Id, std::shared_ptr<OutcomeBatch>> batches_;
  std::deque<Generation> older_generations_;  // Oldest first.
  std::shared_ptr<OutcomeMemory> memory_;
  std::shared_ptr<SplitCopies> split_copies_;  // Null before the first split.
};

}  // namespace hivegraph::graph
