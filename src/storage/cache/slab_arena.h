#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <optional>
#include <vector>

#include "base/types.h"
#include "storage/cache/cache_entry.h"
#include "storage/memory_region.h"

namespace hivegraph::storage {

// A compacting slab allocator of cache entries. As values grow, they leave the smaller size classes
// sparse, which a general allocator cannot repair because it cannot move objects.
class SlabArena {
 public:
  static constexpr size_t slab_size_bytes = 32 * kibibyte;
  static constexpr size_t cell_size_count = get_size_class_index(max_cell_size_bytes) + 1;

  SlabArena(size_t max_size_bytes, Executor* prefault_executor)
      : region_(max_size_bytes / slab_size_bytes * slab_size_bytes, prefault_executor) {}

  // Returns null if no slab can hold the cell.
  void* allocate_cell(size_t size_bytes);
  void free_cell(CacheEntry* entry);
  bool contains(const CacheEntry* entry) const {
    return reinterpret_cast<uintptr_t>(entry) - reinterpret_cast<uintptr_t>(region_.data()) <
           region_.size();
  }

  // Above `max_unused_bytes`, stops allocating from one slab and returns its cells, including
  // free ones, which have empty keys. The caller must replace the entries with copies.
  std::vector<const CacheEntry*> begin_evacuation(size_t max_unused_bytes);
  // The same for the last slab, whatever is unused.
  std::vector<const CacheEntry*> close_last_slab();
  // Cycles through the slabs that are not being evacuated.
  std::vector<const CacheEntry*> list_cells_of_next_slab();

  size_t get_resident_bytes() const { return slabs_.size() * slab_size_bytes; }
  size_t get_allocated_bytes() const { return allocated_bytes_; }
  // Resident memory that holds no entry: what evacuation can free, and the ends of slabs that are
  // too short for a cell.
  size_t get_unused_bytes() const {
    return get_resident_bytes() - allocated_bytes_ - padding_bytes_;
  }
  size_t get_padding_bytes() const { return padding_bytes_; }
  // What evacuation can maintain at a low cost. Each size class has a slab that is half full.
  size_t get_expected_unused_bytes() const {
    return (allocated_bytes_ / 128) +
           (std::min(allocated_bytes_, cell_size_count * slab_size_bytes) / 2);
  }

 private:
  static constexpr size_t max_recent_cell_count = 64;

  struct Slab {
    CacheEntry* first_free_cell = nullptr;  // Linked through CacheEntry::sequence.
    uint16_t cell_size_bytes = 0;
    uint16_t initialized_bytes = 0;
    uint16_t free_bytes = 0;
    bool is_closed = false;  // Free, or being evacuated.
  };

  struct SizeClass {
    // A stack of free cells that their slabs count as allocated. A growing value mostly takes the
    // cell that another one just left, which is in the processor's cache, and touches no Slab.
    CacheEntry* first_recent_cell = nullptr;
    size_t recent_cell_count = 0;
    absl::btree_set<uint32_t> open_slab_indexes;  // Of the slabs with a free cell.
    size_t free_bytes = 0;
  };

  SizeClass& get_size_class(size_t cell_size_bytes) {
    return size_classes_[get_size_class_index(cell_size_bytes)];
  }

  std::vector<const CacheEntry*> list_cells(uint32_t slab_index) const;
  uint32_t get_slab_index(const CacheEntry* cell) const {
    return (reinterpret_cast<const char*>(cell) - region_.data()) / slab_size_bytes;
  }
  void return_cell_to_slab(CacheEntry* cell);
  void return_recent_cells(SizeClass& size_class);
  bool open_slab(size_t cell_size_bytes);
  void close_slab(uint32_t slab_index);
  void release_slab(uint32_t slab_index);
  std::optional<uint32_t> choose_slab_to_evacuate(size_t max_unused_bytes) const;

  GrowingRegion region_;
  std::vector<Slab> slabs_;  // Ends with a slab that is in use.
  absl::btree_set<uint32_t> free_slab_indexes_;
  std::array<SizeClass, cell_size_count> size_classes_;
  size_t allocated_bytes_ = 0;
  size_t padding_bytes_ = 0;
  size_t evacuating_slab_count_ = 0;
  uint32_t listed_slab_index_ = 0;
};

}  // namespace hivegraph::storage
