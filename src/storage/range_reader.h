#pragma once

#include <list>
#include <map>
#include <memory>

#include "runtime/task.h"
#include "storage/scan/deleted_ranges.h"
#include "storage/scan/merged_snapshot.h"
#include "storage/scan/unsaved_key_index.h"

namespace hivegraph::storage {

// Creates ordered views that merge a cache's unsaved changes with its engine, without a checkpoint.
//
// The cache does not order its keys, so a sweep of all unsaved keys, in short steps, finds those of
// a range. Writes pay for ordering only in ranges that were scanned recently. See
// journal/merged-scans.md. Runs on the cache's reactor.
class RangeReader final : private CacheObserver {
 public:
  using SnapshotPointer = std::shared_ptr<const EngineSnapshot>;

  struct PrefixLimits {
    size_t max_key_count = 1;
    size_t max_size_bytes = 1;
  };

  RangeReader(Reactor& reactor, Engine& engine, Cache& cache, size_t cache_capacity_bytes);
  ~RangeReader() override { cache_.set_observer(nullptr); }

  // Returns `range` exactly as it is when the task starts. Without a `digest`, it returns null if
  // the copies of unsaved values that all snapshots hold exceed their share of the cache. Only the
  // cache's checkpoints may change the range in the engine until the task ends.
  Task<SnapshotPointer> create_snapshot(KeyRange range, ValueDigest digest = nullptr) {
    return create_shared_snapshot({std::move(range)}, digest);
  }
  // The same for disjoint `ranges`, with one sweep.
  Task<SnapshotPointer> create_shared_snapshot(std::vector<KeyRange> ranges, ValueDigest digest);

  // Returns `range` as it is when the task ends, and first shortens it until its unsaved keys are
  // within `limits`. Calls with the same `enclosing_range` share one sweep.
  Task<SnapshotPointer> create_prefix_snapshot(KeyRange enclosing_range, KeyRange& range,
                                               PrefixLimits limits, ValueDigest digest = nullptr);

  DeletedRanges& get_deleted_ranges() { return deleted_ranges_; }

 private:
  struct IndexedRange {
    KeyRange range;
    UnsavedKeyIndex keys;
    bool is_complete = false;
    bool is_used = true;  // Since the last check for expiry.
    size_t sweep_work = 0;
    size_t write_work = 0;  // Since the last use.
    std::vector<Callback<>> waiters;
  };

  // Fills either `index` or `snapshot`.
  struct Sweep {
    std::vector<KeyRange> ranges;  // Ascending.
    UnsavedKeyCursor cursor;
    std::shared_ptr<IndexedRange> index;
    std::shared_ptr<MergedSnapshot> snapshot;  // Reset if it exceeds the memory limit.
    bool has_digest = false;
    // The base is taken when the running checkpoint finishes, and so includes its patches.
    bool awaits_base = false;
    Callback<SnapshotPointer> on_done;
  };

  void on_write(std::string_view key) override;
  void on_checkpoint_committed() override;
  size_t get_used_bytes() const override { return index_bytes_ + *snapshot_bytes_; }

  std::shared_ptr<IndexedRange> open_index(KeyRange range);
  // Runs `update` on the keys of `index`, and accounts for their memory.
  auto update_index(IndexedRange& index, auto update);
  void expire_indexes();

  // Returns the work, in units of one visited key.
  size_t collect_key(Sweep& sweep, std::string_view key);
  // Returns whether `sweep` has visited all keys.
  bool advance_sweep(Sweep& sweep);
  void run_step();

  Reactor& reactor_;
  Engine& engine_;
  Cache& cache_;
  const size_t max_step_work_;
  const size_t max_snapshot_bytes_;
  std::shared_ptr<std::atomic<size_t>> snapshot_bytes_ = std::make_shared<std::atomic<size_t>>();
  size_t index_bytes_ = 0;
  // Disjoint, by their ends.
  std::map<std::string, std::shared_ptr<IndexedRange>, std::less<>> indexes_;
  std::vector<std::shared_ptr<IndexedRange>> expired_indexes_;
  std::list<Sweep> sweeps_;
  std::vector<Callback<>> checkpoint_waiters_;
  DeletedRanges deleted_ranges_;
  MonotonicTime step_end_time_;
  std::unique_ptr<Timer> step_timer_;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace hivegraph::storage
