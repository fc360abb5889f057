#pragma once

#include <deque>
#include <vector>

#include "storage/cache/cache_table.h"
#include "storage/cache/dirty_tracker.h"

namespace hivegraph::storage {

// A variant of S3-FIFO that needs no links between entries. A loaded value passes through a
// probation queue, and stays only if it is used again there or was evicted from it recently, so a
// scan displaces a tenth of the cache. A CLOCK hand that sweeps the table evicts the other values.
class EvictionPolicy {
 public:
  EvictionPolicy(CacheTable& table, const DirtyTracker& dirty_tracker, size_t capacity_bytes);

  void record_access(CacheSlot& slot) const {
    // The retries of the operation that loaded a value are no evidence of reuse.
    const bool is_retry = slot.is_probationary && is_protected(slot);
    slot.frequency += !is_retry && slot.frequency < max_frequency;
    slot.access_round = round_;
  }
  void record_load(CacheSlot& slot, uint64_t hash);
  // The probation queue counts sizes as loaded, so it must not hold a value that has grown.
  static void record_write(CacheSlot& slot) { slot.is_probationary = false; }

  // A value is not evicted in the round of its last access, nor in the next few.
  void advance_round() { ++round_; }

  // Evicts about `size_bytes`, reading at most `max_entry_count` entries. Returns false if it found
  // nothing to evict or to age.
  bool evict_entries(size_t size_bytes, size_t max_entry_count);

  size_t get_used_bytes() const {
    return (probation_queue_.size() * sizeof(ProbationItem)) + (ghosts_.size() * sizeof(uint16_t));
  }

 private:
  static constexpr unsigned max_frequency = 3;
  static constexpr unsigned round_modulus = 512;  // The range of CacheSlot::access_round.
  static constexpr unsigned protected_round_count = 4;

  struct ProbationItem {
    uint64_t hash;
    size_t size_bytes;
  };

  bool is_protected(const CacheSlot& slot) const {
    return (round_ - slot.access_round) % round_modulus < protected_round_count;
  }
  bool is_evictable(const CacheSlot& slot) const {
    return !slot.is_loading && !is_protected(slot) && dirty_tracker_.is_clean(slot.get_entry());
  }
  uint16_t& get_ghost(uint64_t hash) { return ghosts_[(hash >> 16) % ghosts_.size()]; }

  // Ends the probation of the oldest loaded value.
  void end_probation(bool may_evict);
  bool sweep_table(size_t target_entry_bytes, size_t max_entry_count);
  void prefetch_ahead_of_hand() const;

  CacheTable& table_;
  const DirtyTracker& dirty_tracker_;
  unsigned round_ = 0;

  size_t probation_capacity_bytes_;
  size_t probation_bytes_ = 0;
  std::deque<ProbationItem> probation_queue_;
  std::vector<uint16_t> ghosts_;  // Fingerprints of keys that were evicted from probation.
  bool has_ghosts_ = false;       // Saves a cache miss for each load until the first eviction.

  uint64_t hand_step_ = 0;
};

}  // namespace hivegraph::storage
