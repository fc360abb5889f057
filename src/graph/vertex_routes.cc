#include "graph/vertex_routes.h"

#include "graph/layout/keys.h"

namespace hivegraph::graph {

Task<std::vector<VertexRoute>> list_vertex_routes(Reactor& reactor, kv::Router& router) {
  std::vector<VertexRoute> result;
  constexpr uint64_t routes_per_step = 1024;
  for (uint64_t hash = 0, count = 1;; ++count) {
    if (count % routes_per_step == 0) co_await sleep_for(reactor, 0s);
    const kv::Route* route = router.get_routes().find_route(
        Section(hash, EdgeType{}, SectionKind::Index).get_start_key());
    if (route == nullptr) co_return result;
    router.refresh_route(*route);
    const NodeId node = route->get_probable_leader();
    if (result.empty() || result.back().node != node) result.push_back({hash, node});
    const std::string& end_key = route->descriptor.range.end;
    if (!end_key.starts_with(key_space_prefix) || hash == UINT64_MAX) co_return result;
    hash = std::max(hash + 1, Section::from_key(end_key).get_vertex_hash());
  }
}

}  // namespace hivegraph::graph
