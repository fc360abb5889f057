// Merges, intersections and counts. Like a page, each reply is recorded in the history of every
// edge whose presence or absence it implies.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/graph_model.h"

namespace hivegraph::simulation {

// Returns all links, or a random time window that is not empty.
graph::LinkRange draw_window(SimulatedCluster& cluster, GraphModel& model);

// Scans the merge of `list` with random lists of the same direction.
Task<> merge_lists(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list);
// Returns the neighbors if the scan reached its end.
Task<std::optional<std::vector<graph::VertexId>>> scan_intersection(
    SimulatedCluster& cluster, const GraphModel& model, graph::IntersectionRequest request);
// Scans the intersection of `list` with a random list.
Task<> intersect_lists(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list);

Task<Outcome<uint64_t>> count_links(SimulatedCluster& cluster, const TrackedList& list,
                                    graph::LinkRange range);
// Counts a range that can hold only the link of `edge`, which must be in `list`.
Task<> count_edge_link(SimulatedCluster& cluster, const TrackedList& list, TrackedEdge& edge);

}  // namespace hivegraph::simulation
