#pragma once

#include <absl/strings/cord.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "graph/write_messages.h"

namespace hivegraph::graph {

// Identifies a request or a fence. Duplicates of a request have the same expiry.
struct OutcomeKey {
  ClusterTime expiry;
  uint64_t sequence = 0;
  uint64_t scope = 0;  // Random or a hash. Its 62 low bits count.
};

// Returns the request ID of a Begin, or the fence of a later step.
OutcomeKey get_outcome_key(const WriteHeader& header, const EdgeRecord& record);

// The outcomes of the requests that a shard has applied, kept at least until they expire.
//
// Outcomes with nearly the same expiry form a generation, which is one open-addressing table. A
// lookup therefore touches one small table, expiry frees whole tables, and a checkpoint or a split
// shares them instead of copying.
class OutcomeTable {
 public:
  // Keeps its size included in `total_size_bytes`, which the tables of one reactor share.
  explicit OutcomeTable(std::shared_ptr<size_t> total_size_bytes)
      : total_size_bytes_(std::move(total_size_bytes)) {}
  OutcomeTable(const OutcomeTable&) = delete;

  void prefetch_outcome(const OutcomeKey& key) const;
  std::optional<Outcome> find_outcome(const OutcomeKey& key) const;
  // `outcome` is Applied, Unchanged or Aborted. Aborted supersedes Applied.
  void record_outcome(const OutcomeKey& key, Outcome outcome);

  // Returns the time from which remove_expired() has an effect, or nullopt if the table is empty.
  std::optional<ClusterTime> get_next_expiry() const { return next_expiry_; }
  void remove_expired(ClusterTime now) {
    while (next_expiry_ && *next_expiry_ <= now) remove_oldest_generation();
  }

  // Adds the outcomes of `other`, with which it then shares memory.
  void add_outcomes(OutcomeTable& other);

  void save_to(absl::Cord& output);
  void load_from(ByteReader& input);

 private:
  struct Slot {
    uint64_t sequence;
    uint64_t scope : 62;
    uint64_t outcome : 2;  // Zero in an empty slot.
  };
  using Slots = std::span<Slot>;  // The size is a power of two.

  struct Generation {
    Slots slots;
    size_t outcome_count = 0;
    bool is_shared = false;  // `slots` must be copied before a write.
    std::shared_ptr<std::vector<Slot>> owner;
    // Counts `slots` once, however many tables share them. Unlike `owner`, it stays on the reactor.
    std::shared_ptr<void> memory_charge;
  };

  struct RecentGeneration {
    ClusterTime end;
    Generation* generation = nullptr;
    Slots slots;  // For prefetching only, because it can be outdated.
  };

  static Slot make_slot(const OutcomeKey& key, Outcome outcome);
  static size_t get_home_index(Slots slots, const Slot& slot);
  static Slot& find_slot(Slots slots, const Slot& slot);
  static void insert_slot(Generation& generation, const Slot& slot);

  RecentGeneration& get_recent_generation(ClusterTime end) const;
  Generation* find_generation(ClusterTime end) const;
  Generation& create_generation(ClusterTime end);
  void allocate_slots(Generation& generation, size_t slot_count);
  void reserve_slots(Generation& generation, size_t added_count);
  void remove_oldest_generation();

  // Requests nearly always use one of two consecutive generations, and a search would miss the
  // cache.
  mutable std::array<RecentGeneration, 2> recent_generations_;
  std::optional<ClusterTime> next_expiry_;
  // By the time at which all of a generation's outcomes have expired.
  mutable std::map<ClusterTime, Generation> generations_;
  std::shared_ptr<size_t> total_size_bytes_;
};

}  // namespace hivegraph::graph
