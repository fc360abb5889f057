#pragma once

#include <deque>
#include <string>
#include <vector>

#include "storage/cache/dirty_set.h"
#include "storage/cache/entry_heap.h"

namespace hivegraph::storage {

// How much a checkpoint may leave for later ones to write back. The default leaves nothing.
struct WriteBackLimits {
  size_t max_change_file_bytes = 0;
  size_t max_dirty_bytes = 0;
  // If false, the next checkpoint writes back every changed value, and no memory holds changes.
  bool records_changes = true;
  // Makes the checkpoint partial even if it leaves no value, for its other uses of the change file.
  bool is_always_partial = false;
};

// A position among the keys that were dirty, frozen or patched when the cursor was opened.
struct UnsavedKeyCursor {
  struct Interval {
    uint64_t next = 0;
    uint64_t end = 0;
  };

  std::array<Interval, dirty_partition_count> entries;
  Interval patches;
};

// Returns false to pause after this key.
using KeyVisitor = absl::FunctionRef<bool(std::string_view key)>;

// Tracks the entries that the engine lacks, and their changes since the last checkpoint. The
// entries of a partition are numbered as they become dirty, and two boundaries divide the numbers
// into clean, frozen by the checkpoint in progress, and dirty. A checkpoint only moves the
// boundaries.
class DirtyTracker {
 public:
  explicit DirtyTracker(size_t cache_capacity_bytes);

  bool is_clean(const CacheEntry& entry) const {
    return entry.sequence < first_frozen_sequences_[get_partition_index(entry)];
  }
  bool is_dirty(const CacheEntry& entry) const {
    return entry.sequence >= first_dirty_sequences_[get_partition_index(entry)];
  }

  void begin_generation();
  // Whether the load of `entry` began, or it last became dirty, in `generation` or later.
  bool has_generation(const CacheEntry& entry, CacheGeneration generation) const {
    return entry.sequence >= (entry.sequence < CacheEntry::first_write_sequence
                                  ? generation
                                  : generation_starts_[generation][get_partition_index(entry)]);
  }

  // `entry` must be clean. `hash` is that of its key.
  void mark_dirty(CacheEntry& entry, uint32_t hash);
  // Starts the memory access of replace_entry() for a predecessor that is dirty.
  void prefetch_replacement(const CacheEntry& entry) const;
  // Makes `entry` dirty, and frees its predecessor as soon as no checkpoint needs it.
  void replace_entry(CacheEntryPointer previous_entry, CacheEntry& entry, uint32_t hash);
  // Like replace_entry(), but `entry` is a copy that keeps the state of its predecessor.
  void move_entry(CacheEntryPointer previous_entry, CacheEntry& entry);
  // Must follow each change of a dirty entry.
  void record_change(const CacheEntry& entry, const Splice& splice);

  // Records a change of a value that is not cached.
  void add_patch(std::string_view key, uint32_t hash, const Splice& splice);
  void prefetch_patches(uint32_t hash) const { patches_.prefetch_bucket(hash); }
  bool may_have_patches(uint32_t hash) const {
    return patches_.may_contain(hash) || frozen_.patches_.may_contain(hash);
  }
  // Whether it is unknown, until finish_checkpoint(), if a read of the engine reflects the patches.
  bool is_committing_patches(uint32_t hash) const {
    return frozen_.may_be_committed_ && frozen_.patches_.may_contain(hash);
  }
  // `value` must be the engine's as of the last finished checkpoint.
  void apply_patches(std::string_view key, uint32_t hash, std::string& value) const;
  // Appends the key's patches to the empty `patch`. Returns the size of the frozen ones.
  size_t read_patch(std::string_view key, uint32_t hash, ByteBuffer& patch) const;
  bool is_committing_patches() const {
    return frozen_.may_be_committed_ && frozen_.patches_.get_key_count() > 0;
  }

  // A cursor stays valid across writes and checkpoints. It omits the keys that a checkpoint has
  // saved meanwhile, and can repeat a key.
  UnsavedKeyCursor open_unsaved_keys() const;
  // These two return false if `visit` did. The second must directly follow a completed first.
  bool visit_frozen_keys(UnsavedKeyCursor& cursor, KeyVisitor visit) const;
  bool visit_dirty_keys(UnsavedKeyCursor& cursor, KeyVisitor visit) const;

  DirtySet& begin_checkpoint(const WriteBackLimits& limits);
  void finish_checkpoint();

  // Frees up to `max_count` objects that finished checkpoints left. Returns true if some remain.
  bool free_garbage(size_t max_count);

  size_t get_dirty_bytes() const { return dirty_size_.entry_bytes + dirty_size_.overhead_bytes; }
  size_t get_frozen_bytes() const { return frozen_size_.entry_bytes + frozen_size_.overhead_bytes; }
  size_t get_garbage_bytes() const { return garbage_bytes_; }
  // The size of the table's entries that are dirty or frozen.
  size_t get_pinned_entry_bytes() const {
    return dirty_size_.entry_bytes + frozen_size_.entry_bytes - replaced_frozen_bytes_;
  }

 private:
  using Sequences = std::array<uint64_t, dirty_partition_count>;

  struct Partition {
    DirtyEntries values;
    ChangeListWriter changes;
    bool records_changes = true;  // Otherwise the next checkpoint must write back `values`.
    size_t change_file_bytes = 0;
    size_t checkpoint_count = 0;      // Since its last write-back, including that one.
    size_t previous_entry_bytes = 0;  // Of `values` at the last checkpoint.
  };

  // Sums over the partitions. The overhead includes the capacity of the change lists.
  struct MemorySize {
    size_t entry_bytes = 0;
    size_t overhead_bytes = 0;
  };

  // A sequence number is congruent to its partition's index. The boundaries are multiples of the
  // partition count.
  static size_t get_partition_index(const CacheEntry& entry) {
    return entry.sequence % dirty_partition_count;
  }
  static Sequences make_initial_boundaries();

  size_t get_dirty_index(const CacheEntry& entry) const;  // Among the values of its partition.
  void replace_dirty_entry(const CacheEntry& previous_entry, CacheEntry& entry);
  void retain_frozen_entry(CacheEntryPointer entry);
  void add_overhead(Partition& partition, size_t size_bytes);
  ChangeListWriter replace_changes(Partition& partition, ChangeListWriter changes);
  void freeze_values(size_t partition_index);
  bool should_postpone_write_back() const;

  // A partition records this much even if its changes exceed its values.
  size_t cache_capacity_bytes_;
  size_t negligible_change_bytes_;
  PendingPatches patches_;
  uint64_t first_patch_number_ = 0;  // The total key count of all earlier values of `patches_`.
  Sequences first_frozen_sequences_ = make_initial_boundaries();
  Sequences first_dirty_sequences_ = make_initial_boundaries();
  std::vector<Sequences> generation_starts_{make_initial_boundaries()};
  MemorySize dirty_size_;
  MemorySize frozen_size_;
  std::array<Partition, dirty_partition_count> partitions_;
  size_t next_partition_index_ = 0;  // Of the one that was written back least recently.
  bool is_checkpoint_running_ = false;
  DirtySet frozen_;

  // Entries replaced while frozen. The first `garbage_entry_count_` are of finished checkpoints.
  std::deque<CacheEntryPointer> replaced_entries_;
  size_t replaced_frozen_bytes_ = 0;
  size_t garbage_entry_count_ = 0;
  size_t garbage_bytes_ = 0;
};

}  // namespace hivegraph::storage
