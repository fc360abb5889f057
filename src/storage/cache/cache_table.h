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
  static constexpr size_t address_shift = 3;

  uint32_t hash = 0;  // The low half of the key's hash: a resize reads no entry.
  uint64_t shifted_address : 45 = 0;
  uint64_t size_class_index : 7 = 0;
  uint64_t is_loading : 1 = 0;
  // The state of EvictionPolicy.
  uint64_t key_group : 3 = 0;
  uint64_t is_reused : 1 = 0;
  uint64_t is_probationary : 1 = 0;
  uint64_t has_aged : 1 = 0;
  uint64_t round_or_age : 4 = 0;  // The round of the last access, until the value has aged.

  size_t get_age() const { return has_aged ? round_or_age : 0; }
  void set_age(size_t positive_age) {
    has_aged = true;
    round_or_age = positive_age;
  }
  bool is_empty() const { return shifted_address == 0; }
  uintptr_t get_address() const { return uintptr_t{shifted_address} << address_shift; }
  CacheEntry& get_entry() const { return *reinterpret_cast<CacheEntry*>(get_address()); }
};

// A hash table that owns cache entries. It is one array of equal segments, each with linear
// probing. Keys are divided among groups of four to seven segments, which gain one segment in turn
// and split at eight (linear hashing with partial expansions). A resize thus moves one group, a
// lookup reads no directory, and all segments have similar loads. Hashes must be unpredictable, and
// removals spread evenly, because the number of segments follows their mean load. An insertion or a
// removal invalidates all pointers to slots.
class CacheTable {
 public:
  static constexpr size_t slots_per_chunk = 32;

  struct ChunkPosition {
    size_t segment_index = 0;
    size_t slot_offset = 0;
  };

  CacheTable(EntryHeap& heap, size_t capacity_bytes, Executor* prefault_executor);
  CacheTable(const CacheTable&) = delete;
  ~CacheTable();

  CacheSlot* find_slot(std::string_view key, uint32_t hash) const {
    return probe_slots(hash,
                       [key](const CacheSlot& slot) { return slot.get_entry().has_key(key); });
  }
  // These two read no entry, so they can return the slot of another key.
  CacheSlot* find_slot_by_hash(uint32_t hash) const {
    return probe_slots(hash, [](const CacheSlot&) { return true; });
  }
  CacheSlot* find_probationary_slot(uint32_t hash) const {
    return probe_slots(hash, [](const CacheSlot& slot) { return slot.is_probationary; });
  }
  void prefetch_slot(uint32_t hash) const {
    const CacheSlot* slot = &slots_[get_home_index(hash)];
    __builtin_prefetch(slot);
    __builtin_prefetch(slot + 4);  // A probe sequence often crosses into the next line.
    if (slots_.size_bytes() <= max_sparse_size_bytes_) return;
    __builtin_prefetch(slot + 9);
    __builtin_prefetch(slot + 14);
  }

  // The key must be absent.
  CacheSlot& insert_entry(uint32_t hash, CacheEntryPointer entry);
  // Returns the previous entry.
  CacheEntryPointer replace_entry(CacheSlot& slot, CacheEntryPointer entry);
  // Can move another slot into `slot`.
  void erase_entry(CacheSlot& slot);

  size_t get_chunk_count() const { return slots_.size() / slots_per_chunk; }
  // Cycles through all chunks, evenly over and within the segments.
  ChunkPosition get_next_position(ChunkPosition position) const;
  // Accepts a position from before a resize.
  std::span<CacheSlot> get_chunk(ChunkPosition position) const;

  size_t get_entry_bytes() const { return entry_bytes_; }
  size_t get_used_bytes() const { return entry_bytes_ + slots_.size_bytes(); }

 private:
  // At the highest load factor, a full segment is 9 standard deviations above the mean.
  static constexpr size_t max_slots_per_segment = 2048;
  static constexpr size_t min_segments_per_group = 4;

  static size_t get_group_count(size_t segment_count) {
    return std::max<size_t>(1, std::bit_floor(segment_count) / min_segments_per_group);
  }
  size_t get_home_index(uint32_t hash) const {
    const size_t segment_count =
        segments_per_group_ + ((hash & (group_count_ - 1)) < expanded_group_count_ ? 1 : 0);
    const size_t split_shift = segment_count / (2 * min_segments_per_group);
    const size_t group_count = group_count_ << split_shift;
    const size_t offset = (hash * (segment_count >> split_shift) * slots_per_segment_) >> 32;
    const size_t segment_index =
        (hash & (group_count - 1)) + (offset / max_slots_per_segment * group_count);
    return (segment_index * max_slots_per_segment) + (offset % max_slots_per_segment);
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
  // `segment_count` may differ from the current one by one.
  void resize_table(size_t segment_count, size_t slots_per_segment);

  void attach_entry(CacheSlot& slot, CacheEntryPointer entry);
  CacheEntryPointer detach_entry(CacheSlot& slot);

  EntryHeap& heap_;
  size_t max_sparse_size_bytes_;
  GrowingRegion region_;
  std::span<CacheSlot> slots_;
  size_t slots_per_segment_ = 0;  // A power of two. Constant while there are several segments.
  size_t segment_count_ = 0;
  size_t group_count_ = 1;
  size_t segments_per_group_ = 0;
  size_t expanded_group_count_ = 0;  // These first groups have one more segment.
  size_t entry_count_ = 0;
  size_t max_entry_count_ = 0;
  size_t entry_bytes_ = 0;
  std::vector<CacheSlot> moved_slots_;  // A buffer of resize_table().
};

}  // namespace hivegraph::storage
