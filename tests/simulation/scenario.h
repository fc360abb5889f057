#pragma once

#include <initializer_list>

#include "cluster/node_options.h"
#include "graph/graph_options.h"
#include "simulated_runtime/scheduler.h"

namespace hivegraph::simulation {

template <typename Range>
auto& draw_element(Scheduler& scheduler, Range& range) {
  return std::begin(range)[static_cast<ptrdiff_t>(scheduler.draw_below(std::size(range)))];
}

template <typename T>
T draw_choice(Scheduler& scheduler, std::initializer_list<T> choices) {
  return draw_element(scheduler, choices);
}

// The shape and the settings of one seed's cluster. The thresholds are tiny, so that a few hundred
// edges cause splits, merges, evictions, checkpoints, snapshots and relayed reads.
struct Scenario {
  uint32_t replication_factor = 0;
  size_t node_count = 0;
  size_t max_reactor_count = 0;
  size_t frontend_memory_bytes = 0;   // Zero draws a size for each process.
  cluster::NodeOptions node_options;  // Only the settings that all nodes share.
  graph::GraphOptions graph_options;
};

Scenario draw_scenario(Scheduler& scheduler);

}  // namespace hivegraph::simulation
