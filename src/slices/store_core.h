#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>

#include "runtime/core_scheduler.h"
#include "slices/slice.h"
#include "slices/store_options.h"

namespace hivegraph::slices {

inline double compute_ratio(uint64_t numerator, uint64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(std::max<uint64_t>(denominator, 1));
}

// Deltas cost reads and the index by their count, but rewrites by their bytes. So a slice of large
// rows may have more deltas for each byte of its base, by this factor from 1.5 to 8.
double get_row_weight(const SliceImage& image);

// The bounds that follow from the options and the current memory limit.
struct StoreLimits {
  explicit StoreLimits(const SliceStoreOptions& options)
      : memory_bytes(options.memory_bytes),
        slice{.max_base_bytes = std::min(options.max_slice_bytes, memory_bytes / 8),
              .max_fence_bytes = std::min(memory_bytes / 32, SliceLimits().max_fence_bytes)},
        max_slice_delta_bytes(std::min(slice.max_base_bytes / 4, memory_bytes / 32)),
        batch_bytes(std::clamp(memory_bytes / 256, block_size_bytes, mebibyte)) {}

  // A checkpoint is due at this many unsaved bytes, and the store is overloaded at four times that.
  size_t get_unsaved_limit_bytes() const { return memory_bytes / 32; }
  // Rewrites keep the indexed deltas below this.
  size_t get_index_limit_bytes() const { return memory_bytes / 6; }
  // Beyond this, the least recently read slices are closed.
  size_t get_open_limit_bytes() const { return memory_bytes / 2; }
  // No read needs the deltas of a bulk load in memory, so more of them can share the cost of a
  // rewrite. See journal/bulk-import-server.md.
  size_t get_bulk_budget_bytes() const { return memory_bytes / 2; }
  size_t get_load_limit_bytes() const { return std::min(memory_bytes / 128, 2 * mebibyte); }

  // The size by which the slice adds to the delta budget. With deltas, it includes the fixed cost
  // of a rewrite, so that tiny slices are seldom rewritten.
  uint64_t get_weighted_base_bytes(const SliceImage& image) const;
  // A slice with more deltas is rewritten. It is at least `max_slice_delta_bytes`.
  uint64_t get_delta_limit_bytes(const SliceImage& image) const;

  size_t memory_bytes;
  SliceLimits slice;
  size_t max_slice_delta_bytes;  // Of a slice of small rows.
  size_t batch_bytes;            // Of one background read or write.
};

// The state that the parts of one SliceStore share: its shards, its cache and its memory budget.
class StoreCore {
 public:
  StoreCore(Reactor& reactor, SliceDirectory& directory, const SliceStoreOptions& options);
  StoreCore(const StoreCore&) = delete;
  ~StoreCore();

  // `visit` must not add or remove a slice.
  void visit_slices(absl::FunctionRef<void(const std::shared_ptr<Slice>&)> visit) const;

  // Schedules update_usage() once enough has accumulated. It frees nothing before it returns.
  void record_growth(size_t memory_bytes) {
    growth_bytes_ += memory_bytes;
    if (growth_bytes_ >= max_growth_bytes_) schedule_usage_update();
  }
  void schedule_usage_update();
  // Recomputes `usage`, closes slices if they need too much, and gives the rest to the cache.
  void update_usage();
  // Keeps room for an operation that needs `size_bytes` of pages at once, up to half of the memory.
  void reserve_cache_bytes(size_t size_bytes);
  // Keeps the cache at this capacity or more, even beyond the memory limit. Zero ends that.
  void set_extended_cache_bytes(size_t size_bytes);
  void record_slice_read(Slice& slice) {
    retried_slice_count += slice.last_read_number <= read_count_before_retry ? 1 : 0;
    slice.last_read_number = ++read_count;
    if (is_retrying_oldest) slice.pin_number = pin_number;
  }
  // Lets the room for past operations shrink.
  void decay_reservations();
  size_t get_memory_bytes() const;
  uint64_t get_delta_budget_bytes() const;
  // The size of the next background read or write. At most `limits.batch_bytes`.
  size_t get_batch_bytes(std::optional<WorkClass> work_class) const;
  // Of the deltas of bulk loads, or of the others, to their budget.
  double get_budget_ratio(bool is_bulk) const;
  bool should_prefetch(const Slice& slice) const;
  bool is_bulk_loading() const { return reactor.get_time() < bulk_load_end_time; }
  // 0 while the deltas are within their budgets, and 1 once writes should wait for rewrites.
  double get_backlog() const { return std::clamp(get_excess_ratio(), 0.0, 1.0); }

  // At a full backlog, writes may add slightly fewer deltas than the running rewrite has folded
  // meanwhile. They then follow its steps, instead of waiting for its end.
  bool must_wait_for_rewrites() const {
    return is_stalled_ || (is_throttled_ && write_credit_bytes_ <= 0);
  }
  void record_applied_bytes(size_t size_bytes) {
    usage.delta_bytes += size_bytes;
    usage.unsaved_bytes += size_bytes;
    if (is_throttled_) write_credit_bytes_ -= static_cast<int64_t>(size_bytes);
    record_growth(size_bytes);
  }
  void record_folded_bytes(uint64_t size_bytes);

  // Stops the node after a fatal error, or marks the shard of `slice` as damaged after DataLoss.
  void report_error(const absl::Status& status, const Slice* slice);
  // For files that only the committed manifest may still need.
  void record_obsolete_bytes(uint64_t size_bytes);

  // Runs `step` in a later callback. With a `work_class`, it also waits for that class's CPU share.
  Task<> run_step(std::optional<WorkClass> work_class, absl::FunctionRef<void()> step);

  Reactor& reactor;
  SliceDirectory& directory;
  const SliceStoreOptions options;
  StoreLimits limits;
  StoreMetrics metrics;
  StoreUsage usage;
  PageCache cache;
  absl::btree_map<ShardId, std::unique_ptr<ShardRows>> shards;
  uint64_t read_count = 0;
  uint64_t read_count_at_last_sweep = 0;
  uint64_t read_count_at_previous_sweep = 0;  // The last one can have been an instant ago.
  // Until then, further batches of a bulk load are expected.
  MonotonicTime bulk_load_end_time = MonotonicTime::min();
  // The distinct slices that have been read since the last retry of an operation began.
  size_t retried_slice_count = 0;
  uint64_t read_count_before_retry = 0;
  // That of the oldest operation that has missed repeatedly, or zero. Its retries copy it to the
  // slices that they read, which are then not closed for lack of memory.
  uint64_t pin_number = 0;
  bool is_retrying_oldest = false;
  // The most slices that a recent read had reached when it missed. It needs all of them open again.
  size_t max_missed_slice_count = 1;
  // Each waiting operation holds a copy. A sweep replaces it, and so sees when those have retried.
  std::shared_ptr<const bool> wait_token = std::make_shared<const bool>();

  uint64_t obsolete_bytes = 0;
  MonotonicTime first_obsolete_time;

  Callback<> on_usage_updated;
  Callback<ShardId, const absl::Status&> on_damage;
  absl::AnyInvocable<bool(ShardId)> should_repair_chunks;  // Can be null.

 private:
  void close_excess_slices();
  size_t get_uncached_bytes() const;
  double get_excess_ratio() const;  // The backlog without its bounds.
  void update_throttle();

  size_t reserved_cache_bytes_ = 0;
  size_t extended_cache_bytes_ = 0;
  size_t growth_bytes_ = 0;
  size_t max_growth_bytes_ = 0;
  bool is_update_scheduled_ = false;
  bool is_throttled_ = false;
  bool is_stalled_ = false;         // No credit counts. This bounds what abandoned rewrites grant.
  int64_t write_credit_bytes_ = 0;  // Zero unless `is_throttled_`.
};

// Lets one coroutine sleep until there may be work for it.
class WorkSignal {
 public:
  explicit WorkSignal(Reactor& reactor) : reactor_(reactor) {}

  Task<> wait_for_work();
  // The waiter continues in a later callback. Without one, this does nothing.
  void wake_waiter() {
    if (waiter_) reactor_.post(std::exchange(waiter_, nullptr));
  }

 private:
  Reactor& reactor_;
  Callback<> waiter_;
};

}  // namespace hivegraph::slices
