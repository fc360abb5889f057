#include "storage/cache/dirty_tracker.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include <algorithm>
#include <utility>

#include "runtime/thread_scheduling.h"

namespace hivegraph::storage {
namespace {

// Lets most comparisons skip the entry, which is a cache miss.
struct SortItem {
  uint64_t key_word;
  const CacheEntry* entry;
};

constexpr size_t entry_overhead_bytes = sizeof(void*) + sizeof(SortItem);
constexpr size_t prefetch_distance = 12;

size_t get_ordered_key_bytes(std::string_view key) {
  return (sizeof(std::string) * 3 / 2) + round_to_size_class(key.size() + 1);
}

void prefetch_key_ahead(std::span<const SortItem> items, size_t index) {
  if (index + (2 * prefetch_distance) >= items.size()) return;
  const CacheEntry* entry = items[index + (2 * prefetch_distance)].entry;
  __builtin_prefetch(entry);
  __builtin_prefetch(entry + 1);
}

// The entry's header, which has the size, has arrived by now.
void prefetch_value_ahead(std::span<const SortItem> items, size_t index) {
  constexpr size_t max_line_count = 32;
  if (index + (prefetch_distance / 2) >= items.size()) return;
  const CacheEntry& entry = *items[index + (prefetch_distance / 2)].entry;
  entry.prefetch_lines(
      std::min((entry.get_used_size() / cache_line_size_bytes) + 2, max_line_count));
}

// Sorts keys that are equal before `offset` when padded with zeros, eight bytes at a time.
void sort_items(std::span<SortItem> items, size_t offset) {
  bool has_remaining_bytes = false;
  for (size_t index = 0; index < items.size(); ++index) {
    prefetch_key_ahead(items, index);
    yield_to_reactors(/*work_ns=*/50);
    const std::string_view key = items[index].entry->get_key();
    uint64_t word = 0;
    if (offset < key.size()) {
      key.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
      has_remaining_bytes = true;
    }
    items[index].key_word = __builtin_bswap64(word);
  }
  if (!has_remaining_bytes) {
    for (SortItem& item : items) item.key_word = item.entry->key_size;
  }
  boost::sort::pdqsort_branchless(items.begin(), items.end(),
                                  [](const SortItem& left, const SortItem& right) {
                                    yield_to_reactors(/*work_ns=*/3);
                                    return left.key_word < right.key_word;
                                  });
  for (size_t start = 0, end = 0; start < items.size(); start = end) {
    while (end < items.size() && items[end].key_word == items[start].key_word) {
      prefetch_key_ahead(items, end++);
    }
    if (end - start > 1) sort_items(items.subspan(start, end - start), offset + sizeof(uint64_t));
  }
}

}  // namespace

absl::Status DirtySet::write_to(BatchWriter& batch) const {
  std::vector<SortItem> items;
  items.reserve(entries_.size());
  for (const CacheEntry* entry : entries_) items.push_back({.entry = entry});
  sort_items(items, 0);
  for (size_t index = 0; index < items.size(); ++index) {
    prefetch_key_ahead(items, index);
    prefetch_value_ahead(items, index);
    RETURN_IF_ERROR(batch.put(items[index].entry->get_key(), items[index].entry->get_value()));
  }
  return absl::OkStatus();
}

void DirtyTracker::mark_dirty(CacheEntry& entry) {
  entry.sequence = first_dirty_sequence_ + dirty_.entries_.size();
  HIVEGRAPH_CHECK(is_dirty(entry), "dirty sequence overflow after {}", first_dirty_sequence_);
  dirty_.entries_.push_back(&entry);
  dirty_.entry_bytes_ += entry.get_allocation_size();
  dirty_.overhead_bytes_ += entry_overhead_bytes;
}

void DirtyTracker::replace_entry(CacheEntryPointer previous_entry, CacheEntry& entry) {
  if (is_dirty(*previous_entry)) {
    entry.sequence = previous_entry->sequence;
    dirty_.entries_[entry.sequence - first_dirty_sequence_] = &entry;
    dirty_.entry_bytes_ += entry.get_allocation_size() - previous_entry->get_allocation_size();
    return;
  }
  mark_dirty(entry);
  if (!is_clean(*previous_entry)) retain_frozen_entry(std::move(previous_entry));
}

void DirtyTracker::move_entry(CacheEntryPointer previous_entry, CacheEntry& entry) {
  if (is_clean(*previous_entry)) return;
  if (is_dirty(*previous_entry)) return replace_entry(std::move(previous_entry), entry);
  frozen_.entry_bytes_ += entry.get_allocation_size();
  retain_frozen_entry(std::move(previous_entry));
}

void DirtyTracker::retain_frozen_entry(CacheEntryPointer entry) {
  replaced_frozen_bytes_ += entry->get_allocation_size();
  replaced_entries_.push_back(std::move(entry));
}

void DirtyTracker::add_ordered_key(std::string_view key) {
  if (dirty_.ordered_keys_.emplace(key).second)
    dirty_.overhead_bytes_ += get_ordered_key_bytes(key);
}

std::vector<std::string_view> DirtyTracker::list_ordered_keys(const KeyRange& range,
                                                              size_t limit) const {
  std::vector<std::string_view> keys;
  for (const DirtySet* set : {&dirty_, &frozen_}) {
    const size_t previous_count = keys.size();
    for (auto key = set->ordered_keys_.lower_bound(range.start);
         key != set->ordered_keys_.end() && *key < range.end &&
         keys.size() - previous_count < limit;
         ++key) {
      keys.emplace_back(*key);
    }
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  keys.resize(std::min(keys.size(), limit));
  return keys;
}

DirtySet& DirtyTracker::begin_checkpoint() {
  HIVEGRAPH_CHECK(!is_checkpoint_running_, "a checkpoint is already in progress");
  is_checkpoint_running_ = true;
  first_dirty_sequence_ += dirty_.entries_.size();
  std::swap(dirty_, frozen_);
  return frozen_;
}

void DirtyTracker::finish_checkpoint() {
  HIVEGRAPH_CHECK(is_checkpoint_running_, "no checkpoint is in progress");
  is_checkpoint_running_ = false;
  first_frozen_sequence_ = first_dirty_sequence_;
  garbage_entry_count_ = replaced_entries_.size();
  garbage_bytes_ += std::exchange(replaced_frozen_bytes_, 0) + frozen_.overhead_bytes_ -
                    (frozen_.entries_.size() * entry_overhead_bytes);
  if (!frozen_.ordered_keys_.empty()) garbage_key_sets_.push_back(std::move(frozen_.ordered_keys_));
  frozen_ = {};
}

bool DirtyTracker::free_garbage(size_t max_count) {
  for (; max_count > 0 && garbage_entry_count_ > 0; --max_count, --garbage_entry_count_) {
    if (replaced_entries_.size() > prefetch_distance) {
      replaced_entries_[prefetch_distance]->prefetch_lines(1);
    }
    garbage_bytes_ -= replaced_entries_.front()->get_allocation_size();
    replaced_entries_.pop_front();
  }
  for (; max_count > 0 && !garbage_key_sets_.empty(); --max_count) {
    auto& keys = garbage_key_sets_.back();
    garbage_bytes_ -= get_ordered_key_bytes(*keys.rbegin());
    keys.erase(std::prev(keys.end()));
    if (keys.empty()) garbage_key_sets_.pop_back();
  }
  return garbage_bytes_ > 0;
}

}  // namespace hivegraph::storage
