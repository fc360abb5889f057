#include "storage/cache/eviction_policy.h"

namespace hivegraph::storage {
namespace {

constexpr size_t capacity_bytes_per_ghost = 512;
// Reading an entry misses the processor's cache, whereas slots are read in chunks.
constexpr int64_t slots_per_entry_read = 16;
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
  if (has_ghosts_ && get_ghost(hash) == static_cast<uint16_t>(hash)) {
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
    const CacheSlot* later_slot =
        may_evict ? table_.find_slot_by_hash(probation_queue_[prefetch_distance / 2].hash)
                  : nullptr;
    if (later_slot != nullptr) later_slot->get_entry().prefetch_lines(1);
  }
  const auto [hash, size_bytes] = probation_queue_.front();
  probation_queue_.pop_front();
  probation_bytes_ -= size_bytes;
  CacheSlot* slot = table_.find_slot_by_hash(hash);
  if (slot == nullptr || !slot->is_probationary) return;
  slot->is_probationary = false;
  if (may_evict && slot->frequency == 0 && is_evictable(*slot)) {
    get_ghost(hash) = static_cast<uint16_t>(hash);
    has_ghosts_ = true;
    table_.erase_entry(*slot);
  }
}

bool EvictionPolicy::sweep_table(size_t target_entry_bytes, size_t max_entry_count) {
  bool has_progressed = false;
  int64_t remaining_cost = static_cast<int64_t>(max_entry_count) * slots_per_entry_read;
  for (size_t chunk_count = table_.get_chunk_count();
       chunk_count > 0 && remaining_cost > 0 && table_.get_entry_bytes() > target_entry_bytes;
       --chunk_count, ++hand_step_) {
    prefetch_ahead_of_hand();
    std::span<CacheSlot> chunk = table_.get_chunk(hand_step_);
    // Descending, because a removal moves the following slots.
    for (size_t index = chunk.size(); index-- > 0; --remaining_cost) {
      CacheSlot& slot = chunk[index];
      if (slot.is_empty() || slot.is_probationary) continue;
      if (slot.frequency > 0) {
        --slot.frequency;
        has_progressed = true;
        continue;
      }
      remaining_cost -= slots_per_entry_read;
      if (!is_evictable(slot)) continue;
      table_.erase_entry(slot);
      chunk = table_.get_chunk(hand_step_);  // The table can have shrunk.
      has_progressed = true;
    }
  }
  return has_progressed;
}

void EvictionPolicy::prefetch_ahead_of_hand() const {
  const std::span<const CacheSlot> distant_chunk = table_.get_chunk(hand_step_ + 6);
  __builtin_prefetch(&distant_chunk.front());
  __builtin_prefetch(&distant_chunk.back());
  for (const CacheSlot& slot : table_.get_chunk(hand_step_ + 3)) {
    if (!slot.is_empty() && slot.frequency == 0) slot.get_entry().prefetch_lines(1);
  }
}

}  // namespace hivegraph::storage
