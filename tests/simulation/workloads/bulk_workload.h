#pragma once

#include "simulation/simulated_cluster.h"

namespace hivegraph::simulation {

// Bulk-loads a type of its own from several partitions with duplicates, sometimes after an aborted
// run, while it reads the type. It repeats failed requests, so it ends only after the faults have.
// Checks that no read sees a part of a run, and that every list, index and property is exact.
Task<> run_bulk_loads(SimulatedCluster& cluster);

}  // namespace hivegraph::simulation
