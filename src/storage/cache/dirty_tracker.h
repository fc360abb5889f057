#pragma once

#include <absl/container/btree_set.h>
#include <boost/container/deque.hpp>

#include <deque>
#include <string>
#include <vector>

#include "storage/cache/entry_heap.h"
#include "storage/engine.h"

namespace hivegraph::storage {

// The values that were dirty when a checkpoint began. Immutable, and usable on any thread until
// Cache::finish_checkpoint().
class DirtySet {
 public:
  // Sorts the values and puts them into `batch`. Blocks.
  absl::Status write_to(BatchWriter& batch) const;

 private:
  friend class DirtyTracker;

  // Large blocks keep the block index in the processor's cache, and destruction short.
  using BlockOptions = boost::container::deque_options_t<boost::container::block_size<2048>>;

  boost::container::deque<const CacheEntry*, void, BlockOptions> entries_;
  size_t entry_bytes_ = 0;
  absl::btree_set<std::string, std::less<>> ordered_keys_;
  size_t overhead_bytes_ = 0;  // Of the two containers, and of the sort in write_to().
};

// Tracks the entries that the engine lacks. Entries are numbered as they become dirty, and two
// boundaries divide the numbers into clean, frozen by the checkpoint in progress, and dirty. A
// checkpoint only moves the boundaries.
class DirtyTracker {
 public:
  bool is_clean(const CacheEntry& entry) const { return entry.sequence < first_frozen_sequence_; }
  bool is_dirty(const CacheEntry& entry) const { return entry.sequence >= first_dirty_sequence_; }

  // `entry` must be clean.
  void mark_dirty(CacheEntry& entry);
  // Makes `entry` dirty, and frees its predecessor as soon as no checkpoint needs it.
  void replace_entry(CacheEntryPointer previous_entry, CacheEntry& entry);
  // Like replace_entry(), but `entry` is a copy that keeps the state of its predecessor.
  void move_entry(CacheEntryPointer previous_entry, CacheEntry& entry);

  void add_ordered_key(std::string_view key);
  // Returns the first `limit` ordered keys of `range`, dirty or frozen.
  std::vector<std::string_view> list_ordered_keys(const KeyRange& range, size_t limit) const;

  DirtySet& begin_checkpoint();
  void finish_checkpoint();

  // Frees up to `max_count` objects that finished checkpoints left. Returns true if some remain.
  bool free_garbage(size_t max_count);

  size_t get_dirty_bytes() const { return dirty_.entry_bytes_ + dirty_.overhead_bytes_; }
  size_t get_frozen_bytes() const { return frozen_.entry_bytes_ + frozen_.overhead_bytes_; }
  size_t get_garbage_bytes() const { return garbage_bytes_; }
  // The size of the table's entries that are dirty or frozen.
  size_t get_pinned_entry_bytes() const {
    return dirty_.entry_bytes_ + frozen_.entry_bytes_ - replaced_frozen_bytes_;
  }

 private:
  void retain_frozen_entry(CacheEntryPointer entry);

  uint64_t first_frozen_sequence_ = 1;
  uint64_t first_dirty_sequence_ = 1;
  bool is_checkpoint_running_ = false;
  DirtySet dirty_;
  DirtySet frozen_;

  // Entries replaced while frozen. The first `garbage_entry_count_` are of finished checkpoints.
  std::deque<CacheEntryPointer> replaced_entries_;
  size_t replaced_frozen_bytes_ = 0;
  size_t garbage_entry_count_ = 0;
  std::vector<absl::btree_set<std::string, std::less<>>> garbage_key_sets_;
  size_t garbage_bytes_ = 0;
};

}  // namespace hivegraph::storage
