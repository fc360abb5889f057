#include "storage/cache/dirty_tracker.h"

#include <algorithm>
#include <utility>

#include "storage/key_sort.h"

namespace hivegraph::storage {
namespace {

constexpr size_t entry_overhead_bytes = sizeof(void*) + sizeof(SortItem<CacheEntry>);
constexpr size_t prefetch_distance = 12;

// Visits the part of `interval` within the `key_count` keys that start at `first_number`.
bool visit_interval(UnsavedKeyCursor::Interval& interval, uint64_t first_number, size_t key_count,
                    const auto& get_key, KeyVisitor visit) {
  interval.next = std::max(interval.next, first_number);
  while (interval.next < std::min(interval.end, first_number + key_count)) {
    if (!visit(get_key(interval.next++ - first_number))) return false;
  }
  return true;
}

bool visit_entries(UnsavedKeyCursor::Interval& interval, uint64_t first_number,
                   const DirtyEntries& values, KeyVisitor visit) {
  const size_t entry_count = values.entries.size();
  const auto get_key = [&](size_t index) {
    if (index + prefetch_distance < entry_count) {
      __builtin_prefetch(values.entries[index + prefetch_distance]);
      __builtin_prefetch(values.entries[index + prefetch_distance] + 2);
    }
    return values.entries[index]->get_key();
  };
  return visit_interval(interval, first_number, entry_count, get_key, visit);
}

bool visit_patch_keys(UnsavedKeyCursor::Interval& interval, uint64_t first_number,
                      const PendingPatches& patches, KeyVisitor visit) {
  const auto get_key = [&](size_t index) { return patches.get_key(index); };
  return visit_interval(interval, first_number, patches.get_key_count(), get_key, visit);
}

}  // namespace

DirtyTracker::DirtyTracker(size_t cache_capacity_bytes)
    : cache_capacity_bytes_(cache_capacity_bytes),
      negligible_change_bytes_(cache_capacity_bytes / 32 / dirty_partition_count),
      patches_(std::clamp<size_t>(cache_capacity_bytes / 1024, 1, 512 * 1024)) {}

DirtyTracker::Sequences DirtyTracker::make_initial_boundaries() {
  Sequences boundaries;
  boundaries.fill(CacheEntry::first_write_sequence);
  return boundaries;
}

void DirtyTracker::begin_generation() {
  Sequences& starts = generation_starts_.emplace_back(first_dirty_sequences_);
  for (size_t index = 0; index < dirty_partition_count; ++index) {
    starts[index] += partitions_[index].values.entries.size() * dirty_partition_count;
  }
}

void DirtyTracker::mark_dirty(CacheEntry& entry, uint32_t hash) {
  // CacheTable uses the low and the high bits, and needs evenly spread evictions.
  const size_t index = (hash >> 16) % dirty_partition_count;
  DirtyEntries& values = partitions_[index].values;
  entry.sequence =
      first_dirty_sequences_[index] + (values.entries.size() * dirty_partition_count) + index;
  HIVEGRAPH_CHECK(is_dirty(entry), "dirty sequence overflow in partition {}", index);
  values.entries.push_back(&entry);
  values.entry_bytes += entry.get_allocation_size();
  dirty_size_.entry_bytes += entry.get_allocation_size();
  add_overhead(partitions_[index], entry_overhead_bytes);
}

void DirtyTracker::add_overhead(Partition& partition, size_t size_bytes) {
  partition.values.overhead_bytes += size_bytes;
  dirty_size_.overhead_bytes += size_bytes;
}

size_t DirtyTracker::get_dirty_index(const CacheEntry& entry) const {
  return (entry.sequence - first_dirty_sequences_[get_partition_index(entry)]) /
         dirty_partition_count;
}

void DirtyTracker::prefetch_replacement(const CacheEntry& entry) const {
  __builtin_prefetch(
      &partitions_[get_partition_index(entry)].values.entries[get_dirty_index(entry)]);
}

void DirtyTracker::replace_dirty_entry(const CacheEntry& previous_entry, CacheEntry& entry) {
  entry.sequence = previous_entry.sequence;
  DirtyEntries& values = partitions_[get_partition_index(entry)].values;
  values.entries[get_dirty_index(entry)] = &entry;
  const size_t growth_bytes = entry.get_allocation_size() - previous_entry.get_allocation_size();
  values.entry_bytes += growth_bytes;
  dirty_size_.entry_bytes += growth_bytes;
}

void DirtyTracker::replace_entry(CacheEntryPointer previous_entry, CacheEntry& entry,
                                 uint32_t hash) {
  if (is_dirty(*previous_entry)) return replace_dirty_entry(*previous_entry, entry);
  mark_dirty(entry, hash);
  if (!is_clean(*previous_entry)) retain_frozen_entry(std::move(previous_entry));
}

void DirtyTracker::move_entry(CacheEntryPointer previous_entry, CacheEntry& entry) {
  if (is_clean(*previous_entry)) return;
  if (is_dirty(*previous_entry)) return replace_dirty_entry(*previous_entry, entry);
  frozen_size_.entry_bytes += entry.get_allocation_size();
  retain_frozen_entry(std::move(previous_entry));
}

void DirtyTracker::retain_frozen_entry(CacheEntryPointer entry) {
  replaced_frozen_bytes_ += entry->get_allocation_size();
  replaced_entries_.push_back(std::move(entry));
}

void DirtyTracker::record_change(const CacheEntry& entry, const Splice& splice) {
  Partition& partition = partitions_[get_partition_index(entry)];
  if (!partition.records_changes) return;
  const size_t previous_capacity = partition.changes.capacity();
  partition.changes.add_change(entry.get_key(), splice);
  dirty_size_.overhead_bytes += partition.changes.capacity() - previous_capacity;
  // Writing the values is then the smaller job. Only a replay can exceed the cache's capacity, and
  // its checkpoint writes all values anyway.
  if (partition.changes.size() > partition.values.entry_bytes + negligible_change_bytes_ ||
      get_dirty_bytes() > cache_capacity_bytes_) {
    replace_changes(partition, {});
    partition.records_changes = false;
  }
}

ChangeListWriter DirtyTracker::replace_changes(Partition& partition, ChangeListWriter changes) {
  dirty_size_.overhead_bytes += changes.capacity() - partition.changes.capacity();
  return std::exchange(partition.changes, std::move(changes));
}

void DirtyTracker::add_patch(std::string_view key, uint32_t hash, const Splice& splice) {
  dirty_size_.overhead_bytes -= patches_.get_used_bytes();
  patches_.add_change(key, hash, splice);
  dirty_size_.overhead_bytes += patches_.get_used_bytes();
}

void DirtyTracker::apply_patches(std::string_view key, uint32_t hash, std::string& value) const {
  ByteBuffer patch;
  read_patch(key, hash, patch);
  HIVEGRAPH_CHECK(apply_patch(patch.view(), value), "the changes of key {:?} do not fit its value",
                  key);
}

size_t DirtyTracker::read_patch(std::string_view key, uint32_t hash, ByteBuffer& patch) const {
  frozen_.patches_.append_patch(key, hash, patch);
  const size_t frozen_size_bytes = patch.size();
  patches_.append_patch(key, hash, patch);
  return frozen_size_bytes;
}

UnsavedKeyCursor DirtyTracker::open_unsaved_keys() const {
  UnsavedKeyCursor cursor{.patches = {.end = first_patch_number_ + patches_.get_key_count()}};
  for (size_t index = 0; index < dirty_partition_count; ++index) {
    cursor.entries[index].end = (first_dirty_sequences_[index] / dirty_partition_count) +
                                partitions_[index].values.entries.size();
  }
  return cursor;
}

bool DirtyTracker::visit_frozen_keys(UnsavedKeyCursor& cursor, KeyVisitor visit) const {
  for (size_t index = 0; index < dirty_partition_count; ++index) {
    const DirtyEntries& values = frozen_.partitions_[index].values;
    const uint64_t first_number =
        (first_dirty_sequences_[index] / dirty_partition_count) - values.entries.size();
    if (!visit_entries(cursor.entries[index], first_number, values, visit)) return false;
  }
  return visit_patch_keys(cursor.patches, first_patch_number_ - frozen_.patches_.get_key_count(),
                          frozen_.patches_, visit);
}

bool DirtyTracker::visit_dirty_keys(UnsavedKeyCursor& cursor, KeyVisitor visit) const {
  for (size_t index = 0; index < dirty_partition_count; ++index) {
    if (!visit_entries(cursor.entries[index], first_dirty_sequences_[index] / dirty_partition_count,
                       partitions_[index].values, visit)) {
      return false;
    }
  }
  return visit_patch_keys(cursor.patches, first_patch_number_, patches_, visit);
}

void DirtyTracker::freeze_values(size_t partition_index) {
  Partition& partition = partitions_[partition_index];
  DirtySet::Partition& frozen = frozen_.partitions_[partition_index];
  if (std::exchange(frozen.is_written_back, true)) return;
  std::swap(partition.values, frozen.values);
  first_dirty_sequences_[partition_index] += frozen.values.entries.size() * dirty_partition_count;
  dirty_size_.entry_bytes -= frozen.values.entry_bytes;
  dirty_size_.overhead_bytes -= frozen.values.overhead_bytes;
  frozen_size_.entry_bytes += frozen.values.entry_bytes;
  frozen_size_.overhead_bytes += frozen.values.overhead_bytes;
  partition.changes.clear();
  partition.change_file_bytes = 0;
  partition.checkpoint_count = 0;
}

// A longer cycle lengthens a restart. It pays if the values are much larger than their changes, and
// most further changes would hit values that are dirty already. See journal/background-pacing.md.
bool DirtyTracker::should_postpone_write_back() const {
  const Partition& oldest = partitions_[next_partition_index_ % dirty_partition_count];
  const size_t size_bytes = oldest.values.entry_bytes;
  const size_t growth_bytes = size_bytes - std::min(size_bytes, oldest.previous_entry_bytes);
  return oldest.checkpoint_count >= dirty_partition_count &&
         size_bytes > oldest.change_file_bytes * 5 / 2 &&
         growth_bytes < size_bytes / oldest.checkpoint_count / 2;
}

DirtySet& DirtyTracker::begin_checkpoint(const WriteBackLimits& limits) {
  HIVEGRAPH_CHECK(!is_checkpoint_running_, "a checkpoint is already in progress");
  is_checkpoint_running_ = true;
  frozen_.patches_ = std::exchange(patches_, patches_.create_successor());
  first_patch_number_ += frozen_.patches_.get_key_count();
  dirty_size_.overhead_bytes -= frozen_.patches_.get_used_bytes();
  frozen_size_.overhead_bytes += frozen_.patches_.get_used_bytes();
  for (size_t index = 0; index < dirty_partition_count; ++index) {
    const Partition& partition = partitions_[index];
    if (!partition.records_changes || partition.values.entries.empty()) freeze_values(index);
  }
  const auto exceeds_limits = [&] {
    size_t size_bytes = 0;
    for (const Partition& partition : partitions_) {
      size_bytes += partition.change_file_bytes + partition.changes.size();
    }
    return size_bytes > limits.max_change_file_bytes || get_dirty_bytes() > limits.max_dirty_bytes;
  };
  if (!should_postpone_write_back()) freeze_values(next_partition_index_++ % dirty_partition_count);
  while (frozen_.is_partial() && exceeds_limits()) {
    freeze_values(next_partition_index_++ % dirty_partition_count);
  }

  for (size_t index = 0; index < dirty_partition_count; ++index) {
    Partition& partition = partitions_[index];
    ChangeListWriter& changes = frozen_.partitions_[index].changes;
    // At a steady write rate, this capacity needs no growth.
    const size_t capacity_bytes = partition.changes.size() + (partition.changes.size() / 2);
    changes = replace_changes(partition, ChangeListWriter(capacity_bytes));
    frozen_size_.overhead_bytes += changes.capacity();
    partition.change_file_bytes += changes.size();
    ++partition.checkpoint_count;
    partition.previous_entry_bytes = partition.values.entry_bytes;
    partition.records_changes = limits.records_changes;
  }
  frozen_.is_always_partial_ = limits.is_always_partial;
  return frozen_;
}

void DirtyTracker::finish_checkpoint() {
  HIVEGRAPH_CHECK(is_checkpoint_running_, "no checkpoint is in progress");
  is_checkpoint_running_ = false;
  first_frozen_sequences_ = first_dirty_sequences_;
  garbage_entry_count_ = replaced_entries_.size();
  garbage_bytes_ += std::exchange(replaced_frozen_bytes_, 0);
  for (DirtySet::Partition& partition : frozen_.partitions_) partition = {};
  frozen_.patches_ = PendingPatches();
  frozen_.may_be_committed_ = false;
  frozen_.is_always_partial_ = false;
  frozen_size_ = {};
}

bool DirtyTracker::free_garbage(size_t max_count) {
  for (; max_count > 0 && garbage_entry_count_ > 0; --max_count, --garbage_entry_count_) {
    if (replaced_entries_.size() > prefetch_distance) {
      replaced_entries_[prefetch_distance]->prefetch_lines(1);
    }
    garbage_bytes_ -= replaced_entries_.front()->get_allocation_size();
    replaced_entries_.pop_front();
  }
  return garbage_bytes_ > 0;
}

}  // namespace hivegraph::storage
