#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/workload.h"

namespace hivegraph::simulation {

// Replaces the leader of a key without its knowledge, while it still reaches a follower. Then
// writes the key, and reads it from routers that still name the old leader. Requires an idle
// cluster without faults, because the leader learns of the new term from its next entry or read
// round.
Task<> read_from_deposed_leader(SimulatedCluster& cluster, KeyValueWorkload& workload);

}  // namespace hivegraph::simulation
