#pragma once

#include <absl/functional/any_invocable.h>

#include <limits>
#include <vector>

#include "storage/cache/cache_table.h"
#include "storage/cache/dirty_tracker.h"
#include "storage/cache/key_group.h"
#include "storage/cache/probation_queue.h"

namespace hivegraph::storage {

// What the owner of a cache knows about its keys. Either member can be null.
struct EvictionHints {
  KeyGroup (*get_key_group)(std::string_view key) = nullptr;
  // The keys for which this returns false are evicted first. Its result may change at any time.
  absl::AnyInvocable<bool(std::string_view key)> is_key_served;
};

// Evicts the values with the fewest hits per byte. Values are classified by key group, size, reuse
// and time since their last use, and each class's hit rate is measured. A CLOCK hand that sweeps
// the table ages the values, counts them, and evicts those of the worst classes.
//
// The hand passes hundreds of slots for each victim, and most victims are recent loads. A loaded
// value therefore starts in a probation queue, at whose end it is evicted if it was not reused and
// its class is among the worst. The hand moves only to make room for the others. See
// journal/cache-policy.md.
class EvictionPolicy {
 public:
  EvictionPolicy(CacheTable& table, const DirtyTracker& dirty_tracker)
      : table_(table), dirty_tracker_(dirty_tracker) {}

  void set_hints(EvictionHints hints) { hints_ = std::move(hints); }

  void record_access(CacheSlot& slot) {
    // Accesses in quick succession, such as the retries of one operation, count once.
    if (slot.has_aged) {
      ++classes_[get_class_index(slot)].hit_count;
      slot.is_reused = true;
      slot.has_aged = false;
    }
    slot.round_or_age = round_;
  }
  void record_load(CacheSlot& slot);
  // The hand skips the values on probation, so the queues must count each with at least its current
  // size. Their limit then bounds the bytes that the hand cannot evict.
  void record_growth(CacheSlot& slot) {
    if (slot.is_probationary) start_probation(slot);
  }
  void record_preload(CacheSlot& slot) const;
  // For a value that is cheap to restore or unlikely to be read. It is evicted when its probation
  // ends, or else when the hand passes.
  void mark_disposable(CacheSlot& slot) {
    slot.key_group = disposable_group;
    start_probation(slot);
  }
  static bool is_disposable(const CacheSlot& slot) { return slot.key_group == disposable_group; }
  // Also ends the effect of mark_disposable().
  void assign_key_group(CacheSlot& slot) const;

  // Forgets all hits and reuse, so that size alone decides until there are new hits.
  void reset_statistics();

  // A value is not evicted in the round of its last access, nor in the next few.
  void advance_round() { ++round_; }

  // Evicts about `size_bytes` and visits about `max_slot_count` slots at most. Returns false if it
  // found nothing that is or can become evictable.
  bool evict_entries(size_t size_bytes, size_t max_slot_count);
  // Replaces evict_entries() while the cache has free space, so that the first evictions can tell
  // reused values from others.
  void age_entries(size_t capacity_bytes, size_t max_slot_count);

 private:
  static constexpr KeyGroup disposable_group = key_group_count;
  static constexpr unsigned round_modulus = 16;  // The range of CacheSlot::round_or_age.
  static constexpr unsigned protected_round_count = 3;
  static constexpr size_t age_count = 8;  // Each age above zero lasts twice as long as the last.
  static constexpr size_t size_bucket_count = 32;  // Two for each doubling.
  // The classes of a family have the same key group and reuse.
  static constexpr size_t family_count = size_t{2} * (disposable_group + 1);
  static constexpr size_t classes_per_family = size_bucket_count * age_count;

  struct ValueClass {
    // Their ratio is the hits of one value in one revolution of the hand. Both decay.
    uint32_t hit_count = 0;
    uint32_t visit_count = 0;
    float sampled_bytes = 0;  // Visited since the last ranking.
    float eviction_probability = 0;
    float hit_density = std::numeric_limits<float>::infinity();  // At its last ranking.
  };

  static const std::array<uint8_t, size_class_count> size_buckets;

  static size_t get_class_index(const CacheSlot& slot) {
    return (((size_t{slot.key_group} * 2) + slot.is_reused) * classes_per_family) +
           (size_buckets[slot.size_class_index] * age_count) + slot.get_age();
  }
  bool is_protected(const CacheSlot& slot) const {
    return !slot.has_aged && (round_ - slot.round_or_age) % round_modulus < protected_round_count;
  }

  void start_probation(CacheSlot& slot);
  // Ends a batch of the probations beyond `retained_bytes`. Returns its cost, which is zero if none
  // is due.
  size_t advance_probations(size_t retained_bytes, bool may_evict);
  bool should_reject_value(const CacheSlot& slot) const;

  // Returns its cost, in visits of slots.
  size_t sweep_chunk(bool may_evict);
  bool sample_unserved_key(const CacheSlot& slot);
  // Ages and counts the value, and returns whether it is a victim.
  bool visit_value(CacheSlot& slot, uint64_t random);
  void rank_classes();
  float estimate_family_hit_rate(size_t family_index) const;
  float estimate_hit_density(size_t class_index, float family_hit_rate) const;

  CacheTable& table_;
  const DirtyTracker& dirty_tracker_;
  EvictionHints hints_;
  unsigned round_ = 0;

  // A value passes through both. In the first, an access is part of the operation that loaded it.
  ProbationQueue new_values_;
  ProbationQueue observed_values_;

  CacheTable::ChunkPosition hand_;
  uint64_t step_count_ = 0;
  uint64_t ranking_step_ = 0;
  uint64_t decay_step_ = 0;
  uint64_t last_resetting_step_ = 0;  // Until then, the hand clears CacheSlot::is_reused.
  bool has_found_candidate_ = false;
  double unaged_load_bytes_ = 0;

  std::vector<ValueClass> classes_ = std::vector<ValueClass>(family_count * classes_per_family);
  std::vector<std::pair<float, uint16_t>> sampled_classes_;  // Hit densities and indexes.
  // Since the last ranking: the bytes that the hand could have evicted, and those that it did.
  size_t candidate_bytes_ = 0;
  size_t evicted_bytes_ = 0;
  // A revolution should evict `target_share_` of the candidates. Dirty victims stay and disposable
  // values are no victims, so feedback sets the share that rank_classes() selects.
  static constexpr float min_target_share = 1.0F / 32;
  float target_share_ = min_target_share;
  float victim_share_ = min_target_share;
  float max_victim_density_ = 0;  // Of the classes that the last ranking selected.
  float unserved_share_ = 0;      // A moving average over the keys that the hand has sampled.
};

}  // namespace hivegraph::storage
