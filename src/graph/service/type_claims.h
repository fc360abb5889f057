// Invariant: a shard records the name of a type before it stores an edge of it. The record thus
// outlasts a loss of the metadata wherever an edge does. See journal/edge-type-ids.md.
#pragma once

#include <string_view>

#include "graph/graph_service.h"
#include "kv/routing/router.h"

namespace hivegraph::graph {

// Implements GraphService::claim_type().
void claim_type_in_all_shards(kv::Router& router, EdgeType type, std::string_view name,
                              MonotonicTime deadline, ResultCallback<bool> on_done);

}  // namespace hivegraph::graph
