#include "storage/cache/entry_heap.h"

#include <new>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::storage {
namespace {

size_t get_max_arena_bytes(size_t capacity_bytes) {
  return capacity_bytes < EntryHeap::min_slab_capacity_bytes ? 0
                                                             : capacity_bytes * max_capacity_ratio;
}

}  // namespace

void CacheEntryDeleter::operator()(CacheEntry* entry) const { heap->free_entry(entry); }

EntryHeap::EntryHeap(size_t capacity_bytes, Executor* prefault_executor)
    : capacity_bytes_(capacity_bytes),
      main_arena_(get_max_arena_bytes(capacity_bytes), prefault_executor),
      read_only_arena_(get_max_arena_bytes(capacity_bytes), prefault_executor) {}

CacheEntryPointer EntryHeap::allocate_entry(std::string_view key, size_t value_size,
                                            uint64_t sequence) {
  return create_entry(main_arena_, key, value_size, sequence);
}

CacheEntryPointer EntryHeap::allocate_clean_entry(std::string_view key, size_t value_size,
                                                  uint64_t sequence) {
  const bool is_main_arena_full =
      main_arena_.get_allocated_bytes() + get_expected_unused_bytes() >= capacity_bytes_ / 2 ||
      main_arena_.get_resident_bytes() >= capacity_bytes_ / 16 * 9;
  return create_entry(is_main_arena_full ? read_only_arena_ : main_arena_, key, value_size,
                      sequence);
}

CacheEntryPointer EntryHeap::create_entry(SlabArena& arena, std::string_view key, size_t value_size,
                                          uint64_t sequence) {
  HIVEGRAPH_CHECK(key.size() <= UINT16_MAX && value_size <= UINT32_MAX,
                  "cannot cache a key of {} bytes with a value of {} bytes", key.size(),
                  value_size);
  const size_t size_bytes = CacheEntry::get_allocation_size(key.size(), value_size);
  void* memory = arena.allocate_cell(size_bytes);
  if (memory == nullptr) memory = ::operator new(size_bytes);
  CacheEntryPointer entry(new (memory) CacheEntry(sequence, key.size(), value_size), {this});
  store_bytes(entry->get_mutable_key().data(), key);
  return entry;
}

void EntryHeap::free_entry(CacheEntry* entry) {
  if (main_arena_.contains(entry)) return main_arena_.free_cell(entry);
  if (read_only_arena_.contains(entry)) return read_only_arena_.free_cell(entry);
  ::operator delete(entry, entry->get_allocation_size());
}

std::vector<const CacheEntry*> EntryHeap::begin_evacuation(size_t max_unused_bytes) {
  if (get_unused_bytes() <= max_unused_bytes) return {};
  std::vector<const CacheEntry*> cells = read_only_arena_.begin_evacuation(max_unused_bytes / 2);
  if (cells.empty()) cells = main_arena_.begin_evacuation(max_unused_bytes / 2);
  return cells;
}

std::vector<const CacheEntry*> EntryHeap::list_surplus_cells(size_t pinned_bytes,
                                                             size_t max_unused_bytes) {
  // The copies take more memory for as long as the main arena cannot contract.
  if (main_arena_.get_unused_bytes() > 2 * max_unused_bytes) return {};
  // The second bound keeps the search for clean entries short.
  const size_t max_bytes = std::max(capacity_bytes_ / 2, pinned_bytes / 4 * 5);
  if (main_arena_.get_allocated_bytes() <= max_bytes) return {};
  return main_arena_.list_cells_of_next_slab();
}

}  // namespace hivegraph::storage
