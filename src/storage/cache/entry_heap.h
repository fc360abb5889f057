#pragma once

#include <memory>

#include "storage/cache/slab_arena.h"

namespace hivegraph::storage {

// A cache reserves address space for this multiple of its initial capacity.
inline constexpr size_t max_capacity_ratio = 4;

class EntryHeap;

struct CacheEntryDeleter {
  EntryHeap* heap = nullptr;

  void operator()(CacheEntry* entry) const;
};
using CacheEntryPointer = std::unique_ptr<CacheEntry, CacheEntryDeleter>;

// Allocates cache entries from two arenas. A checkpoint reads dirty entries in place, so the main
// arena cannot contract while one runs. Beyond half of the capacity, clean entries therefore go to
// a read-only arena, whose memory can be returned at any time. Large entries come from the general
// allocator.
class EntryHeap {
 public:
  // A smaller heap has no slabs, because one for each size class would waste too much of it.
  static constexpr size_t min_slab_capacity_bytes = 4 * mebibyte;

  EntryHeap(size_t capacity_bytes, Executor* prefault_executor);

  void set_capacity(size_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  // The value is uninitialized.
  CacheEntryPointer allocate_entry(std::string_view key, size_t value_size, uint64_t sequence);
  // The same, but the result may become dirty only if is_writable().
  CacheEntryPointer allocate_clean_entry(std::string_view key, size_t value_size,
                                         uint64_t sequence);
  bool is_writable(const CacheEntry& entry) const { return !read_only_arena_.contains(&entry); }
  void free_entry(CacheEntry* entry);

  // These three return the cells of one slab or none. Free cells have empty keys.
  // Above `max_unused_bytes`, the caller must replace all of the entries with copies.
  std::vector<const CacheEntry*> begin_evacuation(size_t max_unused_bytes);
  // If the main arena is too full, the caller must replace the clean entries with copies.
  // `pinned_bytes` is the size of the other entries.
  std::vector<const CacheEntry*> list_surplus_cells(size_t pinned_bytes, size_t max_unused_bytes);
  // Freeing these entries, which are clean, returns their slab to the kernel.
  std::vector<const CacheEntry*> close_last_read_only_slab() {
    return read_only_arena_.close_last_slab();
  }

  // See SlabArena.
  size_t get_unused_bytes() const {
    return main_arena_.get_unused_bytes() + read_only_arena_.get_unused_bytes();
  }
  size_t get_padding_bytes() const {
    return main_arena_.get_padding_bytes() + read_only_arena_.get_padding_bytes();
  }
  size_t get_expected_unused_bytes() const {
    return main_arena_.get_expected_unused_bytes() + read_only_arena_.get_expected_unused_bytes();
  }

 private:
  CacheEntryPointer create_entry(SlabArena& arena, std::string_view key, size_t value_size,
                                 uint64_t sequence);

  size_t capacity_bytes_;
  SlabArena main_arena_;
  SlabArena read_only_arena_;
};

}  // namespace hivegraph::storage
