#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "bulk/edge_list/edge_list_reader.h"
#include "bulk/edge_list/table_sample.h"

namespace hivegraph::bulk {

inline bool could_start_with_counts(const TableSample& sample) {
  if (!sample.header.empty() || sample.format != FileFormat::Unknown) return false;
  const std::vector<std::string>& fields = sample.rows.front().fields;
  const absl::StatusOr<uint64_t> edge_count = parse_vertex_id("count", get_field(fields, 1));
  const uint64_t row_count = sample.rows.size() - 1;
  return edge_count.ok() && parse_vertex_id("count", fields.front()).ok() &&
         *edge_count >= row_count / 2 && (!sample.is_complete || *edge_count <= row_count);
}

// Withholds the first row of a file, until the others show whether it is an edge or the counts of
// the vertices and edges. That reorders the rows, so they must have no times or properties.
class CountLineFilter final : public EdgeListHandler {
 public:
  explicit CountLineFilter(EdgeListHandler& handler) : handler_(handler) {}

  void handle_layout(const std::string& description) override {
    handler_.handle_layout(description);
  }
  void handle_invalid_row(const std::string& message) override {
    ++edge_count_;
    handler_.handle_invalid_row(message);
  }

  absl::Status handle_edge(const EdgeRecord& record) override {
    if (!first_row_) {
      first_row_ = record.edge;
      return absl::OkStatus();
    }
    ++edge_count_;
    max_id_ = std::max({max_id_, record.edge.source, record.edge.target});
    return handler_.handle_edge(record);
  }

  absl::Status pass_first_edge() {
    return first_row_ ? handler_.handle_edge({.edge = *first_row_}) : absl::OkStatus();
  }

  bool is_count_line() const {
    constexpr uint64_t min_distinctive_count = 100;
    if (!first_row_) return false;
    const uint64_t vertex_count = first_row_->source;
    const uint64_t stated_count = first_row_->target;
    const bool bounds_ids = max_id_ <= vertex_count;
    if (edge_count_ < min_distinctive_count) {
      return edge_count_ > 1 && edge_count_ == stated_count && bounds_ids;
    }
    // Sparse IDs can exceed the vertex count, and an undirected edge can have two rows.
    return (edge_count_ == stated_count || edge_count_ == 2 * stated_count) &&
           (bounds_ids || (vertex_count > 0 && edge_count_ / vertex_count <= vertex_count));
  }

 private:
  EdgeListHandler& handler_;
  std::optional<TimedEdge> first_row_;
  uint64_t edge_count_ = 0;
  uint64_t max_id_ = 0;
};

}  // namespace hivegraph::bulk
