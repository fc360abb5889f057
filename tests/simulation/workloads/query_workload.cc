#include "simulation/workloads/query_workload.h"

#include <set>

#include "simulation/coverage.h"
#include "simulation/workloads/scan_workload.h"

namespace hivegraph::simulation {
namespace {

using graph::LinkRange;
using graph::VertexId;
using graph::VertexLink;

// A failed page is requested again with the same cursor.
constexpr size_t max_request_count = 8;
constexpr DelayRange page_delay{0ms, 100ms};

// Returns the greatest link of the list of `vertex` that follows `last` in a merge.
graph::Link get_link_after(const VertexLink& last, VertexId vertex) {
  return vertex < last.vertex ? last.link : get_predecessor(last.link);
}

void check_merge_page(const GraphModel& model, const graph::MergeRequest& request,
                      const Outcome<graph::MergePage>& outcome) {
  const graph::MergePage& page = *outcome.result;
  HIVEGRAPH_CHECK(
      page.has_more ? page.links.size() == request.limit : page.links.size() <= request.limit,
      "a merge page has {} links for limit {}", page.links.size(), request.limit);
  std::map<VertexId, PageCopy> list_pages;
  for (const VertexId vertex : request.vertices) list_pages[vertex];
  std::set<std::pair<VertexId, VertexId>> edges;
  std::optional<VertexLink> previous = request.last_link;
  for (const VertexLink& element : page.links) {
    const auto& [link, vertex] = element;
    HIVEGRAPH_CHECK((!previous || element < *previous) && request.range.contains(link) &&
                        edges.emplace(vertex, link.neighbor).second,
                    "merge: neighbor {} of vertex {} is repeated or out of order", link.neighbor,
                    vertex);
    list_pages.at(vertex).links.push_back(link);
    previous = element;
  }
  for (const auto& [vertex, list_page] : list_pages) {
    LinkRange range = request.range;
    if (request.last_link) range.newest = get_link_after(*request.last_link, vertex);
    if (page.has_more) range.oldest = get_successor(get_link_after(page.links.back(), vertex));
    record_links(model.get_lists().at({request.type, request.direction, vertex}), "merge", range,
                 {list_page, outcome.start_time, outcome.end_time});
  }
}

// An omitted neighbor shows that one of two edges was absent, which no single history can express.
// It is recorded if both lists are equal, and check_settled_state() covers the other cases.
void check_intersection_page(const GraphModel& model, const graph::IntersectionRequest& request,
                             const Outcome<graph::IntersectionPage>& outcome) {
  const graph::IntersectionPage& page = *outcome.result;
  const std::set neighbors(page.neighbors.begin(), page.neighbors.end());
  HIVEGRAPH_CHECK(neighbors.size() == page.neighbors.size() && neighbors.size() <= request.limit,
                  "an intersection page has {} neighbors, {} of them distinct, for limit {}",
                  page.neighbors.size(), neighbors.size(), request.limit);
  for (const graph::ListId& id : request.lists) {
    for (const VertexId neighbor : neighbors) {
      History& history = model.get_lists().at(id).edges.at(neighbor)->history;
      history.record_outcome(outcome, {"intersect", expect_presence(true)});
    }
  }
  if (request.lists[0] != request.lists[1] || request.position || page.next_position) return;
  for (const auto& [neighbor, edge] : model.get_lists().at(request.lists[0]).edges) {
    if (neighbors.contains(neighbor)) continue;
    edge->history.record_outcome(outcome, {"intersect", expect_presence(false)});
  }
}

}  // namespace

LinkRange draw_window(SimulatedCluster& cluster, GraphModel& model) {
  if (cluster.draw_boolean(0.5)) return {};
  const auto [since_ms, until_ms] = std::minmax({model.draw_time(), model.draw_time()});
  return LinkRange::from_times(since_ms, until_ms);
}

Task<> merge_lists(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list) {
  std::vector<VertexId> vertices{list.id.vertex};
  const double share = draw_choice(cluster, {0.1, 0.9});
  for (const auto& [id, other] : model.get_lists()) {
    if (id.direction == list.id.direction && cluster.draw_boolean(share))
      vertices.push_back(id.vertex);
  }
  graph::MergeRequest request{list.id.type, list.id.direction,
                              vertices,     draw_window(cluster, model),
                              std::nullopt, draw_choice(cluster, {3U, 30U, 1000U})};
  for (size_t request_count = 0; request_count < max_request_count; ++request_count) {
    const auto outcome = co_await cluster.send_data_request<graph::MergePage>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.merge_lists(request, deadline, std::move(on_done));
        });
    if (outcome.result.ok()) {
      check_merge_page(model, request, outcome);
      if (!outcome.result->has_more) co_return;
      request.last_link = outcome.result->links.back();
      count_event<"continued list merges">();
    }
    co_await cluster.sleep_for(page_delay);
  }
}

Task<std::optional<std::vector<VertexId>>> scan_intersection(SimulatedCluster& cluster,
                                                             const GraphModel& model,
                                                             graph::IntersectionRequest request) {
  std::vector<VertexId> neighbors;
  for (size_t request_count = 0; request_count < max_request_count; ++request_count) {
    const auto outcome = co_await cluster.send_data_request<graph::IntersectionPage>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.intersect_lists(request, deadline, std::move(on_done));
        });
    if (outcome.result.ok()) {
      const graph::IntersectionPage& page = *outcome.result;
      check_intersection_page(model, request, outcome);
      neighbors.insert(neighbors.end(), page.neighbors.begin(), page.neighbors.end());
      if (!page.next_position) co_return neighbors;
      request.position = page.next_position;
      count_event<"continued list intersections">();
    }
    co_await cluster.sleep_for(page_delay);
  }
  co_return std::nullopt;
}

Task<> intersect_lists(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list) {
  const TrackedList& other = model.draw_list_of(draw_element(cluster, model.get_edges()));
  const graph::IntersectionRequest request{.lists = {list.id, other.id},
                                           .limit = draw_choice(cluster, {1U, 20U, 1000U})};
  co_await scan_intersection(cluster, model, request);
}

Task<Outcome<uint64_t>> count_links(SimulatedCluster& cluster, const TrackedList& list,
                                    LinkRange range) {
  return cluster.send_data_request<uint64_t>(
      [&list, range](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.count_links(list.id, range, deadline, std::move(on_done));
      });
}

Task<> count_edge_link(SimulatedCluster& cluster, const TrackedList& list, TrackedEdge& edge) {
  const graph::Link link{edge.last_created_time_ms, list.id.direction == graph::Direction::Out
                                                        ? edge.id.target
                                                        : edge.id.source};
  const auto outcome = co_await count_links(cluster, list, {link, link});
  if (!outcome.result.ok()) co_return;
  HIVEGRAPH_CHECK(*outcome.result <= 1, "list {} counts one link {} times", format_list(list.id),
                  *outcome.result);
  edge.history.record_outcome(outcome, {"count", expect_value(link.time_ms, *outcome.result == 1)});
}

}  // namespace hivegraph::simulation
