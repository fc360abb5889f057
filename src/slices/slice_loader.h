#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "slices/store_core.h"

namespace hivegraph::slices {

// Opens slices and loads pages for the reads that lack them. Each request belongs to the miss that
// was last begun. It ends even if its slice is closed, retired or damaged meanwhile.
class SliceLoader {
 public:
  explicit SliceLoader(StoreCore& core) : core_(core) {}

  void begin_miss() { last_miss_ = std::make_shared<Miss>(); }
  void request_opening(const std::shared_ptr<Slice>& slice);
  // A page that is not cached still resolves its row count.
  void request_page(const std::shared_ptr<OpenSlice>& open, uint32_t page, bool should_cache);
  // Keeps the last miss's loads from evicting the pages that its operation has accessed, which it
  // began when PageCache::get_accessed_bytes() was `previous_accessed_bytes`.
  void reserve_cache_for_miss(uint64_t previous_accessed_bytes);
  // Runs `on_loaded` in a later callback, when the requests of the last miss have ended.
  void wait_for_last_miss(Callback<> on_loaded);

 private:
  // What one read is waiting for.
  struct Miss {
    size_t pending_load_count = 0;
    size_t requested_bytes = 0;  // Of the pages that it needs in the cache.
    std::vector<Callback<>> callbacks;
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
  };

  void finish_request(Miss& miss);

  void start_openings();
  Task<> open_slice(std::shared_ptr<Slice> slice);
  Task<absl::Status> build_open_slice(Slice& slice);

  void start_loads();
  void read_on_executor(PageLoad& load);
  void finish_load(PageLoad& load, const absl::StatusOr<std::string_view>& bytes);

  StoreCore& core_;
  std::shared_ptr<Miss> last_miss_;
  std::optional<uint64_t> retry_start_bytes_;  // Set while a callback of a miss runs.
  std::deque<std::shared_ptr<Slice>> queued_openings_;
  absl::flat_hash_map<const Slice*, std::vector<std::shared_ptr<Miss>>> opening_misses_;
  size_t running_opening_count_ = 0;
  absl::flat_hash_map<LoadKey, std::unique_ptr<PageLoad>> loads_;
  std::deque<PageLoad*> queued_loads_;
  size_t running_load_bytes_ = 0;
};

}  // namespace hivegraph::slices
