// Converts the fields of a row to an edge.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "bulk/edge_list/column_layout.h"
#include "bulk/edge_list/time_parser.h"
#include "bulk/edge_record.h"

namespace hivegraph::bulk {

// Not thread-safe.
class RowParser {
 public:
  using Fields = std::span<const std::string_view>;

  // `layout` must be complete.
  RowParser(const ColumnLayout& layout, size_t column_count, TimeParser time_parser,
            std::string edge_type);

  // Fills `record`, which is valid until the next call, and while `fields` are. Returning it would
  // cost a copy for each row.
  absl::Status parse_row(Fields fields, EdgeRecord& record);

 private:
  absl::StatusOr<std::string_view> parse_properties(Fields fields);

  ColumnLayout layout_;
  TimeParser time_parser_;
  std::string edge_type_;
  size_t min_field_count_;
  size_t max_field_count_;
  std::string decoded_properties_;
};

}  // namespace hivegraph::bulk
