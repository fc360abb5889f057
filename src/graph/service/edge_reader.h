// Reads of index entries and properties.
#pragma once

#include <optional>
#include <span>

#include "graph/service/fetcher.h"
#include "graph/service/page_reader.h"

namespace hivegraph::graph {

// See GraphService::get_edge.
void read_edge(Fetcher& fetcher, const EdgeId& edge, MonotonicTime deadline,
               ResultCallback<std::optional<EdgeValue>> on_done);

// See GraphService::check_edges. `neighbors` must not be empty.
void check_neighbors(Fetcher& fetcher, kv::Router& router, const ListId& list,
                     std::span<const VertexId> neighbors, MonotonicTime deadline,
                     ResultCallback<std::span<const uint8_t>> on_done);

// Takes one request if the shard of a forward list has the whole page cached. Otherwise reads
// links, then the properties of their edges. A link whose edge is removed in between is replaced by
// the next one of the list.
void read_page_with_properties(Fetcher& fetcher, PageReader& pages, const PageRequest& request,
                               MonotonicTime deadline, ResultCallback<Page> on_done);

}  // namespace hivegraph::graph
