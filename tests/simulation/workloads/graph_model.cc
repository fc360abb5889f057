#include "simulation/workloads/graph_model.h"

#include <array>

#include "graph/layout/keys.h"
#include "simulation/scenario.h"

namespace hivegraph::simulation {

std::string format_list(const graph::ListId& list) {
  return fmt::format("{} {}", list.direction == graph::Direction::Out ? "OUT" : "IN", list.vertex);
}

GraphModel::GraphModel(Scheduler& scheduler)
    : scheduler_(scheduler),
      time_count_(draw_choice<uint64_t>(scheduler, {3, 1'000'000, 1'000'000})) {
  const auto draw_vertex = [&] { return graph::VertexId{scheduler.generate_random()}; };
  const graph::VertexId reverse_hub = draw_vertex();
  const graph::VertexId forward_hub = draw_vertex();
  const std::array clique = {reverse_hub, forward_hub, graph::VertexId{}, graph::max_vertex_id};
  for (const graph::VertexId source : clique) {
    for (const graph::VertexId target : clique) add_edge(source, target);
  }
  hub_size_ = draw_choice(scheduler, {20U, 60U, 120U});
  for (size_t count = hub_size_; count > 0; --count) {
    // A vertex cursor that passes a split hub holds the hash that follows the hub's.
    const bool follows_hub = count <= 2;
    const graph::VertexId neighbor =
        follows_hub ? graph::invert_vertex_hash(graph::hash_vertex(clique[count - 1]) + 1)
                    : draw_vertex();
    add_edge(forward_hub, neighbor);
    add_edge(neighbor, reverse_hub);
    if (follows_hub) contended_edges_.push_back(&edges_.back());
  }
  for (int count = draw_choice(scheduler, {6, 20}); count > 0; --count) {
    contended_edges_.push_back(&draw_element(scheduler, edges_));
  }
}

TrackedEdge& GraphModel::draw_edge() {
  if (last_edge_ == nullptr || scheduler_.draw_boolean(0.6)) {
    last_edge_ = scheduler_.draw_boolean(0.7) ? draw_element(scheduler_, contended_edges_)
                                              : &draw_element(scheduler_, edges_);
  }
  return *last_edge_;
}

const TrackedList& GraphModel::draw_list_of(const TrackedEdge& edge) {
  return lists_.at(
      draw_choice(scheduler_, {edge.id.get_forward_list(), edge.id.get_reverse_list()}));
}

uint64_t GraphModel::draw_time() {
  if (prefers_oldest_time_ && scheduler_.draw_boolean(0.85)) return 1;
  return 1 + scheduler_.draw_below(time_count_);
}

void GraphModel::add_edge(graph::VertexId source, graph::VertexId target) {
  TrackedEdge& edge = edges_.emplace_back(graph::EdgeId{.source = source, .target = target});
  for (const auto& [list, neighbor] : {std::pair(edge.id.get_forward_list(), target),
                                       std::pair(edge.id.get_reverse_list(), source)}) {
    lists_[list].id = list;
    lists_[list].edges[neighbor] = &edge;
  }
}

}  // namespace hivegraph::simulation
