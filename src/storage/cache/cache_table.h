#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "storage/cache/entry_heap.h"
#include "storage/memory_region.h"

namespace hivegraph::storage {

// Holds all state that a read changes, so entries stay immutable while a checkpoint reads them.
struct [[gnu::packed]] alignas(4) CacheSlot {
  static constexpr size_t address_shift = 4;
  static constexpr size_t max_line_count = 127;

  uint32_t hash = 0;  // The low half of the key's hash: a resize reads no entry.
  uint64_t shifted_address : 44 = 0;
  uint64_t line_count : 7 = 0;  // The cache lines that the header, key and value occupy.
  uint64_t is_loading : 1 = 0;
  // The state of EvictionPolicy.
  uint64_t is_probationary : 1 = 0;
  uint64_t frequency : 2 = 0;
  uint64_t access_round : 9 = 0;

  bool is_empty() const { return shifted_address == 0; }
  uintptr_t get_address() const { return uintptr_t{shifted_address} << address_shift; }
  CacheEntry& get_entry() const { return *reinterpret_cast<CacheEntry*>(get_address()); }

  // Must follow each change of the entry's address or size.
  void update_line_count() {
    const size_t end_offset = (get_address() % cache_line_size_bytes) + get_entry().get_used_size();
    line_count =
        std::min(max_line_count, (end_offset + cache_line_size_bytes - 1) / cache_line_size_bytes);
  }
};

// A hash table that owns cache entries. It is one array of equal segments, each with linear
// probing. It grows and shrinks by one segment at a time (linear hashing), so a resize moves only a
// few thousand slots and a lookup reads no directory. Hashes must be unpredictable, and removals
// spread evenly, because the number of segments follows their mean load. An insertion or a removal
// invalidates all pointers to slots.
class CacheTable {
 public:
  static constexpr size_t slots_per_chunk = 8;

  CacheTable(EntryHeap& heap, size_t capacity_bytes, Executor* prefault_executor);
  CacheTable(const CacheTable&) = delete;
  ~CacheTable();

  CacheSlot* find_slot(std::string_view key, uint32_t hash) const {
    return probe_slots(hash,
                       [key](const CacheSlot& slot) { return slot.get_entry().get_key() == key; });
  }
  // Reads no entry, so it can return the slot of another key.
  CacheSlot* find_slot_by_hash(uint32_t hash) const {
    return probe_slots(hash, [](const CacheSlot&) { return true; });
  }
  void prefetch_slot(uint32_t hash) const {
    const CacheSlot* slot = &slots_[get_home_index(hash)];
    __builtin_prefetch(slot);
    __builtin_prefetch(slot + 4);  // A probe sequence often crosses into the next line.
  }

  // The key must be absent.
  CacheSlot& insert_entry(uint32_t hash, CacheEntryPointer entry);
  // Returns the previous entry.
  CacheEntryPointer replace_entry(CacheSlot& slot, CacheEntryPointer entry);
  // Can move another slot into `slot`.
  void erase_entry(CacheSlot& slot);

  size_t get_chunk_count() const { return slots_.size() / slots_per_chunk; }
  // Consecutive values of `step` cycle through all chunks, evenly over and within the segments.
  std::span<CacheSlot> get_chunk(uint64_t step) const;

  size_t get_entry_bytes() const { return entry_bytes_; }
  size_t get_used_bytes() const { return entry_bytes_ + slots_.size_bytes(); }

 private:
  size_t get_home_index(uint32_t hash) const {
    const size_t segment_index = hash & segment_mask_;
    return ((segment_index < segment_count_ ? segment_index : hash & (segment_mask_ / 2)) *
            slots_per_segment_) +
           ((hash * slots_per_segment_) >> 32);
  }
  size_t get_next_index(size_t index) const {
    return ((index + 1) & (slots_per_segment_ - 1)) == 0 ? index + 1 - slots_per_segment_
                                                         : index + 1;
  }

  template <typename Predicate>
  CacheSlot* probe_slots(uint32_t hash, Predicate is_match) const {
    for (size_t index = get_home_index(hash);; index = get_next_index(index)) {
      CacheSlot& slot = slots_[index];
      if (slot.is_empty()) return nullptr;
      if (slot.hash == hash && is_match(slot)) return &slot;
    }
  }
  CacheSlot& find_empty_slot(uint32_t hash) const;

  void grow_table();
  void shrink_table();
  // The new dimensions may change the home of the slots of one segment only.
  void resize_table(size_t segment_count, size_t slots_per_segment, size_t moved_segment_index);

  void attach_entry(CacheSlot& slot, CacheEntryPointer entry);
  CacheEntryPointer detach_entry(CacheSlot& slot);

  EntryHeap& heap_;
  GrowingRegion region_;
  std::span<CacheSlot> slots_;
  size_t slots_per_segment_ = 0;  // A power of two. Constant while there are several segments.
  size_t segment_count_ = 0;
  size_t segment_mask_ = 0;
  size_t entry_count_ = 0;
  size_t max_entry_count_ = 0;
  size_t entry_bytes_ = 0;
  std::vector<CacheSlot> moved_slots_;  // A buffer of resize_table().
};

}  // namespace hivegraph::storage
