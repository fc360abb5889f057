// Reads of index entries and properties.
#pragma once

#include <optional>
#include <span>

#include "graph/service/fetcher.h"

namespace hivegraph::graph {

// See GraphService::get_edge.
void read_edge(Fetcher& fetcher, const EdgeId& edge, size_t credit_bytes, MonotonicTime deadline,
               ResultCallback<std::optional<EdgeValue>> on_done);

// See GraphService::get_edge_time.
void read_edge_time(Fetcher& fetcher, const EdgeId& edge, MonotonicTime deadline,
                    ResultCallback<std::optional<uint64_t>> on_done);

struct NeighborEdgeRead {
  ListId list;
  std::span<const VertexId> neighbors;  // Not empty. Copied.
  MonotonicTime deadline;
  ResultCallback<std::span<const uint8_t>> on_done;  // As for GraphService::check_edges.
};

// Sends one request to each shard, and then one for each edge that its shard left undetermined.
void read_neighbor_edges(Fetcher& fetcher, kv::Router& router, NeighborEdgeRead read);

}  // namespace hivegraph::graph
