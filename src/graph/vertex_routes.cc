#include "graph/vertex_routes.h"

#include "graph/layout/keys.h"

namespace hivegraph::graph {

std::vector<VertexRoute> list_vertex_routes(const kv::RouteTable& routes) {
  std::vector<VertexRoute> result;
  for (uint64_t hash = 0;;) {
    const kv::Route* route =
        routes.find_route(Section(hash, EdgeType{}, SectionKind::Index).get_start_key());
    if (route == nullptr) return result;
    const NodeId node = route->get_probable_leader();
    if (result.empty() || result.back().node != node) result.push_back({hash, node});
    const std::string& end_key = route->descriptor.range.end;
    if (!end_key.starts_with(key_space_prefix) || hash == UINT64_MAX) return result;
    hash = std::max(hash + 1, Section::from_key(end_key).get_vertex_hash());
  }
}

}  // namespace hivegraph::graph
