#include "bench/workloads/graph_source.h"

#include <fmt/core.h>

#include <algorithm>

namespace hivegraph::bench {
namespace {

constexpr Duration epoch_duration = 10s;
constexpr uint64_t probe_interval = 4;
// Sampled checks take at most a quarter of a thread's time, in bursts of at most 0.5 ms, because
// checking a long OUT list that happens to be hot would otherwise delay the schedule.
constexpr int inverse_check_share = 4;
constexpr Duration check_burst_window = 2ms;

bool is_generated(const Edge& edge) { return edge.time_ms < generated_end_time_ms; }

}  // namespace

uint64_t GraphSource::get_epoch(const Operation& operation) const {
  return (operation.scheduled_time - options_.origin_time) / epoch_duration;
}

void GraphSource::prepare_page(Operation& operation, OperationClass operation_class, ListId list,
                               bool is_checked) {
  operation.kind = OperationKind::Page;
  operation.operation_class = operation_class;
  operation.list = list;
  operation.needs_neighbors = is_checked;
}

// The driver supplies the current time, so that it knows the link's position in its lists.
void GraphSource::prepare_add(Operation& operation, OperationClass operation_class, Edge edge) {
  edge.time_ms = options_.origin_unix_ms + (operation.creation_time - options_.origin_time) / 1ms;
  operation.kind = OperationKind::Add;
  operation.operation_class = operation_class;
  operation.edge = edge;
  operation.has_properties = graph_.model.get_options().has_properties;
  graph_.history.record_event(WriteEvent::AddSent, edge);
}

void GraphSource::prepare_removal(Operation& operation, const WritePlanner::Removal& removal) {
  operation.kind = OperationKind::Remove;
  operation.operation_class = OperationClass::Remove;
  operation.edge = removal.edge;
  operation.tag = removal.value;
  if (!is_generated(removal.edge)) {
    graph_.history.record_event(WriteEvent::RemovalSent, removal.edge);
  }
}

bool GraphSource::create_probe(Operation& operation) {
  if (probes_.empty()) return false;
  prepare_page(operation, OperationClass::Probe, probes_.back(), /*is_checked=*/true);
  probes_.pop_back();
  return true;
}

Verdict GraphSource::complete_operation(const Operation& operation, const Outcome& outcome) {
  // A failed write stays unacknowledged, so that reads may or may not reflect it.
  if (!outcome.error.empty()) return {};
  return operation.kind == OperationKind::Page ? complete_page(operation, outcome)
                                               : complete_write(operation, outcome);
}

Verdict GraphSource::complete_page(const Operation& operation, const Outcome& outcome) {
  const auto link_count = static_cast<size_t>(outcome.integer);
  if (link_count > page_limit || (link_count < page_limit && !outcome.is_last_page)) {
    return {true, fmt::format("a page of vertex {} has {} links with limit {}",
                              operation.list.vertex, link_count, page_limit)};
  }
  if (!operation.needs_neighbors) return {};
  const Clock::time_point start_time = Clock::now();
  const bool is_sampled =
      options_.check_interval > 1 && operation.operation_class != OperationClass::Probe;
  if (is_sampled && start_time < next_check_time_) return {};
  Verdict verdict = checker_.check_page(
      {.list = operation.list,
       .previous_neighbor = operation.cursor.empty() ? std::nullopt : std::optional(operation.tag),
       .neighbors = outcome.neighbors,
       .times_ms = outcome.times_ms,
       .properties = outcome.properties,
       .is_last = outcome.is_last_page,
       .send_time = operation.creation_time});
  next_check_time_ = std::max(next_check_time_, start_time - check_burst_window) +
                     inverse_check_share * (Clock::now() - start_time);
  return verdict;
}

Verdict GraphSource::complete_write(const Operation& operation, const Outcome& outcome) {
  const Edge& edge = operation.edge;
  const bool is_add = operation.kind == OperationKind::Add;
  if (outcome.integer != 1) {
    return {true,
            fmt::format("{} of edge {} -> {} returned {}, expected 1", is_add ? "add" : "removal",
                        edge.source, edge.target, outcome.integer)};
  }
  if (is_generated(edge)) {
    graph_.planner.acknowledge_removal(operation.tag, Clock::now());
  } else {
    graph_.history.record_event(
        is_add ? WriteEvent::AddAcknowledged : WriteEvent::RemovalAcknowledged, edge);
  }
  if (random_() % probe_interval == 0) {
    for (const auto& [list, link] : get_list_entries(edge)) {
      if (graph_.history.is_tracked(list.vertex)) probes_.push_back(list);
    }
  }
  return {.is_checked = true};
}

}  // namespace hivegraph::bench
