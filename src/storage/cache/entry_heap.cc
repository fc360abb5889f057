#include "storage/cache/entry_heap.h"

#include <sys/mman.h>

#include <boost/align/align_up.hpp>

#include <new>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::storage {
namespace {

using boost::alignment::align_up;

constexpr size_t huge_page_bytes = 2 * mebibyte;

}  // namespace

void CacheEntryDeleter::operator()(CacheEntry* entry) const { heap->free_entry(entry); }

EntryHeap::EntryHeap(size_t capacity_bytes) {
  if (capacity_bytes < min_slab_capacity_bytes) return;
  const size_t size_bytes = capacity_bytes / huge_page_bytes * huge_page_bytes;
  void* address = mmap(nullptr, size_bytes + huge_page_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  HIVEGRAPH_CHECK(address != MAP_FAILED, "cannot reserve {} bytes for a cache", size_bytes);
  mapping_ = {static_cast<char*>(address), size_bytes + huge_page_bytes};
  region_ = {static_cast<char*>(align_up(address, huge_page_bytes)), size_bytes};
  madvise(region_.data(), region_.size(), MADV_HUGEPAGE);
}

EntryHeap::~EntryHeap() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

CacheEntryPointer EntryHeap::allocate_entry(std::string_view key, size_t value_size,
                                            CacheGeneration generation) {
  HIVEGRAPH_CHECK(key.size() <= UINT16_MAX && value_size <= UINT32_MAX,
                  "cannot cache a key of {} bytes with a value of {} bytes", key.size(),
                  value_size);
  const size_t size_bytes = CacheEntry::get_allocation_size(key.size(), value_size);
  void* memory = allocate_cell(size_bytes);
  if (memory == nullptr) memory = ::operator new(size_bytes);
  store_bytes(static_cast<char*>(memory) + sizeof(CacheEntry), key);
  const CacheEntry header{.key_size = key.size(),
                          .generation = generation,
                          .value_size = static_cast<uint32_t>(value_size)};
  return {new (memory) CacheEntry(header), {this}};
}

void EntryHeap::free_entry(CacheEntry* entry) {
  const size_t size_bytes = entry->get_allocation_size();
  const size_t offset =
      reinterpret_cast<uintptr_t>(entry) - reinterpret_cast<uintptr_t>(region_.data());
  if (offset >= region_.size()) return ::operator delete(entry, size_bytes);

  const uint32_t slab_index = offset / slab_size_bytes;
  Slab& slab = slabs_[slab_index];
  *entry = {.sequence = reinterpret_cast<uintptr_t>(slab.first_free_cell)};
  slab.first_free_cell = entry;
  if (!slab.is_closed) {
    SizeClass& size_class = get_size_class(size_bytes);
    if (slab.free_bytes == 0) size_class.open_slab_indexes.insert(slab_index);
    size_class.free_bytes += size_bytes;
  }
  slab.free_bytes += size_bytes;
  allocated_bytes_ -= size_bytes;
  if (slab.free_bytes + size_bytes > slab_size_bytes) release_slab(slab_index);
}

std::vector<const CacheEntry*> EntryHeap::begin_evacuation() {
  const std::optional<uint32_t> slab_index = choose_slab_to_evacuate();
  if (!slab_index) return {};
  close_slab(*slab_index);
  const Slab& slab = slabs_[*slab_index];
  const char* memory = &region_[*slab_index * slab_size_bytes];
  std::vector<const CacheEntry*> cells;
  for (size_t offset = 0; offset < slab.initialized_bytes; offset += slab.cell_size_bytes) {
    cells.push_back(reinterpret_cast<const CacheEntry*>(memory + offset));
  }
  return cells;
}

// Allocation prefers low addresses and evacuation high ones, so the heap contracts from its end.
void* EntryHeap::allocate_cell(size_t size_bytes) {
  if (size_bytes > max_cell_size_bytes) return nullptr;
  SizeClass& size_class = get_size_class(size_bytes);
  if (size_class.open_slab_indexes.empty() && !open_slab(size_bytes)) return nullptr;
  const uint32_t slab_index = *size_class.open_slab_indexes.begin();
  Slab& slab = slabs_[slab_index];
  allocated_bytes_ += size_bytes;
  size_class.free_bytes -= size_bytes;
  slab.free_bytes -= size_bytes;
  if (slab.free_bytes == 0) size_class.open_slab_indexes.erase(slab_index);

  if (CacheEntry* cell = slab.first_free_cell) {
    slab.first_free_cell = reinterpret_cast<CacheEntry*>(uintptr_t{cell->sequence});
    __builtin_prefetch(slab.first_free_cell);
    return cell;
  }
  slab.initialized_bytes += size_bytes;
  return &region_[(slab_index * slab_size_bytes) + slab.initialized_bytes - size_bytes];
}

bool EntryHeap::open_slab(size_t cell_size_bytes) {
  uint32_t slab_index = slabs_.size();
  if (!free_slab_indexes_.empty()) {
    slab_index = *free_slab_indexes_.begin();
    free_slab_indexes_.erase(slab_index);
  } else if (slabs_.size() * slab_size_bytes < region_.size()) {
    slabs_.emplace_back();
    resident_bytes_ = std::max(resident_bytes_, slabs_.size() * slab_size_bytes);
  } else {
    return false;
  }
  Slab& slab = slabs_[slab_index] = {.cell_size_bytes = static_cast<uint16_t>(cell_size_bytes)};
  slab.free_bytes = slab_size_bytes - (slab_size_bytes % cell_size_bytes);
  SizeClass& size_class = get_size_class(cell_size_bytes);
  size_class.open_slab_indexes.insert(slab_index);
  size_class.free_bytes += slab.free_bytes;
  return true;
}

void EntryHeap::close_slab(uint32_t slab_index) {
  Slab& slab = slabs_[slab_index];
  SizeClass& size_class = get_size_class(slab.cell_size_bytes);
  size_class.open_slab_indexes.erase(slab_index);
  size_class.free_bytes -= slab.free_bytes;
  slab.is_closed = true;
  ++evacuating_slab_count_;
}

void EntryHeap::release_slab(uint32_t slab_index) {
  if (!slabs_[slab_index].is_closed) close_slab(slab_index);
  --evacuating_slab_count_;
  free_slab_indexes_.insert(slab_index);
  while (free_slab_indexes_.erase(slabs_.size() - 1) > 0) slabs_.pop_back();

  // The margin keeps a heap that hovers at a page boundary from faulting the page in repeatedly.
  const size_t retained_bytes =
      align_up((slabs_.size() * slab_size_bytes) + (huge_page_bytes / 2), huge_page_bytes);
  if (retained_bytes >= resident_bytes_) return;
  madvise(&region_[retained_bytes], align_up(resident_bytes_, huge_page_bytes) - retained_bytes,
          MADV_DONTNEED);
  resident_bytes_ = retained_bytes;
}

std::optional<uint32_t> EntryHeap::choose_slab_to_evacuate() const {
  if (get_unused_bytes() <= get_expected_unused_bytes()) return std::nullopt;
  const size_t spare_slab_count = get_expected_unused_bytes() / slab_size_bytes / 2;
  const bool has_excess_slabs = free_slab_indexes_.size() > spare_slab_count;
  // A slab with frozen entries stays until their checkpoint finishes, in addition to their copies.
  if (!has_excess_slabs && evacuating_slab_count_ > spare_slab_count) return std::nullopt;

  const SizeClass& sparsest = *std::ranges::max_element(size_classes_, {}, &SizeClass::free_bytes);
  if (sparsest.free_bytes >= std::max(slab_size_bytes, get_expected_unused_bytes() / 16)) {
    return *sparsest.open_slab_indexes.rbegin();
  }
  if (!has_excess_slabs) return std::nullopt;
  for (size_t index = slabs_.size(); index-- > slabs_.size() - free_slab_indexes_.size();) {
    if (!slabs_[index].is_closed) return index;
  }
  return std::nullopt;
}

}  // namespace hivegraph::storage
