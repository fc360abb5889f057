#pragma once

#include <cstdint>
#include <functional>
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

// A vertex's slot is the top bits of its hash.
inline constexpr int slot_bit_count = 14;
inline constexpr uint32_t slot_count = 1U << slot_bit_count;

struct SlotRange {
  uint32_t first_slot = 0;
  uint32_t last_slot = 0;
  NodeId node{};
  bool is_available = false;  // A majority of the replicas of its shards is live.
};

// Returns ascending ranges that cover all slots. A slot belongs to the probable leader of its first
// key if `is_live` holds for that node, else to another live replica, else to `fallback_node`. Runs
// like list_vertex_routes().
Task<std::vector<SlotRange>> list_slot_ranges(Reactor& reactor, kv::Router& router,
                                              std::function<bool(NodeId)> is_live,
                                              NodeId fallback_node);

}  // namespace hivegraph::graph
