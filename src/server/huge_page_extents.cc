#include "server/huge_page_extents.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <memory>

namespace hivegraph::server {
namespace {

using storage::huge_page_bytes;

}  // namespace

HugePageExtents::HugePageExtents(size_t region_bytes, const extent_hooks_t& outer_hooks)
    : extent_hooks_t(outer_hooks),
      region_(region_bytes / huge_page_bytes * huge_page_bytes, /*uses_huge_pages=*/true),
      allocate_outside_(outer_hooks.alloc),
      untaken_bytes_(region_.size()),
      pages_(region_.size() / huge_page_bytes) {
  alloc = allocate_extent;
  // jemalloc purges an extent only if it cannot decommit it.
  commit = commit_extent;
  decommit = decommit_extent;
  merge = merge_extents;
  dalloc = nullptr;  // A null hook refuses its operation.
}

bool HugePageExtents::is_in_region(const void* address) const {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(region_.data()) <
         region_.size();
}

void* HugePageExtents::take_region_bytes(size_t size_bytes, size_t alignment) {
  const std::lock_guard lock(mutex_);
  void* address = region_.data() + region_.size() - untaken_bytes_;
  if (std::align(alignment, size_bytes, address, untaken_bytes_) == nullptr) return nullptr;
  untaken_bytes_ -= size_bytes;
  return address;
}

void HugePageExtents::set_committed(const char* start, size_t size_bytes, bool is_committed) {
  const std::lock_guard lock(mutex_);
  for (size_t offset = start - region_.data(); size_bytes > 0;) {
    const size_t part_bytes = std::min(size_bytes, huge_page_bytes - (offset % huge_page_bytes));
    HugePage& page = pages_[offset / huge_page_bytes];
    page.committed_bytes += is_committed ? part_bytes : -part_bytes;
    page.unused_round_count = 0;
    page.is_resident = true;
    offset += part_bytes;
    size_bytes -= part_bytes;
  }
}

void HugePageExtents::release_unused_pages(int min_round_count) {
  for (size_t index = 0; index < pages_.size(); ++index) {
    const std::lock_guard lock(mutex_);
    HugePage& page = pages_[index];
    if (page.committed_bytes == 0 && page.is_resident &&
        ++page.unused_round_count >= min_round_count) {
      page.is_resident = false;
      madvise(region_.data() + (index * huge_page_bytes), huge_page_bytes, MADV_DONTNEED);
    }
  }
}

void* HugePageExtents::allocate_extent(extent_hooks_t* hooks, void* required_address,
                                       size_t size_bytes, size_t alignment, bool* is_zeroed,
                                       bool* is_committed, unsigned arena_index) {
  HugePageExtents& owner = get_owner(hooks);
  void* const address =
      required_address == nullptr ? owner.take_region_bytes(size_bytes, alignment) : nullptr;
  if (address == nullptr) {
    *is_committed = true;  // So only the region's extents are ever committed later.
    return owner.allocate_outside_(hooks, required_address, size_bytes, alignment, is_zeroed,
                                   is_committed, arena_index);
  }
  if (*is_committed) owner.set_committed(static_cast<char*>(address), size_bytes, true);
  *is_zeroed = true;
  return address;
}

// jemalloc relies on newly committed bytes being zero.
bool HugePageExtents::commit_extent(extent_hooks_t* hooks, void* address,
                                    size_t /*extent_size_bytes*/, size_t offset, size_t size_bytes,
                                    unsigned /*arena_index*/) {
  char* const start = static_cast<char*>(address) + offset;
  get_owner(hooks).set_committed(start, size_bytes, true);
  std::memset(start, 0, size_bytes);
  return false;
}

bool HugePageExtents::decommit_extent(extent_hooks_t* hooks, void* address,
                                      size_t /*extent_size_bytes*/, size_t offset,
                                      size_t size_bytes, unsigned /*arena_index*/) {
  if (!get_owner(hooks).is_in_region(address)) return true;
  get_owner(hooks).set_committed(static_cast<char*>(address) + offset, size_bytes, false);
  return false;
}

bool HugePageExtents::merge_extents(extent_hooks_t* hooks, void* first, size_t /*first_size_bytes*/,
                                    void* second, size_t /*second_size_bytes*/,
                                    bool /*is_committed*/, unsigned /*arena_index*/) {
  return get_owner(hooks).is_in_region(first) != get_owner(hooks).is_in_region(second);
}

}  // namespace hivegraph::server
