// Which columns of an edge list hold which parts of an edge.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/table_sample.h"

namespace hivegraph::bulk {

// Zero-based column indexes. A complete layout has `source` and `target`.
struct ColumnLayout {
  std::optional<size_t> source;
  std::optional<size_t> target;
  std::optional<size_t> time;
  std::optional<size_t> base64_properties;
  std::optional<size_t> text_properties;
  std::optional<size_t> edge_type;  // Rows that name another type in it are invalid.
  std::optional<size_t> unsigned_weight;
  // Type and state columns. A second value in one means that not all rows are edges of one type.
  std::vector<size_t> constant_columns;
  uint64_t min_row_count = 0;
  bool has_nullable_properties = false;  // NULL, null and None are also valid Base64.
};

// In a KONECT network with unsigned weights, a negative one removes an edge.
inline bool is_removal_weight(std::string_view weight) { return weight.starts_with('-'); }

// Interprets the items of --columns: each column's role in file order ("-,target,source"),
// assignments ("source=fan,target=3"), or the columns of the source, target and time ("2,1").
absl::StatusOr<ColumnLayout> parse_layout(std::span<const std::string> items,
                                          const TableSample& sample);

// Returns text such as "--columns source=2,target=COLUMN", with a placeholder for a missing vertex.
std::string format_columns_option(const ColumnLayout& layout);

// Returns text such as "column 1 'fan'".
std::string describe_column(const TableSample& sample, size_t index);

// Returns a description such as "source = column 1 'fan', target = column 2 'star', time = now".
std::string describe_layout(const ColumnLayout& layout, const TableSample& sample);

}  // namespace hivegraph::bulk
