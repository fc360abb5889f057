#include "simulation/workloads/enumeration_workload.h"

#include <ranges>

#include "graph/layout/keys.h"
#include "simulation/workloads/scan_workload.h"

namespace hivegraph::simulation {
namespace {

using graph::VertexId;

// A failed page is requested again with the same cursor, up to this many times in a scan.
constexpr size_t max_failure_count = 8;

uint32_t find_partition(VertexId vertex, uint32_t partition_count) {
  uint32_t index = partition_count - 1;
  while (graph::get_partition_start(index, partition_count) > graph::hash_vertex(vertex)) --index;
  return index;
}

uint32_t draw_page_limit(Scheduler& scheduler) { return draw_choice(scheduler, {1U, 5U, 1000U}); }

// Checks that `page` has only known vertices of the interval that it covers, each once. Returns the
// other lists of that interval.
std::vector<const TrackedList*> find_omitted_lists(const GraphModel& model,
                                                   const graph::VertexPageRequest& request,
                                                   const graph::VertexPage& page) {
  std::vector<const TrackedList*> omitted_lists;
  size_t found_count = 0;
  for (const auto& [id, list] : model.get_lists()) {
    const uint64_t hash = graph::hash_vertex(id.vertex);
    if (id.direction != request.direction || hash < request.cursor || hash > page.next_cursor - 1 ||
        find_partition(id.vertex, request.partition_count) != request.partition_index) {
      continue;
    }
    if (std::ranges::count(page.vertices, id.vertex) > 0) {
      ++found_count;
    } else {
      omitted_lists.push_back(&list);
    }
  }
  HIVEGRAPH_CHECK(found_count == page.vertices.size(),
                  "a vertex of the page at cursor {} is repeated, out of range or unknown",
                  request.cursor);
  return omitted_lists;
}

// Returns the vertices of a partition, or nullopt after too many failures.
Task<std::optional<std::vector<VertexId>>> enumerate_partition(SimulatedCluster& cluster,
                                                               GraphModel& model,
                                                               graph::VertexPageRequest request,
                                                               Duration max_page_delay) {
  const Duration start_time = cluster.get_elapsed_time();
  std::vector<VertexId> vertices;
  for (size_t failure_count = 0; failure_count < max_failure_count;) {
    auto outcome = co_await cluster.send_data_request<graph::VertexPage>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.list_vertices(request, deadline, std::move(on_done));
        });
    if (!outcome.result.ok()) {
      ++failure_count;
      continue;
    }
    const graph::VertexPage& page = *outcome.result;
    outcome.start_time = start_time;  // A page can be as old as its enumeration.
    for (const TrackedList* list : find_omitted_lists(model, request, page)) {
      for (const auto& [neighbor, edge] : list->edges) {
        edge->history.record_outcome(outcome, {"vertex scan", expect_presence(false)});
      }
    }
    vertices.insert(vertices.end(), page.vertices.begin(), page.vertices.end());
    if (page.next_cursor == 0) co_return vertices;
    count_event<"continued vertex scans">();
    request.cursor = page.next_cursor;
    co_await cluster.sleep_for({0ms, max_page_delay});
  }
  co_return std::nullopt;
}

void record_index_page(const TrackedList& list, VertexId max_target,
                       const Outcome<PageCopy>& outcome) {
  const PageCopy& page = *outcome.result;
  auto entry = page.links.begin();
  for (const auto& [target, edge] : list.edges | std::views::reverse) {
    if (target > max_target) continue;
    if (page.remaining_range && target <= page.remaining_range->newest.neighbor) break;
    const bool is_present = entry != page.links.end() && entry->neighbor == target;
    const uint64_t time_ms = is_present ? (entry++)->time_ms : absent_value;
    if (edge->undecided_write_count > 0 || edge->last_decision_time >= outcome.start_time) continue;
    edge->history.record_outcome(outcome, {"index", expect_value(time_ms)});
    count_event<"checked index entries">();
  }
  HIVEGRAPH_CHECK(entry == page.links.end(),
                  "index of {}: target {} is repeated, out of order or unknown",
                  format_list(list.id), entry->neighbor);
}

}  // namespace

Task<> scan_vertices(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list) {
  const uint32_t partition_count = draw_choice(cluster, {1U, 7U, 96U, 96U});
  const graph::VertexPageRequest request{
      .direction = list.id.direction,
      .limit = draw_page_limit(cluster),
      .partition_index = find_partition(list.id.vertex, partition_count),
      .partition_count = partition_count};
  // A slow enumeration stays open across splits, merges and leader changes.
  const auto max_page_delay = draw_choice<Duration>(cluster, {0ms, 0ms, 200ms});
  co_await enumerate_partition(cluster, model, request, max_page_delay);
}

Task<> scan_index(SimulatedCluster& cluster, const TrackedList& list) {
  graph::EdgeId first_edge = get_list_edge(list.id, graph::max_vertex_id);
  for (size_t failure_count = 0; failure_count < max_failure_count;) {
    const auto outcome = co_await cluster.send_data_request<PageCopy>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.read_index(first_edge, draw_page_limit(cluster), deadline,
                                    convert_result(std::move(on_done), copy_page));
        });
    if (!outcome.result.ok()) {
      ++failure_count;
      continue;
    }
    record_index_page(list, first_edge.target, outcome);
    const std::optional<graph::LinkRange>& remaining_range = outcome.result->remaining_range;
    if (!remaining_range) co_return;
    first_edge.target = remaining_range->newest.neighbor;
  }
}

Task<> back_up_edges(SimulatedCluster& cluster, GraphModel& model) {
  constexpr uint32_t partition_count = 4;
  Outcome<bool> backup{.result = true, .start_time = cluster.get_elapsed_time()};
  std::map<graph::EdgeId, std::vector<Operation>> records;
  for (uint32_t index = 0; index < partition_count; ++index) {
    const graph::VertexPageRequest request{.direction = graph::Direction::Out,
                                           .limit = draw_page_limit(cluster),
                                           .partition_index = index,
                                           .partition_count = partition_count};
    const auto sources =
        co_await enumerate_partition(cluster, model, request, /*max_page_delay=*/0ms);
    if (!sources) co_return;
    for (const VertexId source : *sources) {
      const TrackedList& list = model.get_lists().at({{}, graph::Direction::Out, source});
      ScanOptions options{.page_limit = 32, .with_properties = true};
      options.visit_link = [&](graph::Link link, uint64_t properties) {
        records[get_list_edge(list.id, link.neighbor)].push_back(
            {"backup", expect_value(link.time_ms), properties});
      };
      const std::optional<uint64_t> link_count = co_await scan_list(cluster, list, options);
      if (!link_count) co_return;
    }
  }
  backup.end_time = cluster.get_elapsed_time();
  for (TrackedEdge& edge : model.get_edges()) {
    std::vector<Operation>& states = records[edge.id];
    if (states.empty()) states.push_back({"backup", expect_presence(false)});
    for (const Operation& state : states) edge.history.record_outcome(backup, state);
  }
  count_event<"complete backups">();
}

}  // namespace hivegraph::simulation
