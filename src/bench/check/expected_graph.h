// Everything that the driver knows about the graph in the store.
#pragma once

#include "bench/check/add_history.h"
#include "bench/check/write_planner.h"

namespace hivegraph::bench {

// Shared by the driver's threads, and kept across the runs of one process.
struct ExpectedGraph {
  ExpectedGraph(const GraphModel& model, Store& store, ClientIdentity client,
                uint64_t tracking_interval)
      : model(model), planner(model, store, client), history(tracking_interval) {}

  const GraphModel& model;
  WritePlanner planner;
  AddHistory history;
  // A read sent before this time need not return the edges of the extra accounts.
  std::atomic<Clock::time_point> extra_edges_loaded_time = Clock::time_point::min();
  // The operations that all threads have created, which they add in batches.
  alignas(64) std::atomic<uint64_t> operation_count = 0;
};

}  // namespace hivegraph::bench
