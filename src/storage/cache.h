#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/runtime.h"
#include "storage/cache/cache_entry.h"
#include "storage/cache/cache_loader.h"
#include "storage/cache/cache_table.h"
#include "storage/cache/dirty_tracker.h"
#include "storage/cache/eviction_policy.h"
#include "storage/engine.h"

namespace hivegraph::storage {

struct CacheStatistics {
  size_t capacity_bytes = 0;
  size_t used_bytes = 0;        // Includes all overhead.
  size_t dirty_bytes = 0;       // Of the values that no checkpoint has begun to write back.
  size_t checkpoint_bytes = 0;  // Held by the checkpoint in progress.
  size_t pending_load_count = 0;
  uint64_t hit_count = 0;
  uint64_t load_count = 0;
  uint64_t preload_count = 0;
  uint64_t patch_count = 0;  // Changes of values that were not cached.
  // Net growth of the stored keys and values. A write of an uncached key counts it as absent.
  int64_t net_written_bytes = 0;
};

// Identifies the moment at which a read of the engine began.
struct CacheVersion {
  CacheGeneration generation = 0;
  uint64_t checkpoint_count = 0;
};

// What the engine lacks of one key: its value, or else a patch of the engine's value.
struct UnsavedChange {
  std::optional<std::string_view> value;
  std::string patch;
  size_t frozen_patch_bytes = 0;  // The prefix of `patch` that the running checkpoint writes.

  bool is_empty() const { return !value && patch.empty(); }
};

// Follows the changes of a cache. During a call it may use only the cache's const members.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  // Precedes each change of a value.
  virtual void on_write(std::string_view key) = 0;
  // Precedes finish_checkpoint().
  virtual void on_checkpoint_committed() = 0;
  // Counts toward the cache's capacity.
  virtual size_t get_used_bytes() const = 0;
};

// One reactor's bounded, scan-resistant write-back cache of an engine. Not thread-safe, and no call
// blocks. As in the engine, an empty value stands for an absent key.
//
// Eviction runs in callbacks of its own and skips dirty values. A returned view is therefore valid
// until its key is written or the caller returns to the reactor. It also skips the values found
// or loaded within a few times the duration of a load, even if they exceed the capacity, so an
// operation that is retried after each of its loads completes with a cache of any size.
class Cache {
 public:
  // Loads run on `load_executor`. `on_loaded` runs after each batch. A failed load stops the node,
  // unless it returned DataLoss.
  Cache(Runtime& runtime, Reactor& reactor, Engine& engine, Executor& load_executor,
        size_t capacity_bytes, Callback<> on_loaded);
  // `listener` receives the key of each load that has ended, whether or not its value was cached.
  void set_load_listener(Callback<std::string_view> listener) {
    load_listener_ = std::move(listener);
  }
  // `listener` runs before `on_loaded` if a load has returned DataLoss. The key stays uncached.
  void set_damage_listener(Callback<> listener) { damage_listener_ = std::move(listener); }

  // Returns the value, or starts a load (one at a time for each key) and returns nullopt. A clean
  // value whose load or write began before `min_generation` counts as uncached. No load starts
  // while too many are pending: repeat the call after `on_loaded` and after each checkpoint. A key
  // that Engine::may_contain() excludes needs no load.
  std::optional<std::string_view> find(std::string_view key, CacheGeneration min_generation);
  // Whether the load listener will receive `key`.
  bool is_loading(std::string_view key) const;

  // Brings the cached values of `keys` into the processor's cache, overlapping the memory accesses.
  // Of a value above 2 KiB, it covers the first 512 bytes and, up to 8 KiB, the last 1,536.
  void prefetch(std::span<const std::string_view> keys);

  // Caches a value that was read from the engine after get_version() returned `version`, unless the
  // key has one as recent. Returns false if a checkpoint has finished since, which can have
  // outdated the value.
  bool preload(std::string_view key, std::string_view value, CacheVersion version);
  CacheVersion get_version() const { return {generation_, checkpoint_count_}; }

  // Changes part of a value and returns the new value. find() must have returned the value, or
  // put() set it, since the caller last returned to the reactor. The inserted bytes must lie
  // elsewhere.
  std::string_view splice(std::string_view key, const Splice& splice);

  // Sets a value whether or not it is cached. Supersedes a load in progress.
  void put(std::string_view key, std::string_view value);

  // Starts the memory accesses that apply_changes() will make for uncached values.
  void prefetch_changes(std::string_view change_list) const;
  // Applies a change list without loading any value: the changes of an uncached value reach the
  // engine as a patch. A change that creates or empties a value must replace it.
  void apply_changes(std::string_view change_list, CacheGeneration min_generation);

  // For RangeReader. DirtyTracker documents the last four.
  void set_observer(CacheObserver* observer) { observer_ = observer; }
  UnsavedChange read_unsaved_change(std::string_view key) const;
  bool is_committing_patches() const { return dirty_tracker_.is_committing_patches(); }
  UnsavedKeyCursor open_unsaved_keys() const { return dirty_tracker_.open_unsaved_keys(); }
  bool visit_unsaved_keys(UnsavedKeyCursor& cursor, KeyVisitor visit) const {
    return dirty_tracker_.visit_frozen_keys(cursor, visit) &&
           dirty_tracker_.visit_dirty_keys(cursor, visit);
  }
  bool visit_frozen_keys(UnsavedKeyCursor& cursor, KeyVisitor visit) const {
    return dirty_tracker_.visit_frozen_keys(cursor, visit);
  }

  // Starts and returns a new generation. The first generation is zero.
  CacheGeneration advance_generation();

  // Freezes dirty values, until the rest is within `limits`, in constant time; a later write copies
  // its value first. One checkpoint runs at a time. Call finish_checkpoint() once it has committed.
  DirtySet& begin_checkpoint(const WriteBackLimits& limits = {});
  void finish_checkpoint();

  void set_eviction_hints(EvictionHints hints) { eviction_policy_.set_hints(std::move(hints)); }
  void reset_eviction_statistics() { eviction_policy_.reset_statistics(); }
  // Has no effect beyond `max_capacity_ratio` times the initial capacity. The cache shrinks in
  // short steps, unless shrink_to_capacity() does so at once, which invalidates all views.
  void set_capacity(size_t capacity_bytes);
  void shrink_to_capacity();
  // The least capacity that needs no eviction.
  size_t get_required_bytes() const;
  bool has_free_space() const { return get_required_bytes() < statistics_.capacity_bytes / 8 * 7; }

  // `size_bytes` is that of all the keys and values that this cache is used for.
  void set_stored_size(uint64_t size_bytes) { stored_size_bytes_ = size_bytes; }
  // Whether they do not all fit.
  bool is_full() const {
    return stored_size_bytes_ > statistics_.capacity_bytes / 8 * 7 ||
           (has_evicted_ && statistics_.used_bytes >= statistics_.capacity_bytes / 2);
  }
  const CacheStatistics& get_statistics() const { return statistics_; }

 private:
  uint64_t hash_key(std::string_view key) const;
  void prefetch_indexes(std::string_view key) const;  // The table, and that of the patches.
  bool is_current(const CacheEntry& entry, CacheGeneration min_generation) const {
    return dirty_tracker_.has_generation(entry, min_generation) || !dirty_tracker_.is_clean(entry);
  }

  std::optional<std::string_view> handle_miss(std::string_view key, uint64_t hash);
  // Returns null if a write has superseded the load, even if the key is loading again.
  CacheSlot* find_loading_slot(std::string_view key, uint64_t hash, const LoadBatch& batch);
  void install_values(const LoadBatch& batch);
  void install_value(std::string_view key, std::string_view value, const LoadBatch& batch);
  void finish_load(std::string_view key);
  // Applies the key's patches to a value of the engine. Returns null if the value may include some.
  CacheEntryPointer create_loaded_entry(std::string_view key, uint64_t hash, std::string_view value,
                                        CacheGeneration generation);

  // Whether a change should reach the engine as a patch, instead of making its value dirty.
  bool should_patch_value(size_t size_bytes);
  // Gives `slot` an entry with the changed value.
  void apply_splice(CacheSlot& slot, const Splice& splice);

  void update_memory_statistics();
  size_t get_excess_bytes() const;
  void request_maintenance();
  void run_maintenance();
  // Returns whether work may remain.
  bool run_maintenance_step();
  // Returns true if there may be more to free.
  bool free_memory(size_t max_entry_count);
  // Moves about `max_entry_count` entries. Returns true if there may be more to move.
  bool compact_heap(size_t max_entry_count);
  // Skips the cells that are free.
  void visit_slots_of_cells(std::span<const CacheEntry* const> cells,
                            absl::FunctionRef<void(CacheSlot&)> visit);
  void move_entry(CacheSlot& slot, bool stays_writable);

  Reactor& reactor_;
  const Engine& engine_;
  uint64_t hash_seed_;  // Random, so that clients cannot choose keys that collide.
  size_t max_capacity_bytes_;
  size_t max_pending_load_count_;
  size_t min_patched_value_bytes_;
  Callback<> on_loaded_;
  Callback<std::string_view> load_listener_;
  Callback<> damage_listener_;
  CacheObserver* observer_ = nullptr;
  CacheGeneration generation_ = 0;
  uint64_t checkpoint_count_ = 0;
  CacheStatistics statistics_;

  EntryHeap heap_;
  CacheTable table_;
  DirtyTracker dirty_tracker_;
  EvictionPolicy eviction_policy_;
  CacheLoader loader_;

  // The keys with patches whose loads began since the last finished checkpoint.
  std::vector<std::string> patched_load_keys_;
  // Patched copies of frozen entries. They stay pinned, but the checkpoint does not read them.
  absl::flat_hash_set<const CacheEntry*> frozen_copies_;
  bool has_evicted_ = false;
  uint64_t stored_size_bytes_ = 0;

  // A round of the eviction policy lasts until as many loads have ended as were pending at its
  // start, or until they have added so many bytes that protecting them would exceed the capacity.
  size_t remaining_round_load_count_ = 0;
  size_t round_loaded_bytes_ = 0;

  std::unique_ptr<Timer> maintenance_timer_;
  bool is_maintenance_deferred_ = false;
  size_t allocation_count_ = 0;  // Since maintenance was requested.
};

}  // namespace hivegraph::storage
