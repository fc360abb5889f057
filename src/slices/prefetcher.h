#pragma once

#include "slices/slice_loader.h"

namespace hivegraph::slices {

// Prepares the slices of leaders: opens them, fills free cache memory with sequential reads, and
// resolves the row counts of tail pages. It evicts only tail pages, and yields to reads that open a
// slice themselves.
class Prefetcher {
 public:
  Prefetcher(StoreCore& core, SliceLoader& loader);

  // Call it after the slices or their roles have changed.
  void wake_worker() { signal_.wake_waiter(); }
  bool is_idle() const { return is_idle_; }

 private:
  Task<> run_worker();
  SliceList choose_slices() const;
  Task<> run_next_stage(std::shared_ptr<Slice> slice);
  Task<> open_slice(std::shared_ptr<Slice> slice);
  Task<> read_pages(std::shared_ptr<Slice> slice, PrefetchStage stage);

  StoreCore& core_;
  SliceLoader& loader_;
  WorkSignal signal_;
  bool is_idle_ = false;
};

}  // namespace hivegraph::slices
