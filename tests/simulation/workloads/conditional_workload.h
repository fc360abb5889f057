// Conditional writes of edges. See docs/conditional-writes.md for the promises that they check.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/graph_model.h"

namespace hivegraph::simulation {

// Draws conditions for a write of `edge`. It records the result in the history of that edge, and
// what the result says about each guard in the history of the guard.
Task<> write_conditionally(SimulatedCluster& cluster, GraphModel& model, TrackedEdge& edge);

// Races a guard against a removal, two guards against each other, or adds against a limit. It uses
// new vertices of a type that no other workload has.
Task<> run_conditional_race(SimulatedCluster& cluster);

}  // namespace hivegraph::simulation
