#include "storage/cache/slab_arena.h"

#include <new>

namespace hivegraph::storage {
namespace {

void push_cell(CacheEntry*& first_cell, CacheEntry* cell) {
  first_cell = new (cell) CacheEntry(reinterpret_cast<uintptr_t>(first_cell), 0, 0);
}

CacheEntry* pop_cell(CacheEntry*& first_cell) {
  CacheEntry* cell = first_cell;
  first_cell = reinterpret_cast<CacheEntry*>(uintptr_t{cell->sequence});
  __builtin_prefetch(first_cell);
  return cell;
}

}  // namespace

void SlabArena::free_cell(CacheEntry* entry) {
  const size_t size_bytes = entry->get_allocation_size();
  allocated_bytes_ -= size_bytes;
  SizeClass& size_class = get_size_class(size_bytes);
  if (size_class.recent_cell_count == max_recent_cell_count ||
      (evacuating_slab_count_ > 0 && slabs_[get_slab_index(entry)].is_closed)) {
    return return_cell_to_slab(entry);
  }
  push_cell(size_class.first_recent_cell, entry);
  ++size_class.recent_cell_count;
}

void SlabArena::return_recent_cells(SizeClass& size_class) {
  for (; size_class.recent_cell_count > 0; --size_class.recent_cell_count) {
    return_cell_to_slab(pop_cell(size_class.first_recent_cell));
  }
}

void SlabArena::return_cell_to_slab(CacheEntry* cell) {
  const uint32_t slab_index = get_slab_index(cell);
  Slab& slab = slabs_[slab_index];
  const size_t size_bytes = slab.cell_size_bytes;
  push_cell(slab.first_free_cell, cell);
  if (!slab.is_closed) {
    SizeClass& size_class = get_size_class(size_bytes);
    if (slab.free_bytes == 0) size_class.open_slab_indexes.insert(slab_index);
    size_class.free_bytes += size_bytes;
  }
  slab.free_bytes += size_bytes;
  if (slab.free_bytes + size_bytes > slab_size_bytes) release_slab(slab_index);
}

std::vector<const CacheEntry*> SlabArena::begin_evacuation(size_t max_unused_bytes) {
  if (get_unused_bytes() <= max_unused_bytes) return {};
  for (SizeClass& size_class : size_classes_) return_recent_cells(size_class);
  const std::optional<uint32_t> slab_index = choose_slab_to_evacuate(max_unused_bytes);
  if (!slab_index) return {};
  close_slab(*slab_index);
  return list_cells(*slab_index);
}

std::vector<const CacheEntry*> SlabArena::close_last_slab() {
  for (SizeClass& size_class : size_classes_) return_recent_cells(size_class);
  if (slabs_.empty() || slabs_.back().is_closed) return {};
  close_slab(slabs_.size() - 1);
  return list_cells(slabs_.size() - 1);
}

std::vector<const CacheEntry*> SlabArena::list_cells_of_next_slab() {
  for (size_t count = slabs_.size(); count > 0; --count) {
    listed_slab_index_ = (listed_slab_index_ + 1) % slabs_.size();
    if (!slabs_[listed_slab_index_].is_closed) return list_cells(listed_slab_index_);
  }
  return {};
}

std::vector<const CacheEntry*> SlabArena::list_cells(uint32_t slab_index) const {
  const Slab& slab = slabs_[slab_index];
  const char* memory = region_.data() + (slab_index * slab_size_bytes);
  std::vector<const CacheEntry*> cells;
  for (size_t offset = 0; offset < slab.initialized_bytes; offset += slab.cell_size_bytes) {
    cells.push_back(reinterpret_cast<const CacheEntry*>(memory + offset));
  }
  return cells;
}

// Allocation prefers low addresses and evacuation high ones, so the arena contracts from its end.
void* SlabArena::allocate_cell(size_t size_bytes) {
  if (size_bytes > max_cell_size_bytes) return nullptr;
  SizeClass& size_class = get_size_class(size_bytes);
  if (size_class.recent_cell_count > 0) {
    --size_class.recent_cell_count;
    allocated_bytes_ += size_bytes;
    return pop_cell(size_class.first_recent_cell);
  }
  if (size_class.open_slab_indexes.empty() && !open_slab(size_bytes)) return nullptr;
  const uint32_t slab_index = *size_class.open_slab_indexes.begin();
  Slab& slab = slabs_[slab_index];
  allocated_bytes_ += size_bytes;
  size_class.free_bytes -= size_bytes;
  slab.free_bytes -= size_bytes;
  if (slab.free_bytes == 0) size_class.open_slab_indexes.erase(slab_index);

  if (slab.first_free_cell != nullptr) return pop_cell(slab.first_free_cell);
  slab.initialized_bytes += size_bytes;
  return region_.data() + (slab_index * slab_size_bytes) + slab.initialized_bytes - size_bytes;
}

bool SlabArena::open_slab(size_t cell_size_bytes) {
  uint32_t slab_index = slabs_.size();
  if (!free_slab_indexes_.empty()) {
    slab_index = *free_slab_indexes_.begin();
    free_slab_indexes_.erase(slab_index);
  } else if (slabs_.size() * slab_size_bytes < region_.size()) {
    slabs_.emplace_back();
    region_.set_used_size(slabs_.size() * slab_size_bytes);
  } else {
    return false;
  }
  Slab& slab = slabs_[slab_index] = {.cell_size_bytes = static_cast<uint16_t>(cell_size_bytes)};
  slab.free_bytes = slab_size_bytes - (slab_size_bytes % cell_size_bytes);
  padding_bytes_ += slab_size_bytes % cell_size_bytes;
  SizeClass& size_class = get_size_class(cell_size_bytes);
  size_class.open_slab_indexes.insert(slab_index);
  size_class.free_bytes += slab.free_bytes;
  return true;
}

void SlabArena::close_slab(uint32_t slab_index) {
  Slab& slab = slabs_[slab_index];
  SizeClass& size_class = get_size_class(slab.cell_size_bytes);
  size_class.open_slab_indexes.erase(slab_index);
  size_class.free_bytes -= slab.free_bytes;
  slab.is_closed = true;
  ++evacuating_slab_count_;
}

void SlabArena::release_slab(uint32_t slab_index) {
  if (!slabs_[slab_index].is_closed) close_slab(slab_index);
  --evacuating_slab_count_;
  padding_bytes_ -= slab_size_bytes % slabs_[slab_index].cell_size_bytes;
  free_slab_indexes_.insert(slab_index);
  while (free_slab_indexes_.erase(slabs_.size() - 1) > 0) slabs_.pop_back();
  region_.set_used_size(slabs_.size() * slab_size_bytes);
}

std::optional<uint32_t> SlabArena::choose_slab_to_evacuate(size_t max_unused_bytes) const {
  const size_t spare_slab_count = max_unused_bytes / slab_size_bytes / 2;
  const bool has_excess_slabs = free_slab_indexes_.size() > spare_slab_count;
  // A slab with frozen entries stays until their checkpoint finishes, in addition to their copies.
  if (!has_excess_slabs && evacuating_slab_count_ > spare_slab_count) return std::nullopt;

  const SizeClass& sparsest = *std::ranges::max_element(size_classes_, {}, &SizeClass::free_bytes);
  if (sparsest.free_bytes >=
      std::max(slab_size_bytes, max_unused_bytes / 2 / size_classes_.size())) {
    return *sparsest.open_slab_indexes.rbegin();
  }
  if (!has_excess_slabs) return std::nullopt;
  for (size_t index = slabs_.size(); index-- > slabs_.size() - free_slab_indexes_.size();) {
    if (!slabs_[index].is_closed) return index;
  }
  return std::nullopt;
}

}  // namespace hivegraph::storage
