#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/workload.h"

namespace hivegraph::simulation {

// Crashes all but one of a shard's nodes under load, runs `shard recover` and repairs the edges.
// Then empties the data and its histories, and restarts the old nodes under load, so that any
// answer from a superseded replica violates a history. Requires a repaired cluster without faults.
// `removes_edges_first` tries to remove about half of the edges before the repair. Those that are
// not refused must stay absent, and a refusal must change no copy.
Task<> recover_from_lost_majority(SimulatedCluster& cluster, Workload& workload,
                                  bool removes_edges_first);

}  // namespace hivegraph::simulation
