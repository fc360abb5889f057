// Checks for the time after the faults have ended. Each aborts with a description of a violation.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/workload.h"

namespace hivegraph::simulation {

// Waits until every node serves and every shard is available and fully replicated.
Task<> wait_for_repair(SimulatedCluster& cluster);

// Requires that writes have been quiet for `settlement_timeout`. Reads every edge and key, in both
// directions, in the index and by a backup, and compares degrees with scans. No request may fail.
Task<> check_settled_state(SimulatedCluster& cluster, Workload& workload);

// Writes every edge and key, which an abandoned intent would prevent. No request may fail.
Task<> check_writes_succeed(SimulatedCluster& cluster, Workload& workload);

Task<> check_replica_checksums(SimulatedCluster& cluster);

void check_histories(Workload& workload);

}  // namespace hivegraph::simulation
