#pragma once

#include <jemalloc/jemalloc.h>

#include <mutex>
#include <vector>

#include "storage/memory_region.h"

namespace hivegraph::server {

// The extent hooks of a jemalloc arena whose first extents are in a region of huge pages.
//
// A request touches hundreds of scattered objects, and a miss of the TLB costs about 100 ns in a
// virtual machine, even for a prefetch. Returning a part of a huge page would divide it for good,
// so the arena's purges only mark those bytes as unused. The size of the region thus bounds the
// unused memory that stays resident. See journal/reactor-heap.md.
//
// Thread-safe. It must outlive the arena's allocations.
class HugePageExtents : private extent_hooks_t {
 public:
  // `outer_hooks` allocate and purge the extents for which the region has no room.
  HugePageExtents(size_t region_bytes, const extent_hooks_t& outer_hooks);

  extent_hooks_t* get_hooks() { return this; }
  // Returns each huge page to the kernel that has been wholly unused during the last
  // `min_round_count` calls, this one included.
  void release_unused_pages(int min_round_count);

 private:
  struct HugePage {
    size_t committed_bytes = 0;
    int unused_round_count = 0;  // The calls of release_unused_pages() since its last use.
    bool is_resident = false;
  };

  static HugePageExtents& get_owner(extent_hooks_t* hooks) {
    return *static_cast<HugePageExtents*>(hooks);
  }
  // The hooks. Those that return a bool return true if they fail.
  static void* allocate_extent(extent_hooks_t* hooks, void* required_address, size_t size_bytes,
                               size_t alignment, bool* is_zeroed, bool* is_committed,
                               unsigned arena_index);
  static bool commit_extent(extent_hooks_t* hooks, void* address, size_t extent_size_bytes,
                            size_t offset, size_t size_bytes, unsigned arena_index);
  static bool decommit_extent(extent_hooks_t* hooks, void* address, size_t extent_size_bytes,
                              size_t offset, size_t size_bytes, unsigned arena_index);
  static bool merge_extents(extent_hooks_t* hooks, void* first, size_t first_size_bytes,
                            void* second, size_t second_size_bytes, bool is_committed,
                            unsigned arena_index);

  bool is_in_region(const void* address) const;
  // Returns null if the rest of the region is too small.
  void* take_region_bytes(size_t size_bytes, size_t alignment);
  void set_committed(const char* start, size_t size_bytes, bool is_committed);

  const storage::MemoryRegion region_;
  extent_alloc_t* const allocate_outside_;
  std::mutex mutex_;
  size_t untaken_bytes_;  // At the end of the region.
  std::vector<HugePage> pages_;
};

}  // namespace hivegraph::server
