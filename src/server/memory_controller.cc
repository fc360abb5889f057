#include "server/memory_controller.h"

#include <algorithm>

#include "server/allocator.h"
#include "server/host.h"

namespace hivegraph::server {
namespace {

// Page faults limit a thread to about this rate.
constexpr int64_t max_growth_bytes_per_ms = 2 * mebibyte;
constexpr Duration min_measurement_interval = 4ms;
constexpr Duration max_measurement_interval = 250ms;
constexpr Duration reserve_regrowth_duration = 30s;

int64_t compute_reserve_bytes(size_t limit_bytes, size_t reactor_count) {
  return static_cast<int64_t>(((16 + (2 * reactor_count)) * mebibyte) + (limit_bytes / 32));
}

}  // namespace

MemoryController::MemoryController(Runtime& runtime, size_t limit_bytes)
    : release_executor_(runtime.create_executor("memory", 1, Runtime::JobPriority::Foreground)),
      reactor_count_(static_cast<int64_t>(runtime.get_reactor_count())),
      reserve_bytes_(compute_reserve_bytes(limit_bytes, runtime.get_reactor_count())),
      target_bytes_(static_cast<int64_t>(limit_bytes) - reserve_bytes_),
      caches_(runtime.get_reactor_count()) {}

void MemoryController::add_cache(Reactor& reactor, storage::Cache& cache) {
  // A sanitizer's allocator holds much memory that no eviction returns.
  if (!can_release_pages() || measure_resident_bytes() == 0) return;
  min_capacity_bytes_ = static_cast<int64_t>(cache.get_statistics().capacity_bytes / 2);
  reactor.post([this, &reactor, &cache] { spawn_task(control_cache(reactor, cache)); });
}

int64_t MemoryController::measure_free_bytes() const {
  return target_bytes_ - static_cast<int64_t>(measure_resident_bytes());
}

// The allocator's free pages are released before each cut. They would otherwise count as the use
// of others, and evicting large values would cause further cuts.
Task<> MemoryController::control_cache(Reactor& reactor, storage::Cache& cache) {
  bool is_releasing = false;
  while (true) {
    const int64_t free_bytes = measure_free_bytes();
    if (free_bytes < -reserve_bytes_ / 2 &&
        std::cmp_greater(cache.get_statistics().capacity_bytes, min_capacity_bytes_)) {
      // Blocking the reactor also stops its allocations.
      release_free_pages();
      resize_cache(reactor, cache, measure_free_bytes());
      cache.shrink_to_capacity();
    } else if (free_bytes >= 0) {
      resize_cache(reactor, cache, free_bytes);
    } else if (free_bytes < -reserve_bytes_ / 8 && !std::exchange(is_releasing, true)) {
      release_executor_.submit([&] {
        release_free_pages();
        reactor.post([&] {
          resize_cache(reactor, cache, measure_free_bytes());
          is_releasing = false;
        });
      });
    }
    const Duration safe_interval =
        1ms * ((free_bytes + reserve_bytes_) / reactor_count_ / max_growth_bytes_per_ms);
    co_await sleep_for(
        reactor, std::clamp(safe_interval, min_measurement_interval, max_measurement_interval));
  }
}

// All caches converge to one capacity, so those that need less leave the rest to the others. A
// cache's size includes what it has yet to return, so repeating a cut does not deepen it.
void MemoryController::resize_cache(Reactor& reactor, storage::Cache& cache, int64_t free_bytes) {
  CacheState& state = caches_[reactor.get_index()];
  const storage::CacheStatistics& statistics = cache.get_statistics();
  state.size_bytes =
      static_cast<int64_t>(std::max(cache.get_required_bytes(), statistics.used_bytes));
  int64_t max_size_bytes = 0;
  for (const CacheState& other : caches_)
    max_size_bytes = std::max(max_size_bytes, other.size_bytes.load());
  int64_t capacity_bytes = max_size_bytes + (free_bytes / reactor_count_);

  // A full cache grows slowly, so that the next checkpoint or compaction finds the memory that the
  // last one has used.
  const Duration elapsed =
      reactor.get_time() - std::exchange(state.resize_time, reactor.get_time());
  if (!cache.has_free_space()) {
    const int64_t growth_bytes =
        reserve_bytes_ / reactor_count_ * (elapsed / 1ms) / (reserve_regrowth_duration / 1ms);
    capacity_bytes =
        std::min(capacity_bytes, static_cast<int64_t>(statistics.capacity_bytes) + growth_bytes);
  }
  cache.set_capacity(std::max(capacity_bytes, min_capacity_bytes_));
}

}  // namespace hivegraph::server
