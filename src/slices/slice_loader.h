#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "slices/store_core.h"

namespace hivegraph::slices {

// Opens slices and loads pages for the reads that lack them. Each request belongs to the miss that
// was last begun. It ends even if its slice is closed, retired or damaged meanwhile.
//
// An operation that misses again in its retry needs its earlier pages and slices to stay. If those
// of all such operations do not fit, they would evict each other's forever. The larger ones are
// then suspended until others end. The oldest running one never is, so each completes: if it
// keeps evicting its own pages, the cache grows until it ends.
class SliceLoader {
 public:
  explicit SliceLoader(StoreCore& core) : core_(core) {}

  void begin_miss() { last_miss_ = std::make_shared<Miss>(); }
  void request_opening(const std::shared_ptr<Slice>& slice);
  // A page that is not cached still resolves its row count.
  void request_page(const std::shared_ptr<OpenSlice>& open, uint32_t page, bool should_cache);
  // Keeps the last miss's loads from evicting the pages that its operation has accessed, which it
  // began when PageCache::get_accessed_bytes() was `previous_accessed_bytes`. Returns the size of
  // both.
  size_t reserve_cache_for_miss(uint64_t previous_accessed_bytes);
  // Runs `on_loaded` in a later callback, when the requests of the last miss have ended.
  void wait_for_last_miss(Callback<> on_loaded);
  // While this is set, or a slice is being opened, loads yield a saturated disk.
  void set_prefetching(bool is_prefetching);
  bool has_queued_openings() const { return !queued_openings_.empty(); }

 private:
  // An operation between two attempts.
  struct Waiter {
    Callback<> on_loaded;
    std::shared_ptr<const bool> wait_token;
    uint64_t operation_number;      // Of its first miss.
    uint64_t closed_slice_count;    // At its first miss.
    size_t needed_bytes = 0;        // Zero after the first miss. Otherwise, of its last attempt.
    size_t max_accessed_bytes = 0;  // Of any attempt that has missed a page.
  };
  // Exists while the callback of a waiter runs.
  struct Retry {
    uint64_t operation_number;
    uint64_t closed_slice_count;
    uint64_t start_accessed_bytes;
    size_t max_accessed_bytes;
    bool has_missed = false;
  };
  // What one read is waiting for.
  struct Miss {
    size_t pending_load_count = 0;
    size_t requested_bytes = 0;  // Of the pages that it needs in the cache.
    std::vector<Waiter> waiters;
  };
  // The base is a part of the key because a load keeps it alive. The OpenSlice's address can be
  // reused, but then for the same stored page.
  using LoadKey = std::tuple<const OpenSlice*, const BaseFile*, uint32_t>;
  struct PageLoad {
    size_t get_size_bytes() const { return base->get_table().get_size_bytes(page); }

    LoadKey key;
    std::weak_ptr<OpenSlice> open;
    std::shared_ptr<const BaseFile> base;
    uint32_t page;
    MonotonicTime request_time;
    bool should_cache = false;
    std::vector<std::shared_ptr<Miss>> misses;
    // Set if it was submitted behind so many others that its latency shows the disk's throughput.
    std::optional<MonotonicTime> deep_start_time;
    uint64_t start_round = 0;  // See `completion_round_`.
  };

  void finish_request(Miss& miss);
  // Reserves the pages of the current retry, and returns its part of the budget.
  size_t reserve_for_retry();
  // Returns the new Waiter::max_accessed_bytes of the current retry.
  size_t extend_cache_if_stalled();
  size_t get_retry_budget_bytes() const { return core_.cache.get_capacity_bytes() / 2; }
  bool should_suspend(const Waiter& waiter) const;
  void run_retry(Waiter waiter);
  void resume_waiters();

  void start_openings();
  Task<> open_slice(std::shared_ptr<Slice> slice);
  Task<absl::Status> build_open_slice(Slice& slice, const SliceImage& image);

  size_t count_running_loads() const { return loads_.size() - queued_loads_.size(); }
  bool can_start_load() const;
  void start_loads();
  bool finish_if_cached(PageLoad& load);
  void read_on_executor(PageLoad& load);
  void detect_saturation(const PageLoad& load);
  void finish_load(PageLoad& load, const absl::StatusOr<std::string_view>& bytes);

  StoreCore& core_;
  std::shared_ptr<Miss> last_miss_;
  uint64_t operation_count_ = 0;
  std::optional<Retry> retry_;
  uint64_t extending_operation_number_ = 0;  // The cache's extension ends with this operation.
  // The operations that have missed more than once and are not suspended, and their needed bytes.
  absl::btree_multiset<uint64_t> running_operation_numbers_;
  size_t running_needed_bytes_ = 0;
  absl::btree_multimap<uint64_t, Waiter> suspended_waiters_;  // By operation number.
  std::deque<std::shared_ptr<Slice>> queued_openings_;
  absl::flat_hash_map<const Slice*, std::vector<std::shared_ptr<Miss>>> opening_misses_;
  size_t running_opening_count_ = 0;
  absl::flat_hash_map<LoadKey, std::unique_ptr<PageLoad>> loads_;
  std::deque<PageLoad*> queued_loads_;
  size_t running_load_bytes_ = 0;
  bool is_prefetching_ = false;
  MonotonicTime saturation_end_time_ = MonotonicTime::min();
  uint64_t completion_round_ = 0;  // Counts the milliseconds in which a load has ended.
  MonotonicTime last_completion_time_;
};

}  // namespace hivegraph::slices
