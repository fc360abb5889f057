#include "storage/cache/cache_table.h"

#include <utility>

#include "base/status.h"
#include "base/types.h"

namespace hivegraph::storage {
namespace {

// At the highest load factor, a full segment is 16 standard deviations above the mean.
constexpr size_t max_slots_per_segment = 4096;
// The golden section of a segment's chunks.
constexpr size_t chunk_stride = 317;
// Dirty entries can exceed the capacity while a node replays its log.
constexpr size_t spare_address_space_bytes = 2048 * mebibyte;

static_assert(sizeof(CacheSlot) == 12 && sizeof(CacheEntry) == 16);

}  // namespace

CacheTable::CacheTable(EntryHeap& heap, size_t capacity_bytes, Executor* prefault_executor)
    : heap_(heap), region_(capacity_bytes + spare_address_space_bytes, prefault_executor) {
  resize_table(1, slots_per_chunk, 0);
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

std::span<CacheSlot> CacheTable::get_chunk(uint64_t step) const {
  const size_t offset =
      (step / segment_count_ * chunk_stride * slots_per_chunk) & (slots_per_segment_ - 1);
  return slots_.subspan((step % segment_count_ * slots_per_segment_) + offset, slots_per_chunk);
}

CacheSlot& CacheTable::find_empty_slot(uint32_t hash) const {
  size_t index = get_home_index(hash);
  while (!slots_[index].is_empty()) index = get_next_index(index);
  return slots_[index];
}

void CacheTable::grow_table() {
  if (slots_per_segment_ < max_slots_per_segment) return resize_table(1, slots_per_segment_ * 2, 0);
  resize_table(segment_count_ + 1, slots_per_segment_,
               segment_count_ - std::bit_floor(segment_count_));
}

void CacheTable::shrink_table() {
  if (segment_count_ == 1) return resize_table(1, slots_per_segment_ / 2, 0);
  resize_table(segment_count_ - 1, slots_per_segment_, segment_count_ - 1);
}

void CacheTable::resize_table(size_t segment_count, size_t slots_per_segment,
                              size_t moved_segment_index) {
  moved_slots_.resize(slots_per_segment_);
  size_t moved_count = 0;
  for (CacheSlot& slot :
       slots_.subspan(moved_segment_index * slots_per_segment_, slots_per_segment_)) {
    moved_slots_[moved_count] = slot;
    moved_count += std::exchange(slot, {}).is_empty() ? 0 : 1;
  }

  const size_t previous_slot_count = slots_.size();
  slots_ = {reinterpret_cast<CacheSlot*>(region_.data()), segment_count * slots_per_segment};
  region_.set_used_size(slots_.size_bytes());
  std::ranges::fill(slots_.subspan(std::min(previous_slot_count, slots_.size())), CacheSlot{});
  slots_per_segment_ = slots_per_segment;
  segment_count_ = segment_count;
  segment_mask_ = std::bit_ceil(segment_count) - 1;
  // The segments split in turn while the load factor of the unsplit ones rises from 60% to 78%.
  const size_t base_slot_count = std::bit_floor(slots_.size());
  max_entry_count_ = ((base_slot_count * 60) + ((slots_.size() - base_slot_count) * 18)) / 100;

  for (const CacheSlot& slot : std::span(moved_slots_).first(moved_count)) {
    find_empty_slot(slot.hash) = slot;
  }
}

void CacheTable::attach_entry(CacheSlot& slot, CacheEntryPointer entry) {
  entry_bytes_ += entry->get_allocation_size();
  const auto address = reinterpret_cast<uintptr_t>(entry.release());
  slot.shifted_address = address >> CacheSlot::address_shift;
  HIVEGRAPH_CHECK(slot.get_address() == address, "heap address {:#x} does not fit a slot", address);
  slot.update_line_count();
}

CacheEntryPointer CacheTable::detach_entry(CacheSlot& slot) {
  CacheEntryPointer entry(&slot.get_entry(), {&heap_});
  entry_bytes_ -= entry->get_allocation_size();
  slot.shifted_address = 0;
  return entry;
}

}  // namespace hivegraph::storage
