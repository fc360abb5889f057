#include "graph/service/bulk_pacer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "runtime/core_scheduler.h"

namespace hivegraph::graph {
namespace {

constexpr Duration min_latency_window = 10s;

// Keeps the first occurrence of each edge, after which the others would change nothing.
std::vector<BulkEdge> remove_duplicates(std::span<const BulkEdge> edges) {
  absl::flat_hash_set<std::pair<VertexId, VertexId>> endpoints;
  endpoints.reserve(edges.size());
  std::vector<BulkEdge> distinct_edges;
  distinct_edges.reserve(edges.size());
  for (const BulkEdge& edge : edges) {
    if (endpoints.emplace(edge.source, edge.target).second) distinct_edges.push_back(edge);
  }
  return distinct_edges;
}

}  // namespace

void SliceSizer::record_latency(Duration latency, MonotonicTime now) {
  if (now >= window_end_time_) {
    window_end_time_ = now + min_latency_window;
    previous_min_latency_ = std::exchange(min_latency_, Duration::max());
  }
  min_latency_ = std::min(min_latency_, latency);
  if (latency - std::min(min_latency_, previous_min_latency_) > target_queue_delay_) {
    edge_count_ -= edge_count_ / 4;
  } else {
    // The constant term makes the sizes of competing reactors converge.
    edge_count_ += edge_count_ / 16 + min_edge_count / 2;
  }
  edge_count_ = std::clamp(edge_count_, min_edge_count, max_bulk_edge_count);
}

void BulkPacer::add_edges(EdgeType type, std::span<const BulkEdge> edges,
                          kv::WriteDeadline deadline, ResultCallback<uint64_t> on_done) {
  const MonotonicTime now = context_.reactor.get_time();
  Operation& operation = *operations_.acquire();
  operation = {.type = type,
               .edges = remove_duplicates(edges),
               .deadline = deadline,
               .pacing_end_time = now + (deadline.get_time(now, context_.endpoint) - now) / 4,
               .on_done = std::move(on_done),
               .slice_start_time = now};
  send_slice(operation);
}

size_t BulkPacer::choose_slice_size(const Operation& operation) const {
  const size_t remaining_count = operation.edges.size() - operation.sent_count;
  const MonotonicTime now = context_.reactor.get_time();
  if (!operation.is_slice_paced || now >= operation.pacing_end_time) return remaining_count;
  const size_t required_count =
      remaining_count * (now - operation.slice_start_time) / (operation.pacing_end_time - now);
  return std::min(remaining_count, std::max(sizer_.get_edge_count(), required_count));
}

void BulkPacer::send_slice(Operation& operation) {
  operation.is_slice_paced = context_.reactor.get_scheduler().has_interactive_load();
  std::vector<EdgeRecord> records(choose_slice_size(operation));
  for (size_t index = 0; index < records.size(); ++index) {
    const BulkEdge& edge = operation.edges[operation.sent_count++];
    records[index] = {edge.source, edge.target, edge.time_ms, index};
  }
  operation.slice_start_time = context_.reactor.get_time();
  writer_.write_edges({.is_add = 1, .type = operation.type}, records, {}, kv::Priority::Bulk,
                      operation.deadline,
                      EdgeWriter::Completion(std::in_place_type<ResultCallback<uint64_t>>,
                                             [this, &operation](const auto& created_count) {
                                               finish_slice(operation, created_count);
                                             }));
}

void BulkPacer::finish_slice(Operation& operation, const absl::StatusOr<uint64_t>& created_count) {
  if (created_count.ok()) {
    operation.created_count += *created_count;
    const MonotonicTime now = context_.reactor.get_time();
    if (operation.is_slice_paced) sizer_.record_latency(now - operation.slice_start_time, now);
    if (operation.sent_count < operation.edges.size()) {
      send_slice(operation);
      return;
    }
    operation.on_done(operation.created_count);
  } else if (operation.created_count > 0) {
    operation.on_done(absl::UnknownError(created_count.status().message()));
  } else {
    operation.on_done(created_count);
  }
  operations_.release(&operation);
}

}  // namespace hivegraph::graph
