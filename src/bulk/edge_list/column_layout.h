// Decides which columns of an edge list hold which parts of an edge.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "bulk/edge_list/table_sample.h"
#include "bulk/edge_list/time_parser.h"

namespace hivegraph::bulk {

// Zero-based column indexes. A complete layout has `source` and `target`.
struct ColumnLayout {
  std::optional<size_t> source;
  std::optional<size_t> target;
  std::optional<size_t> time;
  std::optional<size_t> base64_properties;
  std::optional<size_t> text_properties;
  std::optional<size_t> edge_type;
};

// Uses the header's names, then the values. Returns an error instead of choosing between columns.
absl::StatusOr<ColumnLayout> detect_layout(const TableSample& sample,
                                           const TimeOptions& time_options);

// Interprets the items of --columns: each column's role in file order ("-,target,source"),
// assignments ("source=fan,target=3"), or the columns of the source, target and time ("2,1").
absl::StatusOr<ColumnLayout> parse_layout(std::span<const std::string> items,
                                          const TableSample& sample);

// Returns a description such as "source = column 1 'fan', target = column 2 'star', time = now".
std::string describe_layout(const ColumnLayout& layout, const TableSample& sample);

}  // namespace hivegraph::bulk
