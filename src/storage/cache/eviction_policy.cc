#include "storage/cache/eviction_policy.h"

namespace hivegraph::storage {
namespace {

constexpr size_t capacity_bytes_per_ghost = 512;
// Reading an entry misses the processor's cache, whereas slots are read sequentially.
constexpr int64_t slots_per_entry_read = 32;
constexpr size_t prefetch_distance = 16;

}  // namespace

EvictionPolicy::EvictionPolicy(CacheTable& table, const DirtyTracker& dirty_tracker,
                               size_t capacity_bytes)
    : table_(table),
      dirty_tracker_(dirty_tracker),
      probation_capacity_bytes_(capacity_bytes / 10),
      ghosts_((capacity_bytes / capacity_bytes_per_ghost) + 1) {}

void EvictionPolicy::record_load(CacheSlot& slot, uint64_t hash) {
  slot.access_round = round_;
  if (get_ghost(hash) == static_cast<uint16_t>(hash)) {
    slot.frequency = 1;
    return;
  }
  // The queue grows this long only while the cache has free space.
  while (probation_bytes_ > 2 * probation_capacity_bytes_) end_probation(/*may_evict=*/false);
  slot.is_probationary = true;
  slot.frequency = 0;
  probation_queue_.push_back({hash, slot.get_entry().get_allocation_size()});
  probation_bytes_ += probation_queue_.back().size_bytes;
}

bool EvictionPolicy::evict_entries(size_t size_bytes, size_t max_entry_count) {
  const size_t target_entry_bytes = table_.get_entry_bytes() - size_bytes;
  for (; max_entry_count > 0 && table_.get_entry_bytes() > target_entry_bytes; --max_entry_count) {
    if (probation_bytes_ <= probation_capacity_bytes_) {
      return sweep_table(target_entry_bytes, max_entry_count);
    }
    end_probation(/*may_evict=*/true);
  }
  return true;
}

void EvictionPolicy::end_probation(bool may_evict) {
  if (probation_queue_.size() > prefetch_distance) {
    table_.prefetch_slot(probation_queue_[prefetch_distance].hash);
  }
  const auto [hash, size_bytes] = probation_queue_.front();
  probation_queue_.pop_front();
  probation_bytes_ -= size_bytes;
  CacheSlot* slot = table_.find_slot_by_hash(hash);
  if (slot == nullptr || !slot->is_probationary) return;
  slot->is_probationary = false;
  if (may_evict && slot->frequency == 0 && is_evictable(*slot)) {
    get_ghost(hash) = static_cast<uint16_t>(hash);
    table_.erase_entry(table_.get_partition_index(hash), *slot);
  }
}

bool EvictionPolicy::sweep_table(size_t target_entry_bytes, size_t max_entry_count) {
  bool has_progressed = false;
  size_t remaining_partition_count = table_.get_partition_count();
  int64_t remaining_cost = static_cast<int64_t>(max_entry_count) * slots_per_entry_read;
  while (--remaining_cost >= 0 && table_.get_entry_bytes() > target_entry_bytes) {
    const std::span<CacheSlot> slots = table_.get_slots(hand_partition_index_);
    if (hand_slot_index_ >= slots.size()) {
      table_.shrink_partition(hand_partition_index_);
      hand_partition_index_ = (hand_partition_index_ + 1) % table_.get_partition_count();
      hand_slot_index_ = 0;
      if (remaining_partition_count-- == 0) break;
      continue;
    }
    const CacheSlot& later_slot =
        slots[std::min(hand_slot_index_ + prefetch_distance, slots.size() - 1)];
    if (!later_slot.is_empty() && later_slot.frequency == 0)
      later_slot.get_entry().prefetch_lines(1);

    CacheSlot& slot = slots[hand_slot_index_++];
    if (slot.is_empty() || slot.is_probationary) continue;
    if (slot.frequency > 0) {
      --slot.frequency;
      has_progressed = true;
      continue;
    }
    remaining_cost -= slots_per_entry_read;
    if (!is_evictable(slot)) continue;
    table_.erase_entry(hand_partition_index_, slot);
    --hand_slot_index_;  // Another entry can have moved into the slot.
    has_progressed = true;
  }
  return has_progressed;
}

}  // namespace hivegraph::storage
