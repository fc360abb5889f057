#include "storage/cache/cache_table.h"

#include <utility>

#include "base/status.h"
#include "base/types.h"

namespace hivegraph::storage {
namespace {

constexpr size_t capacity_bytes_per_partition = 512 * kibibyte;
constexpr size_t min_partition_count = 8;
constexpr size_t min_slot_count = 8;
constexpr size_t max_extra_line_count = 7;

static_assert(sizeof(CacheSlot) == 12 && sizeof(CacheEntry) == 16);

}  // namespace

CacheTable::CacheTable(EntryHeap& heap, size_t capacity_bytes)
    : heap_(heap),
      partitions_(std::bit_ceil(
          std::max(min_partition_count, capacity_bytes / capacity_bytes_per_partition))),
      partition_mask_(partitions_.size() - 1) {
  for (Partition& partition : partitions_) resize_partition(partition);
}

CacheTable::~CacheTable() {
  for (Partition& partition : partitions_) {
    for (CacheSlot& slot : partition.slots) {
      if (!slot.is_empty()) detach_entry(slot);
    }
  }
}

CacheSlot& CacheTable::insert_entry(uint64_t hash, CacheEntryPointer entry) {
  Partition& partition = partitions_[get_partition_index(hash)];
  if (++partition.entry_count * 4 > partition.slots.size() * 3) resize_partition(partition);
  CacheSlot& slot = partition.find_empty_slot(hash);
  slot = {.hash = static_cast<uint32_t>(hash)};
  attach_entry(slot, std::move(entry));
  return slot;
}

CacheEntryPointer CacheTable::replace_entry(CacheSlot& slot, CacheEntryPointer entry) {
  CacheEntryPointer previous_entry = detach_entry(slot);
  attach_entry(slot, std::move(entry));
  return previous_entry;
}

void CacheTable::erase_entry(size_t partition_index, CacheSlot& slot) {
  detach_entry(slot);
  Partition& partition = partitions_[partition_index];
  --partition.entry_count;
  // Backward-shift deletion: a slot fills the gap unless its home is cyclically in (gap, index].
  std::vector<CacheSlot>& slots = partition.slots;
  size_t gap = &slot - slots.data();
  for (size_t index = partition.get_next_index(gap); !slots[index].is_empty();
       index = partition.get_next_index(index)) {
    const size_t home = partition.get_home_index(slots[index].hash);
    if (index - home >= index - gap) slots[std::exchange(gap, index)] = slots[index];
  }
  slots[gap] = {};
}

void CacheTable::shrink_partition(size_t partition_index) {
  Partition& partition = partitions_[partition_index];
  if (partition.slots.size() > std::max(min_slot_count, partition.entry_count * 8)) {
    resize_partition(partition);
  }
}

CacheSlot& CacheTable::Partition::find_empty_slot(uint32_t hash) {
  size_t index = get_home_index(hash);
  while (!slots[index].is_empty()) index = get_next_index(index);
  return slots[index];
}

void CacheTable::resize_partition(Partition& partition) {
  const size_t size_bytes =
      round_to_size_class(std::max(min_slot_count, partition.entry_count * 2) * sizeof(CacheSlot));
  const std::vector<CacheSlot> old_slots =
      std::exchange(partition.slots, std::vector<CacheSlot>(size_bytes / sizeof(CacheSlot)));
  for (const CacheSlot& slot : old_slots) {
    if (!slot.is_empty()) partition.find_empty_slot(slot.hash) = slot;
  }
  slot_bytes_ += (partition.slots.size() - old_slots.size()) * sizeof(CacheSlot);
}

void CacheTable::attach_entry(CacheSlot& slot, CacheEntryPointer entry) {
  entry_bytes_ += entry->get_allocation_size();
  const size_t last_offset = entry->get_allocation_size() - 1;
  const auto address = reinterpret_cast<uintptr_t>(entry.release());
  slot.address = address;
  HIVEGRAPH_CHECK(slot.address == address, "heap address {:#x} exceeds 48 bits", address);
  slot.extra_line_count =
      std::min(max_extra_line_count, (address % cache_line_bytes + last_offset) / cache_line_bytes);
}

CacheEntryPointer CacheTable::detach_entry(CacheSlot& slot) {
  CacheEntryPointer entry(&slot.get_entry(), {&heap_});
  entry_bytes_ -= entry->get_allocation_size();
  slot.address = 0;
  return entry;
}

}  // namespace hivegraph::storage
