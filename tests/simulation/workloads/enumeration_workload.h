// The reads with which `backup`, `export` and `verify` find all data.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/graph_model.h"

namespace hivegraph::simulation {

// Enumerates the vertices of a random partition that includes `list`. A vertex may be omitted only
// if each of its edges was absent at some time.
Task<> scan_vertices(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list);

// Reads the edge index of the forward list `list`. The index shows undecided writes, so only the
// entries of edges that can have none are recorded.
Task<> scan_index(SimulatedCluster& cluster, const TrackedList& list);

// Scans every forward list that an enumeration finds, with properties, as `backup` does. Records
// the result for each edge as one read that lasts for the whole backup: an unchanged edge must be
// exact, and a changed one in a state that it had meanwhile.
Task<> back_up_edges(SimulatedCluster& cluster, GraphModel& model);

}  // namespace hivegraph::simulation
