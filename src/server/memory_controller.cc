#include "server/memory_controller.h"

#include <algorithm>

#include "server/allocator.h"
#include "server/host.h"

namespace hivegraph::server {
namespace {

// Page faults limit a thread to about this rate.
constexpr int64_t max_growth_bytes_per_ms = 2 * mebibyte;
constexpr int64_t min_growth_bytes = 64 * kibibyte;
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
      stores_(runtime.get_reactor_count()) {}

void MemoryController::add_store(Reactor& reactor, slices::SliceStore& store) {
  // A sanitizer's allocator holds much memory that no eviction returns.
  if (!can_release_pages() || measure_resident_bytes() == 0) return;
  min_limit_bytes_ = static_cast<int64_t>(store.get_memory_limit_bytes() / 2);
  reactor.post([this, &reactor, &store] { spawn_task(control_store(reactor, store)); });
}

int64_t MemoryController::measure_free_bytes() const {
  return target_bytes_ - static_cast<int64_t>(measure_resident_bytes());
}

// The allocator's free pages are released before each cut. They would otherwise count as the use
// of others, and evicting large values would cause further cuts.
Task<> MemoryController::control_store(Reactor& reactor, slices::SliceStore& store) {
  bool is_releasing = false;
  while (true) {
    const int64_t free_bytes = measure_free_bytes();
    if (free_bytes < -reserve_bytes_ / 2 &&
        std::cmp_greater(store.get_memory_limit_bytes(), min_limit_bytes_)) {
      // Blocking the reactor also stops its allocations.
      release_free_pages();
      resize_store(reactor, store, measure_free_bytes());
    } else if (free_bytes >= 0) {
      resize_store(reactor, store, free_bytes);
    } else if (free_bytes < -reserve_bytes_ / 8 && !std::exchange(is_releasing, true)) {
      release_executor_.submit([&] {
        release_free_pages();
        reactor.post([&] {
          resize_store(reactor, store, measure_free_bytes());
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

// All stores converge to one limit, so those that need less leave the rest to the others.
void MemoryController::resize_store(Reactor& reactor, slices::SliceStore& store,
                                    int64_t free_bytes) {
  StoreState& state = stores_[reactor.get_index()];
  state.size_bytes = static_cast<int64_t>(store.get_memory_bytes());
  int64_t max_size_bytes = 0;
  for (const StoreState& other : stores_)
    max_size_bytes = std::max(max_size_bytes, other.size_bytes.load());
  int64_t limit_bytes = max_size_bytes + (free_bytes / reactor_count_);

  // A full store grows slowly, so that the next checkpoint or rewrite finds the memory that the
  // last one has used.
  const auto old_limit_bytes = static_cast<int64_t>(store.get_memory_limit_bytes());
  if (!store.get_cache().has_room_for(old_limit_bytes / 64)) {
    const int64_t growth_bytes = reserve_bytes_ / reactor_count_ *
                                 ((reactor.get_time() - state.resize_time) / 1ms) /
                                 (reserve_regrowth_duration / 1ms);
    limit_bytes = std::min(limit_bytes, old_limit_bytes + growth_bytes);
  }
  limit_bytes = std::clamp(limit_bytes, min_limit_bytes_,
                           static_cast<int64_t>(store.get_max_memory_limit_bytes()));
  // A new limit costs a pass over all slices.
  if (limit_bytes >= old_limit_bytes && limit_bytes < old_limit_bytes + min_growth_bytes) return;
  state.resize_time = reactor.get_time();
  store.set_memory_limit(limit_bytes);
}

}  // namespace hivegraph::server
