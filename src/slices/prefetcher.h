#pragma once

#include <array>
#include <deque>

#include "slices/slice_loader.h"

namespace hivegraph::slices {

// Prepares the slices of leaders: opens them, fills free cache memory with sequential reads, and
// resolves the row counts of tail pages. It evicts only tail pages, and yields to reads that open a
// slice themselves.
//
// A slice that already serves reads causes a random read of the disk for most of them, which can
// exceed what the disk serves. Its pages therefore come first, and are not paced.
class Prefetcher {
 public:
  Prefetcher(StoreCore& core, SliceLoader& loader);

  // Call it after the slices or their roles have changed.
  void wake_workers();
  bool is_idle() const;

 private:
  struct Worker {
    WorkSignal signal;
    std::shared_ptr<Slice> slice;  // Null between two stages.
    bool is_idle = false;
  };

  Task<> run_worker(Worker& worker);
  // Returns null if the other workers have all slices that need a prefetch.
  std::shared_ptr<Slice> take_next_slice();
  void choose_slices();
  bool is_available(const std::shared_ptr<Slice>& slice) const;
  Task<> run_next_stage(std::shared_ptr<Slice> slice);
  Task<> open_slice(std::shared_ptr<Slice> slice);
  Task<> yield_to_openings();
  Task<> read_pages(std::shared_ptr<Slice> slice, PrefetchStage stage);

  StoreCore& core_;
  SliceLoader& loader_;
  std::array<Worker, 2> workers_;  // One reads while the other copies.
  std::deque<std::shared_ptr<Slice>> chosen_slices_;
};

}  // namespace hivegraph::slices
