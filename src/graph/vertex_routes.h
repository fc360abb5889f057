#pragma once

#include <cstdint>
#include <vector>

#include "kv/routing/router.h"
#include "runtime/task.h"

namespace hivegraph::graph {

// The probable leader of the vertices whose hashes are from `first_hash` up to the next route's.
struct VertexRoute {
  uint64_t first_hash = 0;
  NodeId node{};
};

// Returns ascending routes from hash zero. A vertex that spans several shards has the route of the
// one that holds its first keys. Runs in short steps on the reactor that owns `router`,
// and refreshes the routes for later calls.
Task<std::vector<VertexRoute>> list_vertex_routes(Reactor& reactor, kv::Router& router);

}  // namespace hivegraph::graph
