#include "storage/cache.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace hivegraph::storage {
namespace {

// The entries that one maintenance step may free, beyond a share for each new allocation.
constexpr size_t base_maintenance_entry_count = 256;
constexpr Duration maintenance_interval = 200us;

// A smaller cache would lose too much of its memory to partly used and prefaulted huge pages.
constexpr size_t min_huge_page_capacity_bytes = 64 * mebibyte;

// Values are mostly read at their start, and read or extended at their end.
constexpr size_t prefetched_head_line_count = 8;
constexpr size_t prefetched_tail_line_count = 24;

Executor* choose_prefault_executor(Executor& executor, size_t capacity_bytes) {
  return capacity_bytes >= min_huge_page_capacity_bytes ? &executor : nullptr;
}

void prefetch_value(const CacheSlot& slot) {
  const size_t line_count = slot.line_count;
  if (line_count <= prefetched_head_line_count + prefetched_tail_line_count) {
    return slot.get_entry().prefetch_lines(line_count);
  }
  slot.get_entry().prefetch_lines(prefetched_head_line_count);
  if (line_count == CacheSlot::max_line_count) return;  // The end is unknown.
  slot.get_entry().prefetch_lines(prefetched_tail_line_count,
                                  line_count - prefetched_tail_line_count);
}

}  // namespace

Cache::Cache(Runtime& runtime, Reactor& reactor, Engine& engine, Executor& load_executor,
             size_t capacity_bytes, Callback<> on_loaded)
    : reactor_(reactor),
      engine_(engine),
      hash_seed_(reactor.generate_random()),
      capacity_bytes_(capacity_bytes),
      max_pending_load_count_(std::clamp<size_t>(capacity_bytes / (32 * kibibyte), 256, 4096)),
      on_loaded_(std::move(on_loaded)),
      heap_(capacity_bytes, choose_prefault_executor(load_executor, capacity_bytes)),
      table_(heap_, capacity_bytes, choose_prefault_executor(load_executor, capacity_bytes)),
      dirty_tracker_(capacity_bytes),
      eviction_policy_(table_, dirty_tracker_, capacity_bytes),
      loader_(runtime, reactor, engine, load_executor, std::max(capacity_bytes / 32, mebibyte),
              [this](const LoadBatch& batch) { install_values(batch); }),
      maintenance_timer_(reactor.create_timer([this] { request_maintenance(); })) {}

uint64_t Cache::hash_key(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), hash_seed_);
}

std::optional<std::string_view> Cache::find(std::string_view key, CacheGeneration min_generation) {
  const uint64_t hash = hash_key(key);
  CacheSlot* slot = table_.find_slot(key, hash);
  if (slot != nullptr) [[likely]] {
    if (slot->is_loading) return std::nullopt;
    const CacheEntry& entry = slot->get_entry();
    if (is_current(entry, min_generation)) [[likely]] {
      eviction_policy_.record_access(*slot);
      ++statistics_.hit_count;
      return entry.get_value();
    }
    table_.erase_entry(*slot);
  }
  return handle_miss(key, hash);
}

void Cache::prefetch(std::span<const std::string_view> keys) {
  // A software pipeline: a slot has arrived by the time that its entry's address is needed.
  constexpr size_t depth = 16;
  std::array<uint64_t, depth> hashes;
  const auto prefetch_entry = [&](size_t index) {
    if (const CacheSlot* slot = table_.find_slot_by_hash(hashes[index % depth])) {
      prefetch_value(*slot);
    }
  };
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index >= depth) prefetch_entry(index - depth);
    hashes[index % depth] = hash_key(keys[index]);
    table_.prefetch_slot(hashes[index % depth]);
  }
  for (size_t index = std::max(keys.size(), depth) - depth; index < keys.size(); ++index) {
    prefetch_entry(index);
  }
}

bool Cache::preload(std::string_view key, std::string_view value, CacheVersion version) {
  if (version.checkpoint_count != checkpoint_count_) return false;
  const uint64_t hash = hash_key(key);
  if (dirty_tracker_.may_have_patches(hash)) return true;
  if (CacheSlot* slot = table_.find_slot(key, hash)) {
    const CacheEntry& entry = slot->get_entry();
    if (slot->is_loading || entry.generation >= version.generation ||
        !dirty_tracker_.is_clean(entry)) {
      return true;
    }
    table_.erase_entry(*slot);
  }
  CacheEntryPointer entry = heap_.allocate_entry(key, value.size(), version.generation);
  store_bytes(entry->get_mutable_value().data(), value);
  table_.insert_entry(hash, std::move(entry));
  ++statistics_.preload_count;
  update_memory_statistics();
  return true;
}

std::string_view Cache::splice(std::string_view key, const Splice& splice) {
  if (observer_) observer_->on_write(key);
  CacheSlot* slot = table_.find_slot(key, hash_key(key));
  HIVEGRAPH_CHECK(slot != nullptr && !slot->is_loading, "splice of the uncached key {:?}", key);
  apply_splice(*slot, splice);
  return slot->get_entry().get_value();
}

void Cache::put(std::string_view key, std::string_view value) {
  if (observer_) observer_->on_write(key);
  const uint64_t hash = hash_key(key);
  CacheSlot* slot = table_.find_slot(key, hash);
  if (slot == nullptr) {
    slot = &table_.insert_entry(hash, heap_.allocate_entry(key, 0, generation_));
    ++allocation_count_;
  } else if (slot->is_loading) {
    slot->is_loading = false;
    slot->get_entry().sequence = 0;
  }
  apply_splice(*slot, Splice::replace_value(value));
}

void Cache::apply_changes(std::string_view change_list, CacheGeneration min_generation) {
  visit_changes(change_list, [&](std::string_view key, const Splice& splice) {
    if (splice.replaces_value()) return put(key, splice.inserted);
    if (observer_) observer_->on_write(key);
    const uint64_t hash = hash_key(key);
    CacheSlot* slot = table_.find_slot(key, hash);
    if (slot != nullptr && !slot->is_loading && is_current(slot->get_entry(), min_generation)) {
      return apply_splice(*slot, splice);
    }
    if (slot != nullptr) table_.erase_entry(*slot);
    dirty_tracker_.add_patch(key, hash, splice);
    ++statistics_.patch_count;
    statistics_.net_written_bytes += std::ssize(splice.inserted) - splice.erased_size_bytes;
  });
  update_memory_statistics();
}

UnsavedChange Cache::read_unsaved_change(std::string_view key) const {
  const uint64_t hash = hash_key(key);
  const CacheSlot* slot = table_.find_slot(key, hash);
  UnsavedChange change;
  if (slot != nullptr && !slot->is_loading && !dirty_tracker_.is_clean(slot->get_entry())) {
    change.value = slot->get_entry().get_value();
  } else if (dirty_tracker_.may_have_patches(hash)) {
    ByteBuffer patch;
    change.frozen_patch_bytes = dirty_tracker_.read_patch(key, hash, patch);
    change.patch = patch.view();
  }
  return change;
}

CacheGeneration Cache::advance_generation() { return ++generation_; }

DirtySet& Cache::begin_checkpoint(const WriteBackLimits& limits) {
  DirtySet& dirty_set = dirty_tracker_.begin_checkpoint(limits);
  update_memory_statistics();
  return dirty_set;
}

void Cache::finish_checkpoint() {
  if (observer_) observer_->on_checkpoint_committed();
  dirty_tracker_.finish_checkpoint();
  // These loads may have read the engine before or after it received the patches.
  for (const std::string& key : std::exchange(patched_load_keys_, {})) {
    CacheSlot* slot = table_.find_slot(key, hash_key(key));
    if (slot != nullptr && slot->is_loading) table_.erase_entry(*slot);
  }
  ++checkpoint_count_;
  update_memory_statistics();
  request_maintenance();
}

std::optional<std::string_view> Cache::handle_miss(std::string_view key, uint64_t hash) {
  request_maintenance();
  if (!engine_.may_contain(key)) {
    CacheSlot& slot = table_.insert_entry(hash, heap_.allocate_entry(key, 0, generation_));
    eviction_policy_.record_load(slot, hash);
    ++allocation_count_;
    return slot.get_entry().get_value();
  }
  if (statistics_.pending_load_count >= max_pending_load_count_) return std::nullopt;
  if (dirty_tracker_.may_have_patches(hash)) {
    if (dirty_tracker_.is_committing_patches(hash)) return std::nullopt;
    patched_load_keys_.emplace_back(key);
  }
  ++statistics_.pending_load_count;
  ++statistics_.load_count;
  CacheEntryPointer placeholder = heap_.allocate_entry(key, 0, generation_);
  placeholder->sequence = loader_.add_key(key);
  table_.insert_entry(hash, std::move(placeholder)).is_loading = true;
  return std::nullopt;
}

CacheSlot* Cache::find_loading_slot(std::string_view key, uint64_t hash, const LoadBatch& batch) {
  CacheSlot* slot = table_.find_slot(key, hash);
  return slot != nullptr && slot->is_loading && slot->get_entry().sequence == batch.id ? slot
                                                                                       : nullptr;
}

void Cache::install_values(const LoadBatch& batch) {
  for (ByteReader rows(batch.rows.view()); !rows.empty(); --statistics_.pending_load_count) {
    const std::string_view key = rows.read_string();
    std::string_view value = rows.read_string();
    const uint64_t hash = hash_key(key);
    CacheSlot* slot = find_loading_slot(key, hash, batch);
    if (slot == nullptr) continue;
    std::string patched_value;
    if (dirty_tracker_.may_have_patches(hash)) {
      if (dirty_tracker_.is_committing_patches(hash)) {
        table_.erase_entry(*slot);
        continue;
      }
      dirty_tracker_.apply_patches(key, hash, patched_value.assign(value));
      value = patched_value;
    }
    CacheEntryPointer entry = heap_.allocate_entry(key, value.size(), slot->get_entry().generation);
    store_bytes(entry->get_mutable_value().data(), value);
    table_.replace_entry(*slot, std::move(entry));
    slot->is_loading = false;
    eviction_policy_.record_load(*slot, hash);
    ++allocation_count_;
  }
  if (const std::optional<std::string_view> key = batch.damaged_key) {
    --statistics_.pending_load_count;
    if (CacheSlot* slot = find_loading_slot(*key, hash_key(*key), batch)) table_.erase_entry(*slot);
    if (damage_listener_) damage_listener_();
  }
  has_installed_values_ = true;
  request_maintenance();
  on_loaded_();
}

void Cache::apply_splice(CacheSlot& slot, const Splice& splice) {
  CacheEntry& entry = slot.get_entry();
  const std::string_view value = entry.get_value();
  const std::string_view suffix =
      splice.replaces_value() ? "" : value.substr(splice.offset + splice.erased_size_bytes);
  const size_t size_bytes = splice.offset + splice.inserted.size() + suffix.size();
  const auto get_stored_size = [&](size_t value_size) {
    return static_cast<int64_t>(value_size == 0 ? 0 : entry.key_size + value_size);
  };
  statistics_.net_written_bytes += get_stored_size(size_bytes) - get_stored_size(value.size());

  EvictionPolicy::record_write(slot);
  const bool is_clean = dirty_tracker_.is_clean(entry);
  if ((is_clean || dirty_tracker_.is_dirty(entry)) &&
      CacheEntry::get_allocation_size(entry.key_size, size_bytes) == entry.get_allocation_size()) {
    char* start = entry.get_mutable_value().data() + splice.offset;
    if (size_bytes != value.size()) {
      std::memmove(start + splice.inserted.size(), suffix.data(), suffix.size());
      entry.value_size = size_bytes;
      slot.update_line_count();
    }
    // The argument of put() may be part of the current value.
    if (!splice.inserted.empty())
      std::memmove(start, splice.inserted.data(), splice.inserted.size());
    entry.generation = generation_;
    if (is_clean) dirty_tracker_.mark_dirty(entry, slot.hash);
  } else {
    CacheEntryPointer copy = heap_.allocate_entry(entry.get_key(), size_bytes, generation_);
    char* output = store_bytes(copy->get_mutable_value().data(), value.substr(0, splice.offset));
    store_bytes(store_bytes(output, splice.inserted), suffix);
    CacheEntryPointer previous_entry = table_.replace_entry(slot, std::move(copy));
    dirty_tracker_.replace_entry(std::move(previous_entry), slot.get_entry(), slot.hash);
    ++allocation_count_;
  }
  const CacheEntry& result = slot.get_entry();
  dirty_tracker_.record_change(result, splice.replaces_value() || size_bytes == 0
                                           ? Splice::replace_value(result.get_value())
                                           : splice);
  if (dirty_tracker_.get_dirty_bytes() != statistics_.dirty_bytes) update_memory_statistics();
}

void Cache::update_memory_statistics() {
  statistics_.dirty_bytes = dirty_tracker_.get_dirty_bytes();
  statistics_.checkpoint_bytes = dirty_tracker_.get_frozen_bytes();
  statistics_.used_bytes = table_.get_used_bytes() - dirty_tracker_.get_pinned_entry_bytes() +
                           statistics_.dirty_bytes + statistics_.checkpoint_bytes +
                           dirty_tracker_.get_garbage_bytes() + eviction_policy_.get_used_bytes() +
                           heap_.get_unused_bytes() + (observer_ ? observer_->get_used_bytes() : 0);
  if (get_excess_bytes() > 0) request_maintenance();
}

size_t Cache::get_excess_bytes() const {
  // Maintenance removes garbage and fragmentation without evicting anything.
  const size_t needed_bytes = statistics_.used_bytes - dirty_tracker_.get_garbage_bytes() -
                              heap_.get_unused_bytes() + heap_.get_expected_unused_bytes();
  if (needed_bytes <= capacity_bytes_) return 0;
  // When dirty values fill the cache, a sweep for the last clean ones would only waste time.
  const size_t clean_bytes = table_.get_entry_bytes() - dirty_tracker_.get_pinned_entry_bytes();
  return std::min(needed_bytes - capacity_bytes_,
                  clean_bytes - std::min(clean_bytes, capacity_bytes_ / 8));
}

void Cache::request_maintenance() {
  if (std::exchange(is_maintenance_deferred_, true)) return;
  allocation_count_ = 0;
  // In this phase, the operations that `on_loaded_` woke have been retried.
  reactor_.defer(Phase::Flush, [this] {
    run_maintenance();
    is_maintenance_deferred_ = false;
  });
}

void Cache::run_maintenance() {
  loader_.submit_open_batch();
  // A blocked operation renews its values only when a load completes, so rounds wait for that.
  const bool has_pending_loads = statistics_.pending_load_count > 0;
  if (std::exchange(has_installed_values_, false) || !has_pending_loads) {
    eviction_policy_.advance_round();
  }

  const size_t max_entry_count = base_maintenance_entry_count + (2 * allocation_count_);
  const bool has_garbage = dirty_tracker_.free_garbage(max_entry_count);
  update_memory_statistics();
  has_evicted_ |= get_excess_bytes() > 0;
  const bool has_progressed = eviction_policy_.evict_entries(get_excess_bytes(), max_entry_count);
  const bool is_fragmented = compact_heap(max_entry_count);
  update_memory_statistics();
  const bool can_evict = get_excess_bytes() > 0 && (has_progressed || !has_pending_loads);
  if ((has_garbage || can_evict || is_fragmented) && !maintenance_timer_->is_scheduled()) {
    maintenance_timer_->schedule_after(maintenance_interval);
  }
}

bool Cache::compact_heap(size_t max_entry_count) {
  for (size_t entry_count = 0; entry_count < max_entry_count;) {
    const std::vector<const CacheEntry*> cells = heap_.begin_evacuation();
    if (cells.empty()) return false;
    entry_count += cells.size();
    for (const CacheEntry* cell : cells) table_.prefetch_slot(hash_key(cell->get_key()));
    for (const CacheEntry* cell : cells) {
      CacheSlot* slot = table_.find_slot(cell->get_key(), hash_key(cell->get_key()));
      if (slot == nullptr || &slot->get_entry() != cell) continue;
      CacheEntryPointer copy =
          heap_.allocate_entry(cell->get_key(), cell->value_size, cell->generation);
      copy->sequence = cell->sequence;
      store_bytes(copy->get_mutable_value().data(), cell->get_value());
      CacheEntryPointer previous_entry = table_.replace_entry(*slot, std::move(copy));
      if (!slot->is_loading)
        dirty_tracker_.move_entry(std::move(previous_entry), slot->get_entry());
    }
  }
  return true;
}

}  // namespace hivegraph::storage
