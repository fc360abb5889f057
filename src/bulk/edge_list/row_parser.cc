#include "bulk/edge_list/row_parser.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "graph/graph_service.h"

namespace hivegraph::bulk {

RowParser::RowParser(const ColumnLayout& layout, size_t column_count, TimeParser time_parser,
                     std::string edge_type)
    : layout_(layout),
      time_parser_(std::move(time_parser)),
      edge_type_(std::move(edge_type)),
      min_field_count_(1 +
                       *std::max({layout.source, layout.target, layout.time, layout.edge_type})),
      max_field_count_(std::max(column_count, min_field_count_)) {}

absl::Status RowParser::parse_row(Fields fields, EdgeRecord& record) {
  if (fields.size() < min_field_count_ || count_used_fields(fields) > max_field_count_) {
    return absl::InvalidArgumentError(fmt::format("expected {} fields, got {} starting with {}",
                                                  max_field_count_, fields.size(),
                                                  quote_field(fields.front())));
  }
  record = {};
  ASSIGN_OR_RETURN(record.edge.source, parse_vertex_id("source", fields[*layout_.source]));
  ASSIGN_OR_RETURN(record.edge.target, parse_vertex_id("target", fields[*layout_.target]));
  if (layout_.time) {
    ASSIGN_OR_RETURN(record.edge.time_ms, time_parser_.parse_time(fields[*layout_.time]));
  }
  if (layout_.edge_type && !equals_ignoring_case(fields[*layout_.edge_type], edge_type_)) {
    return absl::InvalidArgumentError(
        fmt::format("type must be {}, got {}; pass --columns to ignore the type column",
                    quote_field(edge_type_), quote_field(fields[*layout_.edge_type])));
  }
  if (layout_.text_properties || layout_.base64_properties) {
    ASSIGN_OR_RETURN(record.properties, parse_properties(fields));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> RowParser::parse_properties(Fields fields) {
  const auto index = layout_.text_properties ? layout_.text_properties : layout_.base64_properties;
  std::string_view properties = index && *index < fields.size() ? fields[*index] : "";
  if (layout_.base64_properties && !properties.empty()) {
    if (layout_.has_nullable_properties && is_null(properties)) {
      return absl::InvalidArgumentError(fmt::format(
          "properties {} could be a null; use an empty field for that, or pass {} if it is Base64",
          quote_field(properties), format_columns_option(layout_)));
    }
    // The decoder alone accepts spaces and missing padding, and so most plain words.
    const absl::string_view encoded(properties.data(), properties.size());
    if (!absl::Base64Unescape(encoded, &decoded_properties_) ||
        absl::Base64Escape(decoded_properties_) != encoded) {
      return absl::InvalidArgumentError(fmt::format(
          "properties must be Base64, got {}; for plain text, use the role 'text' in --columns",
          quote_field(properties)));
    }
    properties = decoded_properties_;
  }
  if (properties.size() > graph::max_properties_size_bytes) {
    return absl::InvalidArgumentError(fmt::format("properties must be at most {} bytes, got {}",
                                                  graph::max_properties_size_bytes,
                                                  properties.size()));
  }
  return properties;
}

}  // namespace hivegraph::bulk
