#pragma once

#include "simulation/simulated_cluster.h"

namespace hivegraph::simulation {

// Reads the losses of every shard of the graph and then ends them, as `verify --repair` does after
// it has resolved every edge. Returns their number, or the first error.
Task<absl::StatusOr<size_t>> end_losses(SimulatedCluster& cluster);

// Ends all losses of a cluster without faults. There must be none unless a repair is due.
Task<> finish_repair(SimulatedCluster& cluster);

}  // namespace hivegraph::simulation
