#pragma once

#include <atomic>
#include <vector>

#include "runtime/task.h"
#include "slices/slice_store.h"

namespace hivegraph::server {

// Gives the slice stores whatever the rest of the process leaves of the memory limit. Each reactor
// measures the resident memory and sets the limit of its store. See journal/memory-control.md.
class MemoryController {
 public:
  MemoryController(Runtime& runtime, size_t limit_bytes);

  // Controls `store` until the runtime stops. It keeps at least half of its present limit.
  void add_store(Reactor& reactor, slices::SliceStore& store);

 private:
  struct StoreState {
    std::atomic<int64_t> size_bytes = 0;
    MonotonicTime resize_time;
  };

  Task<> control_store(Reactor& reactor, slices::SliceStore& store);
  // Negative above `target_bytes_`.
  int64_t measure_free_bytes() const;
  void resize_store(Reactor& reactor, slices::SliceStore& store, int64_t free_bytes);

  Executor& release_executor_;
  const int64_t reactor_count_;
  // Absorbs the allocations between two measurements.
  const int64_t reserve_bytes_;
  const int64_t target_bytes_;
  int64_t min_limit_bytes_ = 0;
  std::vector<StoreState> stores_;  // By reactor index.
};

}  // namespace hivegraph::server
