#include "storage/cache/cache_table.h"

#include <utility>

#include "base/status.h"
#include "base/types.h"

namespace hivegraph::storage {
namespace {

// The golden section of a segment's chunks.
constexpr size_t chunk_stride = 39;
// The groups expand in turn while the load factor of the others rises by `expansion_load_percent`.
// Sparse segments are faster, so they are used while the table is a small part of the cache.
constexpr size_t sparse_load_percent = 50;
constexpr size_t dense_load_percent = 76;
constexpr size_t expansion_load_percent = 6;
// Dirty entries can exceed the capacity while a node replays its log.
constexpr size_t spare_address_space_bytes = 2048 * mebibyte;

static_assert(sizeof(CacheSlot) == 12 && sizeof(CacheEntry) == 8);

}  // namespace

CacheTable::CacheTable(EntryHeap& heap, size_t capacity_bytes, Executor* prefault_executor)
    : heap_(heap),
      max_sparse_size_bytes_(capacity_bytes / 12),
      region_((capacity_bytes * max_capacity_ratio) + spare_address_space_bytes,
              prefault_executor) {
  resize_table(1, slots_per_chunk);
}

CacheTable::~CacheTable() {
  for (CacheSlot& slot : slots_) {
    if (!slot.is_empty()) detach_entry(slot);
  }
}

CacheSlot& CacheTable::insert_entry(uint32_t hash, CacheEntryPointer entry) {
  if (++entry_count_ > max_entry_count_) grow_table();
  CacheSlot& slot = find_empty_slot(hash);
  slot = {.hash = hash};
  attach_entry(slot, std::move(entry));
  return slot;
}

CacheEntryPointer CacheTable::replace_entry(CacheSlot& slot, CacheEntryPointer entry) {
  CacheEntryPointer previous_entry = detach_entry(slot);
  attach_entry(slot, std::move(entry));
  return previous_entry;
}

void CacheTable::erase_entry(CacheSlot& slot) {
  detach_entry(slot);
  // Backward-shift deletion: a slot fills the gap unless its home is cyclically in (gap, index].
  size_t gap = &slot - slots_.data();
  for (size_t index = get_next_index(gap); !slots_[index].is_empty();
       index = get_next_index(index)) {
    const size_t home = get_home_index(slots_[index].hash);
    if (index - home >= index - gap) slots_[std::exchange(gap, index)] = slots_[index];
  }
  slots_[gap] = {};
  if (--entry_count_ * 4 < slots_.size() - slots_per_chunk) shrink_table();
}

CacheTable::ChunkPosition CacheTable::get_next_position(ChunkPosition position) const {
  if (++position.segment_index < segment_count_) return position;
  return {0, position.slot_offset + (chunk_stride * slots_per_chunk)};
}

std::span<CacheSlot> CacheTable::get_chunk(ChunkPosition position) const {
  const size_t segment_index = std::min(position.segment_index, segment_count_ - 1);
  const size_t offset = position.slot_offset & (slots_per_segment_ - 1);
  return slots_.subspan((segment_index * slots_per_segment_) + offset, slots_per_chunk);
}

CacheSlot& CacheTable::find_empty_slot(uint32_t hash) const {
  size_t index = get_home_index(hash);
  while (!slots_[index].is_empty()) index = get_next_index(index);
  return slots_[index];
}

void CacheTable::grow_table() {
  if (slots_per_segment_ < max_slots_per_segment) return resize_table(1, slots_per_segment_ * 2);
  resize_table(segment_count_ + 1, slots_per_segment_);
}

void CacheTable::shrink_table() {
  if (segment_count_ == 1) return resize_table(1, slots_per_segment_ / 2);
  resize_table(segment_count_ - 1, slots_per_segment_);
}

void CacheTable::resize_table(size_t segment_count, size_t slots_per_segment) {
  const size_t lower_segment_count = std::min(segment_count, segment_count_);
  const size_t stride = get_group_count(lower_segment_count);
  moved_slots_.resize(2 * min_segments_per_group * slots_per_segment_);
  size_t moved_count = 0;
  for (size_t index = lower_segment_count % stride; index < segment_count_; index += stride) {
    for (CacheSlot& slot : slots_.subspan(index * slots_per_segment_, slots_per_segment_)) {
      moved_slots_[moved_count] = slot;
      moved_count += std::exchange(slot, {}).is_empty() ? 0 : 1;
    }
  }

  const size_t previous_slot_count = slots_.size();
  slots_ = {reinterpret_cast<CacheSlot*>(region_.data()), segment_count * slots_per_segment};
  region_.set_used_size(slots_.size_bytes());
  std::ranges::fill(slots_.subspan(std::min(previous_slot_count, slots_.size())), CacheSlot{});
  slots_per_segment_ = slots_per_segment;
  segment_count_ = segment_count;
  group_count_ = get_group_count(segment_count);
  segments_per_group_ = segment_count / group_count_;
  expanded_group_count_ = segment_count % group_count_;
  const size_t load_percent =
      slots_.size_bytes() <= max_sparse_size_bytes_ ? sparse_load_percent : dense_load_percent;
  max_entry_count_ =
      segments_per_group_ * slots_per_segment *
      ((group_count_ * load_percent) + (expanded_group_count_ * expansion_load_percent)) / 100;

  for (const CacheSlot& slot : std::span(moved_slots_).first(moved_count)) {
    find_empty_slot(slot.hash) = slot;
  }
}

void CacheTable::attach_entry(CacheSlot& slot, CacheEntryPointer entry) {
  const size_t size_bytes = entry->get_allocation_size();
  entry_bytes_ += size_bytes;
  slot.size_class_index = get_size_class_index(size_bytes);
  const auto address = reinterpret_cast<uintptr_t>(entry.release());
  slot.shifted_address = address >> CacheSlot::address_shift;
  HIVEGRAPH_CHECK(slot.get_address() == address, "heap address {:#x} does not fit a slot", address);
}

CacheEntryPointer CacheTable::detach_entry(CacheSlot& slot) {
  CacheEntryPointer entry(&slot.get_entry(), {&heap_});
  entry_bytes_ -= entry->get_allocation_size();
  slot.shifted_address = 0;
  return entry;
}

}  // namespace hivegraph::storage
