#pragma once

#include <absl/container/btree_map.h>
#include <absl/strings/cord.h>

#include <memory>
#include <optional>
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
  void prefetch_outcome(const OutcomeKey& key) const;
  std::optional<Outcome> find_outcome(const OutcomeKey& key) const;
  // `outcome` is Applied, Unchanged or Aborted. Aborted supersedes Applied.
  void record_outcome(const OutcomeKey& key, Outcome outcome);

  // Returns the time from which remove_expired() has an effect, or nullopt if the table is empty.
  std::optional<ClusterTime> get_next_expiry() const;
  void remove_expired(ClusterTime now);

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
  using Slots = std::vector<Slot>;  // The size is a power of two.

  struct Generation {
    std::shared_ptr<Slots> slots;
    size_t outcome_count = 0;
    bool is_shared = false;  // `slots` must be copied before a write.
  };

  static Slot make_slot(const OutcomeKey& key, Outcome outcome);
  static size_t get_home_index(const Slots& slots, const Slot& slot);
  static size_t find_slot(const Slots& slots, const Slot& slot);
  static void reserve_slots(Generation& generation, size_t added_count);
  static void insert_slot(Generation& generation, const Slot& slot);

  // By the time at which all of a generation's outcomes have expired.
  absl::btree_map<ClusterTime, Generation> generations_;
};

}  // namespace hivegraph::graph
