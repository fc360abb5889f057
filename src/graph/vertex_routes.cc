#include "graph/vertex_routes.h"

#include "graph/layout/keys.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t routes_per_step = 1024;

// Returns the route of the first key of `hash`, or null, and refreshes it for later calls.
const kv::Route* find_vertex_route(kv::Router& router, uint64_t hash) {
  const kv::Route* route =
      router.get_routes().find_route(Section(hash, EdgeType{}, SectionKind::Index).get_start_key());
  if (route != nullptr) router.refresh_route(*route);
  return route;
}

}  // namespace

Task<std::vector<VertexRoute>> list_vertex_routes(Reactor& reactor, kv::Router& router) {
  std::vector<VertexRoute> result;
  for (uint64_t hash = 0, count = 1;; ++count) {
    if (count % routes_per_step == 0) co_await sleep_for(reactor, 0s);
    const kv::Route* route = find_vertex_route(router, hash);
    if (route == nullptr) co_return result;
    const NodeId node = route->get_probable_leader();
    if (result.empty() || result.back().node != node) result.push_back({hash, node});
    const std::string& end_key = route->descriptor.range.end;
    if (!end_key.starts_with(key_space_prefix) || hash == UINT64_MAX) co_return result;
    hash = std::max(hash + 1, Section::from_key(end_key).get_vertex_hash());
  }
}

Task<std::vector<SlotRange>> list_slot_ranges(Reactor& reactor, kv::Router& router,
                                              std::function<bool(NodeId)> is_live,
                                              NodeId fallback_node) {
  constexpr int slot_shift = 64 - slot_bit_count;
  std::vector<SlotRange> result;
  for (uint32_t slot = 0, count = 1; slot < slot_count; ++count) {
    if (count % routes_per_step == 0) co_await sleep_for(reactor, 0s);
    SlotRange range{.first_slot = slot, .last_slot = slot, .node = fallback_node};
    if (const kv::Route* route = find_vertex_route(router, uint64_t{slot} << slot_shift)) {
      const auto& members = route->descriptor.configuration.members;
      size_t live_count = 0;
      for (const raft::Member& member : members) {
        const NodeId node = member.peer.node;
        if (!is_live(node)) continue;
        if (++live_count == 1 || node == route->get_probable_leader()) range.node = node;
      }
      range.is_available = 2 * live_count > members.size();
      const std::string& end_key = route->descriptor.range.end;
      // The slot of `end_key` can start in either shard, so the next iteration looks it up.
      const uint32_t end_slot = end_key.starts_with(key_space_prefix)
                                    ? Section::from_key(end_key).get_vertex_hash() >> slot_shift
                                    : slot_count;
      range.last_slot = std::max(slot + 1, end_slot) - 1;
    }
    slot = range.last_slot + 1;
    if (!result.empty() && result.back().node == range.node &&
        result.back().is_available == range.is_available) {
      result.back().last_slot = range.last_slot;
    } else {
      result.push_back(range);
    }
  }
  co_return result;
}

}  // namespace hivegraph::graph
