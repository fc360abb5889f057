#include "graph/service/bulk_pacer.h"

#include <absl/container/flat_hash_set.h>

namespace hivegraph::graph {
namespace {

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

void BulkPacer::add_edges(EdgeType type, std::span<const BulkEdge> edges,
                          const kv::WriteOptions& options, ResultCallback<uint64_t> on_done) {
  const MonotonicTime now = context_.reactor.get_time();
  Operation& operation = *operations_.acquire();
  operation = {
      .type = type,
      .edges = remove_duplicates(edges),
      .deadline = options.deadline,
      .origin = std::string(options.origin),
      .pacer = {context_.reactor, sizer_, options.deadline.get_time(now, context_.endpoint)},
      .on_done = std::move(on_done)};
  send_slice(operation);
}

void BulkPacer::send_slice(Operation& operation) {
  std::vector<EdgeRecord> records(
      operation.pacer.start_slice(operation.edges.size() - operation.sent_count));
  for (size_t index = 0; index < records.size(); ++index) {
    const BulkEdge& edge = operation.edges[operation.sent_count++];
    records[index] = {edge.source, edge.target, edge.time_ms, index};
  }
  writer_.write_edges({.is_add = 1, .type = operation.type}, records, {}, kv::Priority::Bulk,
                      {operation.deadline, operation.origin},
                      EdgeWriter::Completion(std::in_place_type<ResultCallback<uint64_t>>,
                                             [this, &operation](const auto& created_count) {
                                               finish_slice(operation, created_count);
                                             }));
}

void BulkPacer::finish_slice(Operation& operation, const absl::StatusOr<uint64_t>& created_count) {
  if (created_count.ok()) {
    operation.created_count += *created_count;
    operation.pacer.finish_slice();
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
