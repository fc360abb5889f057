#include "storage/cache.h"

#include <xxhash.h>

#include <boost/container/static_vector.hpp>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "runtime/core_scheduler.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph::storage {
namespace {

// The entries that one maintenance step may free, beyond a share for each new allocation.
constexpr size_t base_maintenance_entry_count = 256;
// Beside interactive requests, steps are smaller and wait for their turn, until the cache exceeds
// its capacity by this share.
constexpr size_t paced_step_divisor = 6;
constexpr double max_overshoot_share = 0.02;
constexpr size_t swept_slots_per_entry = 256;
constexpr size_t shrink_step_entry_count = 16 * 1024;
constexpr size_t max_shrink_step_count = 16;
constexpr Duration maintenance_interval = 200us;

// A smaller cache would lose too much of its memory to partly used and prefaulted huge pages.
constexpr size_t min_huge_page_capacity_bytes = 64 * mebibyte;

// Values are mostly read at their start, and read or extended at their end.
constexpr size_t prefetched_head_line_count = 8;
constexpr size_t prefetched_tail_line_count = 24;
constexpr size_t max_tail_prefetch_size_bytes = 8 * kibibyte;  // A size class hides a later end.

constexpr size_t changes_per_prefetch = 32;
constexpr size_t min_pipelined_change_bytes = 256;

auto read_keys_of_next_changes(ByteReader& changes) {
  boost::container::static_vector<std::string_view, changes_per_prefetch> keys;
  for (size_t count = 0; count < changes_per_prefetch && !changes.empty(); ++count) {
    if (const std::string_view key = read_change_key(changes); !key.empty()) keys.push_back(key);
    read_splice(changes);
  }
  return keys;
}

Executor* choose_prefault_executor(Executor& executor, size_t capacity_bytes) {
  return capacity_bytes >= min_huge_page_capacity_bytes ? &executor : nullptr;
}

void prefetch_value(const CacheSlot& slot) {
  const size_t size_bytes = size_class_bytes[slot.size_class_index];
  const size_t line_count =
      (((slot.get_address() % cache_line_size_bytes) + size_bytes - 1) / cache_line_size_bytes) + 1;
  if (line_count <= prefetched_head_line_count + prefetched_tail_line_count) {
    return slot.get_entry().prefetch_lines(line_count);
  }
  slot.get_entry().prefetch_lines(prefetched_head_line_count);
  if (size_bytes > max_tail_prefetch_size_bytes) return;
  slot.get_entry().prefetch_lines(prefetched_tail_line_count,
                                  line_count - prefetched_tail_line_count);
}

}  // namespace

Cache::Cache(Runtime& runtime, Reactor& reactor, Engine& engine, Executor& load_executor,
             size_t capacity_bytes, Callback<> on_loaded)
    : reactor_(reactor),
      engine_(engine),
      hash_seed_(reactor.generate_random()),
      max_capacity_bytes_(capacity_bytes * max_capacity_ratio),
      max_pending_load_count_(std::clamp<size_t>(capacity_bytes / (32 * kibibyte), 256, 4096)),
      // Tiny caches patch small values too, which lets the simulator cover that.
      min_patched_value_bytes_(std::clamp<size_t>(capacity_bytes / (8 * kibibyte), 32, kibibyte)),
      on_loaded_(std::move(on_loaded)),
      statistics_{.capacity_bytes = capacity_bytes},
      heap_(capacity_bytes, choose_prefault_executor(load_executor, capacity_bytes)),
      table_(heap_, capacity_bytes, choose_prefault_executor(load_executor, capacity_bytes)),
      dirty_tracker_(capacity_bytes),
      eviction_policy_(table_, dirty_tracker_),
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

bool Cache::is_loading(std::string_view key) const {
  const CacheSlot* slot = table_.find_slot(key, hash_key(key));
  return slot != nullptr && slot->is_loading;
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
  // The patches can be for the value of a later generation.
  if (version.generation != generation_ && dirty_tracker_.may_have_patches(hash)) return true;
  if (CacheSlot* slot = table_.find_slot(key, hash)) {
    if (slot->is_loading || is_current(slot->get_entry(), version.generation)) {
      eviction_policy_.assign_key_group(*slot);
      return true;
    }
    table_.erase_entry(*slot);
  }
  CacheEntryPointer entry = create_loaded_entry(key, hash, value, version.generation);
  if (!entry) return true;
  eviction_policy_.record_preload(table_.insert_entry(hash, std::move(entry)));
  ++allocation_count_;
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
    table_.replace_entry(*slot, heap_.allocate_entry(key, 0, generation_));
  }
  eviction_policy_.record_access(*slot);
  apply_splice(*slot, Splice::replace_value(value));
}

void Cache::prefetch_changes(std::string_view change_list) const {
  ByteReader changes(change_list);
  for (const std::string_view key : read_keys_of_next_changes(changes)) prefetch_indexes(key);
}

void Cache::prefetch_indexes(std::string_view key) const {
  const uint64_t hash = hash_key(key);
  table_.prefetch_slot(hash);
  dirty_tracker_.prefetch_patches(hash);
}

void Cache::apply_changes(std::string_view change_list, CacheGeneration min_generation) {
  ByteReader later_changes(change_list);
  size_t change_count = 0;
  visit_changes(change_list, [&](std::string_view key, const Splice& splice) {
    if (change_list.size() > min_pipelined_change_bytes &&
        change_count++ % changes_per_prefetch == 0) {
      const auto keys = read_keys_of_next_changes(later_changes);
      prefetch({keys.data(), keys.size()});
      prefetch_changes(later_changes.get_remaining());
    }
    const uint64_t hash = hash_key(key);
    CacheSlot* slot = table_.find_slot(key, hash);
    if (splice.replaces_value()) {
      put(key, splice.inserted);
      if (slot == nullptr && is_full())
        eviction_policy_.mark_disposable(*table_.find_slot(key, hash));
      return;
    }
    if (observer_) observer_->on_write(key);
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

CacheGeneration Cache::advance_generation() {
  dirty_tracker_.begin_generation();
  return ++generation_;
}

void Cache::set_capacity(size_t capacity_bytes) {
  statistics_.capacity_bytes = std::min(capacity_bytes, max_capacity_bytes_);
  heap_.set_capacity(statistics_.capacity_bytes);
  if (statistics_.used_bytes > statistics_.capacity_bytes) request_maintenance();
}

void Cache::shrink_to_capacity() {
  // Whole slabs are evicted first. That ignores the policy, but needs no sweep and moves no entry.
  while (statistics_.used_bytes > statistics_.capacity_bytes) {
    const std::vector<const CacheEntry*> cells = heap_.close_last_read_only_slab();
    if (cells.empty()) break;
    has_evicted_ = true;
    visit_slots_of_cells(cells, [this](CacheSlot& slot) {
      HIVEGRAPH_CHECK(dirty_tracker_.is_clean(slot.get_entry()), "a read-only entry is unsaved");
      table_.erase_entry(slot);
    });
    update_memory_statistics();
  }
  for (size_t step_count = 0;
       step_count < max_shrink_step_count && statistics_.used_bytes > statistics_.capacity_bytes;
       ++step_count) {
    eviction_policy_.advance_round();
    if (!free_memory(shrink_step_entry_count)) return;
  }
}

DirtySet& Cache::begin_checkpoint(const WriteBackLimits& limits) {
  DirtySet& dirty_set = dirty_tracker_.begin_checkpoint(limits);
  update_memory_statistics();
  return dirty_set;
}

void Cache::finish_checkpoint() {
  if (observer_) observer_->on_checkpoint_committed();
  dirty_tracker_.finish_checkpoint();
  frozen_copies_.clear();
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
  dirty_tracker_.prefetch_patches(hash);
  if (!engine_.may_contain(key)) {
    CacheSlot& slot = table_.insert_entry(hash, heap_.allocate_entry(key, 0, generation_));
    eviction_policy_.record_access(slot);
    eviction_policy_.mark_disposable(slot);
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
  const uint64_t batch_id = loader_.add_key(key);
  CacheEntryPointer placeholder = heap_.allocate_entry(key, sizeof(batch_id), generation_);
  store_value(placeholder->get_mutable_value().data(), batch_id);
  table_.insert_entry(hash, std::move(placeholder)).is_loading = true;
  return std::nullopt;
}

CacheSlot* Cache::find_loading_slot(std::string_view key, uint64_t hash, const LoadBatch& batch) {
  CacheSlot* slot = table_.find_slot(key, hash);
  return slot != nullptr && slot->is_loading &&
                 slot->get_entry().get_value() == view_bytes(batch.id)
             ? slot
             : nullptr;
}

void Cache::install_values(const LoadBatch& batch) {
  request_maintenance();
  round_loaded_bytes_ += batch.rows.size();
  for (ByteReader rows(batch.rows.view()); !rows.empty(); rows.read_string()) {
    prefetch_indexes(rows.read_string());
  }
  for (ByteReader rows(batch.rows.view()); !rows.empty();) {
    const std::string_view key = rows.read_string();
    install_value(key, rows.read_string(), batch);
    finish_load(key);
  }
  if (const std::optional<std::string_view> key = batch.damaged_key) {
    if (CacheSlot* slot = find_loading_slot(*key, hash_key(*key), batch)) table_.erase_entry(*slot);
    if (damage_listener_) damage_listener_();
    finish_load(*key);
  }
  on_loaded_();
}

void Cache::install_value(std::string_view key, std::string_view value, const LoadBatch& batch) {
  const uint64_t hash = hash_key(key);
  CacheSlot* slot = find_loading_slot(key, hash, batch);
  if (slot == nullptr) return;
  CacheEntryPointer entry = create_loaded_entry(key, hash, value, slot->get_entry().sequence);
  if (!entry) return table_.erase_entry(*slot);
  table_.replace_entry(*slot, std::move(entry));
  slot->is_loading = false;
  eviction_policy_.record_load(*slot);
  ++allocation_count_;
}

void Cache::finish_load(std::string_view key) {
  --statistics_.pending_load_count;
  if (remaining_round_load_count_ > 0) --remaining_round_load_count_;
  if (load_listener_) load_listener_(key);
}

CacheEntryPointer Cache::create_loaded_entry(std::string_view key, uint64_t hash,
                                             std::string_view value, CacheGeneration generation) {
  std::string patched_value;
  if (dirty_tracker_.may_have_patches(hash)) {
    if (dirty_tracker_.is_committing_patches(hash)) return nullptr;
    dirty_tracker_.apply_patches(key, hash, patched_value.assign(value));
    value = patched_value;
  }
  CacheEntryPointer entry = heap_.allocate_clean_entry(key, value.size(), generation);
  store_bytes(entry->get_mutable_value().data(), value);
  return entry;
}

// A dirty value cannot be evicted, and is written whole. Each change makes a value dirty with a
// probability that costs about as many bytes as a patch, so values that change often still
// coalesce.
bool Cache::should_patch_value(size_t size_bytes) {
  return size_bytes >= min_patched_value_bytes_ &&
         (is_full() || statistics_.dirty_bytes > max_capacity_bytes_ / max_capacity_ratio / 4) &&
         reactor_.generate_random() % size_bytes >= min_patched_value_bytes_ / 32;
}

void Cache::apply_splice(CacheSlot& slot, const Splice& splice) {
  CacheEntry& entry = slot.get_entry();
  const std::string_view value = entry.get_value();
  const std::string_view suffix =
      splice.replaces_value() ? "" : value.substr(splice.offset + splice.erased_size_bytes);
  const size_t size_bytes = splice.offset + splice.inserted.size() + suffix.size();
  const auto get_stored_size = [&](size_t value_size) {
    return static_cast<int64_t>(value_size == 0 ? 0 : entry.get_key().size() + value_size);
  };
  statistics_.net_written_bytes += get_stored_size(size_bytes) - get_stored_size(value.size());

  if (value.empty()) eviction_policy_.assign_key_group(slot);
  const bool is_clean = dirty_tracker_.is_clean(entry);
  const bool is_dirty = dirty_tracker_.is_dirty(entry);
  const bool is_patched =
      !is_dirty && !splice.replaces_value() && should_patch_value(splice.offset + suffix.size());
  if ((is_clean || is_dirty || (is_patched && frozen_copies_.contains(&entry))) &&
      (is_patched || heap_.is_writable(entry)) && entry.can_resize_value(size_bytes)) {
    char* start = entry.get_mutable_value().data() + splice.offset;
    if (size_bytes != value.size()) {
      std::memmove(start + splice.inserted.size(), suffix.data(), suffix.size());
      entry.resize_value(size_bytes);
    }
    // The argument of put() may be part of the current value.
    if (!splice.inserted.empty())
      std::memmove(start, splice.inserted.data(), splice.inserted.size());
    if (is_clean && !is_patched) dirty_tracker_.mark_dirty(entry, slot.hash);
  } else {
    if (is_dirty) dirty_tracker_.prefetch_replacement(entry);
    CacheEntryPointer copy =
        is_patched && is_clean
            ? heap_.allocate_clean_entry(entry.get_key(), size_bytes, generation_)
            : heap_.allocate_entry(entry.get_key(), size_bytes, generation_);
    char* output = store_bytes(copy->get_mutable_value().data(), value.substr(0, splice.offset));
    store_bytes(store_bytes(output, splice.inserted), suffix);
    const bool has_grown = copy->get_allocation_size() > entry.get_allocation_size();
    CacheEntryPointer previous_entry = table_.replace_entry(slot, std::move(copy));
    if (has_grown) eviction_policy_.record_growth(slot);
    if (!is_patched) {
      dirty_tracker_.replace_entry(std::move(previous_entry), slot.get_entry(), slot.hash);
    } else if (!is_clean) {
      slot.get_entry().sequence = previous_entry->sequence;
      dirty_tracker_.move_entry(std::move(previous_entry), slot.get_entry());
      frozen_copies_.insert(&slot.get_entry());
    }
    ++allocation_count_;
  }
  const CacheEntry& result = slot.get_entry();
  if (is_patched) {
    dirty_tracker_.add_patch(result.get_key(), slot.hash, splice);
  } else {
    dirty_tracker_.record_change(result, splice.replaces_value() || size_bytes == 0
                                             ? Splice::replace_value(result.get_value())
                                             : splice);
  }
  if (dirty_tracker_.get_dirty_bytes() != statistics_.dirty_bytes) update_memory_statistics();
}

void Cache::update_memory_statistics() {
  statistics_.dirty_bytes = dirty_tracker_.get_dirty_bytes();
  statistics_.checkpoint_bytes = dirty_tracker_.get_frozen_bytes();
  statistics_.used_bytes = get_required_bytes() + dirty_tracker_.get_garbage_bytes() +
                           heap_.get_unused_bytes() - heap_.get_expected_unused_bytes();
  if (get_excess_bytes() > 0) request_maintenance();
}

// Maintenance removes garbage and fragmentation without evicting anything.
size_t Cache::get_required_bytes() const {
  return table_.get_used_bytes() - dirty_tracker_.get_pinned_entry_bytes() +
         dirty_tracker_.get_dirty_bytes() + dirty_tracker_.get_frozen_bytes() +
         (observer_ ? observer_->get_used_bytes() : 0) + heap_.get_padding_bytes() +
         heap_.get_expected_unused_bytes();
}

size_t Cache::get_excess_bytes() const {
  const size_t required_bytes = get_required_bytes();
  const size_t capacity_bytes = statistics_.capacity_bytes;
  if (required_bytes <= capacity_bytes) return 0;
  // When dirty values fill the cache, a sweep for the last clean ones would only waste time.
  const size_t clean_bytes = table_.get_entry_bytes() - dirty_tracker_.get_pinned_entry_bytes();
  return std::min(required_bytes - capacity_bytes,
                  clean_bytes - std::min(clean_bytes, capacity_bytes / 8));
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
  // A blocked operation renews its values only when its load ends, so rounds wait for that.
  if (remaining_round_load_count_ == 0 ||
      round_loaded_bytes_ >= std::max(statistics_.capacity_bytes / 64, mebibyte)) {
    eviction_policy_.advance_round();
    remaining_round_load_count_ = statistics_.pending_load_count;
    round_loaded_bytes_ = 0;
  }
  if (run_maintenance_step() && !maintenance_timer_->is_scheduled()) {
    maintenance_timer_->schedule_after(maintenance_interval);
  }
}

bool Cache::run_maintenance_step() {
  const size_t entry_count = base_maintenance_entry_count + (2 * allocation_count_);
  CoreScheduler& scheduler = reactor_.get_scheduler();
  const double used_share = static_cast<double>(statistics_.used_bytes) /
                            static_cast<double>(statistics_.capacity_bytes + 1);
  const double backlog = (used_share - 1) / max_overshoot_share;
  const MonotonicTime now = reactor_.get_time();
  if (backlog >= 1 || !scheduler.has_interactive_load(now)) return free_memory(entry_count);
  scheduler.set_backlog(WorkClass::Eviction, backlog);
  if (scheduler.get_resume_time(WorkClass::Eviction, now) > now) {
    update_memory_statistics();
    return true;
  }
  const WorkScope scope(scheduler, WorkClass::Eviction);
  return free_memory(entry_count / paced_step_divisor);
}

bool Cache::free_memory(size_t max_entry_count) {
  const bool has_garbage = dirty_tracker_.free_garbage(max_entry_count);
  const size_t max_slot_count = max_entry_count * swept_slots_per_entry;
  bool can_evict = statistics_.pending_load_count == 0;
  if (const size_t excess_bytes = get_excess_bytes(); excess_bytes > 0) {
    has_evicted_ = true;
    can_evict |= eviction_policy_.evict_entries(excess_bytes, max_slot_count);
  } else {
    eviction_policy_.age_entries(statistics_.capacity_bytes, max_slot_count);
  }
  const bool is_fragmented = compact_heap(max_entry_count);
  update_memory_statistics();
  return has_garbage || is_fragmented || (can_evict && get_excess_bytes() > 0);
}

bool Cache::compact_heap(size_t max_entry_count) {
  // Fragmentation costs no hits while the cache has free space.
  const size_t capacity_bytes = statistics_.capacity_bytes;
  const size_t free_bytes = capacity_bytes - std::min(capacity_bytes, get_required_bytes());
  const size_t max_unused_bytes =
      heap_.get_expected_unused_bytes() + std::min(free_bytes / 2, capacity_bytes / 16);
  for (size_t entry_count = 0; entry_count < max_entry_count;) {
    std::vector<const CacheEntry*> cells = heap_.begin_evacuation(max_unused_bytes);
    const bool is_evacuation = !cells.empty();
    if (!is_evacuation) {
      cells = heap_.list_surplus_cells(statistics_.dirty_bytes + statistics_.checkpoint_bytes,
                                       max_unused_bytes);
    }
    if (cells.empty()) return false;
    entry_count += cells.size();
    visit_slots_of_cells(cells, [&](CacheSlot& slot) {
      if (is_evacuation || dirty_tracker_.is_clean(slot.get_entry())) {
        move_entry(slot, /*stays_writable=*/is_evacuation && heap_.is_writable(slot.get_entry()));
      }
    });
  }
  return true;
}

void Cache::visit_slots_of_cells(std::span<const CacheEntry* const> cells,
                                 absl::FunctionRef<void(CacheSlot&)> visit) {
  for (const CacheEntry* cell : cells) table_.prefetch_slot(hash_key(cell->get_key()));
  for (const CacheEntry* cell : cells) {
    CacheSlot* slot = table_.find_slot(cell->get_key(), hash_key(cell->get_key()));
    if (slot != nullptr && &slot->get_entry() == cell) visit(*slot);
  }
}

void Cache::move_entry(CacheSlot& slot, bool stays_writable) {
  const CacheEntry& entry = slot.get_entry();
  const std::string_view key = entry.get_key();
  const std::string_view value = entry.get_value();
  CacheEntryPointer copy = stays_writable
                               ? heap_.allocate_entry(key, value.size(), entry.sequence)
                               : heap_.allocate_clean_entry(key, value.size(), entry.sequence);
  store_bytes(copy->get_mutable_value().data(), value);
  CacheEntryPointer previous_entry = table_.replace_entry(slot, std::move(copy));
  dirty_tracker_.move_entry(std::move(previous_entry), slot.get_entry());
}

}  // namespace hivegraph::storage
