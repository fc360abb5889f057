// Writes and point reads of edges. Each records its outcome in the histories of its edges.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/graph_model.h"

namespace hivegraph::simulation {

Task<> add_edge(SimulatedCluster& cluster, GraphModel& model, TrackedEdge& edge);
Task<> add_edges(SimulatedCluster& cluster, GraphModel& model, std::vector<TrackedEdge*> edges);
Task<> remove_edge(SimulatedCluster& cluster, TrackedEdge& edge);
// Records nothing, because a repair must not change an edge of a cluster that lost no data.
Task<> repair_edge(SimulatedCluster& cluster, GraphModel& model, TrackedEdge& edge);
Task<> get_edge(SimulatedCluster& cluster, TrackedEdge& edge);
// Reads the existence of some of the edges of `list`.
Task<> check_edges(SimulatedCluster& cluster, const TrackedList& list);
// Removes most of `list` and later adds it again, so that blocks and sub-partitions merge.
Task<> churn_list(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list);

}  // namespace hivegraph::simulation
