// Everything that the driver knows about the graph in the store.
#pragma once

#include <utility>
#include <vector>

#include "bench/check/add_history.h"
#include "bench/check/write_planner.h"

namespace hivegraph::bench {

// Shared by the driver's threads, and kept across the runs of one process.
struct ExpectedGraph {
  ExpectedGraph(const GraphModel& model, Store& store, ClientIdentity client,
                uint64_t tracking_interval, std::vector<uint64_t> hot_vertices = {})
      : model(model),
        planner(model, store, client),
        history(tracking_interval, std::move(hot_vertices)) {}

  const GraphModel& model;
  WritePlanner planner;
  AddHistory history;
  // The edges of the extra accounts are being loaded, so a read need not return them yet.
  bool is_loading_extra_edges = false;
};

}  // namespace hivegraph::bench
