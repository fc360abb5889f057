#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "storage/cache/entry_heap.h"

namespace hivegraph::storage {

// Holds all state that a read changes, so entries stay immutable while a checkpoint reads them.
struct [[gnu::packed]] alignas(4) CacheSlot {
  uint32_t hash = 0;  // The low half of the key's hash: a resize reads no entry.
  uint64_t address : 48 = 0;
  uint64_t extra_line_count : 3 = 0;  // The cache lines to prefetch after the entry's first.
  uint64_t is_loading : 1 = 0;
  // The state of EvictionPolicy.
  uint64_t is_probationary : 1 = 0;
  uint64_t frequency : 2 = 0;
  uint64_t access_round : 9 = 0;

  bool is_empty() const { return address == 0; }
  CacheEntry& get_entry() const { return *reinterpret_cast<CacheEntry*>(uintptr_t{address}); }
};

// A hash table that owns cache entries. The high half of a hash selects one of many partitions,
// each with linear probing, so a resize moves only a few thousand slots. An insertion or a removal
// invalidates all pointers to slots.
class CacheTable {
 public:
  CacheTable(EntryHeap& heap, size_t capacity_bytes);
  CacheTable(const CacheTable&) = delete;
  ~CacheTable();

  CacheSlot* find_slot(std::string_view key, uint64_t hash) {
    return probe_slots(hash,
                       [key](const CacheSlot& slot) { return slot.get_entry().get_key() == key; });
  }
  // The key must be present.
  const CacheEntry& get_entry(std::string_view key, uint64_t hash) const {
    return const_cast<CacheTable*>(this)->find_slot(key, hash)->get_entry();
  }
  // Reads no entry, so it can return the slot of another key.
  CacheSlot* find_slot_by_hash(uint64_t hash) {
    return probe_slots(hash, [](const CacheSlot&) { return true; });
  }
  void prefetch_slot(uint64_t hash) const {
    const Partition& partition = partitions_[get_partition_index(hash)];
    const CacheSlot* slot = &partition.slots[partition.get_home_index(hash)];
    __builtin_prefetch(slot);
    __builtin_prefetch(slot + 3);  // A probe sequence often crosses into the next line.
  }

  // The key must be absent.
  CacheSlot& insert_entry(uint64_t hash, CacheEntryPointer entry);
  // Returns the previous entry.
  CacheEntryPointer replace_entry(CacheSlot& slot, CacheEntryPointer entry);
  // Can move a following slot into `slot`.
  void erase_entry(size_t partition_index, CacheSlot& slot);

  size_t get_partition_count() const { return partitions_.size(); }
  size_t get_partition_index(uint64_t hash) const { return (hash >> 32) & partition_mask_; }
  std::span<CacheSlot> get_slots(size_t partition_index) {
    return partitions_[partition_index].slots;
  }
  // Releases the memory of a partition that is mostly empty.
  void shrink_partition(size_t partition_index);

  size_t get_entry_bytes() const { return entry_bytes_; }
  size_t get_used_bytes() const { return entry_bytes_ + slot_bytes_; }

 private:
  struct Partition {
    std::vector<CacheSlot> slots;
    size_t entry_count = 0;

    size_t get_home_index(uint32_t hash) const { return (hash * slots.size()) >> 32; }
    size_t get_next_index(size_t index) const { return index + 1 == slots.size() ? 0 : index + 1; }
    CacheSlot& find_empty_slot(uint32_t hash);
  };

  template <typename Predicate>
  CacheSlot* probe_slots(uint64_t hash, Predicate is_match) {
    Partition& partition = partitions_[get_partition_index(hash)];
    for (size_t index = partition.get_home_index(hash);; index = partition.get_next_index(index)) {
      CacheSlot& slot = partition.slots[index];
      if (slot.is_empty()) return nullptr;
      if (slot.hash == static_cast<uint32_t>(hash) && is_match(slot)) return &slot;
    }
  }

  void resize_partition(Partition& partition);
  void attach_entry(CacheSlot& slot, CacheEntryPointer entry);
  CacheEntryPointer detach_entry(CacheSlot& slot);

  EntryHeap& heap_;
  std::vector<Partition> partitions_;
  size_t partition_mask_;
  size_t entry_bytes_ = 0;
  size_t slot_bytes_ = 0;
};

}  // namespace hivegraph::storage
