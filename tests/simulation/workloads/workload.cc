#include "simulation/workloads/workload.h"

#include "simulation/workloads/conditional_workload.h"
#include "simulation/workloads/edge_workload.h"
#include "simulation/workloads/enumeration_workload.h"
#include "simulation/workloads/query_workload.h"
#include "simulation/workloads/scan_workload.h"

namespace hivegraph::simulation {

Task<> Workload::load_graph() {
  std::vector<TrackedEdge*> edges;
  for (TrackedEdge& edge : graph_.get_edges()) {
    if (cluster_.draw_boolean(0.8)) edges.push_back(&edge);
  }
  co_await add_edges(cluster_, graph_, std::move(edges));
}

void Workload::start_purge() {
  graph_.prefer_oldest_time();
  for (TrackedEdge& edge : graph_.get_edges()) start_operation(remove_edge(cluster_, edge));
}

void Workload::start_operation(Task<> operation) {
  ++pending_operation_count_;
  spawn_task(std::move(operation), [this] { --pending_operation_count_; });
}

Task<> Workload::generate_load(Duration duration) {
  const Duration end_time = cluster_.get_elapsed_time() + duration;
  while (cluster_.get_elapsed_time() < end_time) {
    if (cluster_.draw_boolean(0.05)) start_operation(resp_.run_pipeline());
    co_await generate_burst(1 + cluster_.draw_below(8));
    co_await cluster_.sleep_for({0ms, 60ms});
  }
}

Task<> Workload::generate_burst(uint64_t operation_count) {
  for (; operation_count > 0; --operation_count) {
    start_operation(run_operation());
    if (changes_.is_started() && cluster_.draw_boolean(0.15))
      start_operation(changes_.run_operation());
    co_await cluster_.sleep_for({0ms, draw_choice<Duration>(cluster_, {0ms, 2ms})});
  }
}

Task<> Workload::wait_until_idle() {
  while (pending_operation_count_ > 0) co_await cluster_.sleep_for({50ms, 50ms});
}

Task<> Workload::write_edge(TrackedEdge& edge) {
  // Checking a history takes time exponential in its number of concurrent writes.
  constexpr size_t max_pending_write_count = 5;
  if (edge.pending_write_count == max_pending_write_count) co_return;
  ++edge.pending_write_count;
  if (has_conditional_writes_ && cluster_.draw_boolean(0.3)) {
    co_await write_conditionally(cluster_, graph_, edge);
  } else if (cluster_.draw_boolean(0.4)) {
    co_await remove_edge(cluster_, edge);
  } else if (cluster_.draw_boolean(0.9)) {
    co_await add_edge(cluster_, graph_, edge);
  } else {
    co_await add_edges(cluster_, graph_, {&edge, &graph_.draw_edge()});
  }
  --edge.pending_write_count;
}

Task<> Workload::repair_during_removal(TrackedEdge& edge) {
  co_await add_edge(cluster_, graph_, edge);
  start_operation(remove_edge(cluster_, edge));
  co_await cluster_.sleep_for({0ms, 3ms});
  co_await repair_edge(cluster_, graph_, edge);
  co_await wait_until_idle();
}

Task<> Workload::run_operation() {
  TrackedEdge& edge = graph_.draw_edge();
  if (cluster_.draw_boolean(0.002)) return churn_list(cluster_, graph_, graph_.draw_list_of(edge));
  if (has_conditional_writes_ && cluster_.draw_boolean(0.02)) return run_conditional_race(cluster_);
  if (cluster_.draw_boolean(0.04)) return repair_edge(cluster_, graph_, edge);
  if (cluster_.draw_boolean(0.02)) {
    return scan_index(cluster_, graph_.get_lists().at(edge.id.get_forward_list()));
  }
  if (scans_vertices_ && cluster_.draw_boolean(0.08)) {
    return cluster_.draw_boolean(0.02) ? back_up_edges(cluster_, graph_)
                                       : scan_vertices(cluster_, graph_, graph_.draw_list_of(edge));
  }
  if (cluster_.draw_boolean(0.08)) return run_query(edge);
  TrackedKey& key = draw_element(cluster_, key_value_.get_keys());
  const uint64_t percentile = cluster_.draw_below(100);
  if (percentile < 37) return write_edge(edge);
  if (percentile < 80) return read_edge(edge);
  if (percentile < 90) return key_value_.write_key(key);
  if (percentile < 97) return key_value_.read_key(key);
  return key_value_.scan_keys();
}

Task<> Workload::run_query(TrackedEdge& edge) {
  const TrackedList& list = graph_.draw_list_of(edge);
  const uint64_t percentile = cluster_.draw_below(100);
  if (percentile < 25) {
    co_await merge_lists(cluster_, graph_, list);
  } else if (percentile < 40) {
    co_await intersect_lists(cluster_, graph_, list);
  } else if (percentile < 65) {
    co_await count_edge_link(cluster_, list, edge);
  } else {
    co_await scan_list(cluster_, list,
                       {.range = draw_window(cluster_, graph_),
                        .page_limit = draw_choice(cluster_, {3U, 30U, 1000U}),
                        .with_properties = cluster_.draw_boolean(0.2),
                        .order = graph::ScanOrder::Ascending,
                        .max_page_delay = draw_choice<Duration>(cluster_, {1ms, 300ms})});
  }
}

Task<> Workload::read_edge(TrackedEdge& edge) {
  const TrackedList& list = graph_.draw_list_of(edge);
  const uint64_t percentile = cluster_.draw_below(100);
  if (percentile < 20) {
    co_await get_edge(cluster_, edge);
  } else if (percentile < 27) {
    co_await check_edges(cluster_, list);
  } else if (percentile < 30) {
    co_await scan_parallel_range(cluster_, list, draw_window(cluster_, graph_));
  } else if (percentile < 40) {
    // A slow scan stays open across splits, merges and restarts.
    co_await scan_list(cluster_, list,
                       {.page_limit = draw_choice(cluster_, {3U, 10U, 30U}),
                        .with_properties = cluster_.draw_boolean(0.2),
                        .max_page_delay = draw_choice<Duration>(cluster_, {1ms, 300ms})});
  } else {
    // Identical first pages are coalesced and relayed.
    co_await scan_list(cluster_, list, {.max_request_count = 1});
  }
}

}  // namespace hivegraph::simulation
