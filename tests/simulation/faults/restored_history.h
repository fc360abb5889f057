// Restores that leave no trace in the files, or that bring back another history. Each requires a
// repaired cluster without other faults, and must lose no acknowledged write.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/workload.h"

namespace hivegraph::simulation {

// While one node lags, all nodes crash under load. The block device of another is rolled back, and
// they all start together.
Task<> roll_back_block_device(SimulatedCluster& cluster, Workload& workload);

// Runs copies of all disks as a restore test, and later gives one node its copy from that test.
Task<> restore_forked_disk(SimulatedCluster& cluster, Workload& workload);

}  // namespace hivegraph::simulation
