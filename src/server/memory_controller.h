#pragma once

#include <atomic>
#include <vector>

#include "runtime/task.h"
#include "storage/cache.h"

namespace hivegraph::server {

// Gives the caches whatever the rest of the process leaves of the memory limit. Each reactor
// measures the resident memory and sets the capacity of its cache. See journal/memory-control.md.
class MemoryController {
 public:
  MemoryController(Runtime& runtime, size_t limit_bytes);

  // Controls `cache` until the runtime stops. It keeps at least half of its present capacity.
  void add_cache(Reactor& reactor, storage::Cache& cache);

 private:
  struct CacheState {
    std::atomic<int64_t> size_bytes = 0;
    MonotonicTime resize_time;
  };

  Task<> control_cache(Reactor& reactor, storage::Cache& cache);
  // Negative above `target_bytes_`.
  int64_t measure_free_bytes() const;
  void resize_cache(Reactor& reactor, storage::Cache& cache, int64_t free_bytes);

  Executor& release_executor_;
  const int64_t reactor_count_;
  // Absorbs the allocations between two measurements.
  const int64_t reserve_bytes_;
  const int64_t target_bytes_;
  int64_t min_capacity_bytes_ = 0;
  std::vector<CacheState> caches_;  // By reactor index.
};

}  // namespace hivegraph::server
