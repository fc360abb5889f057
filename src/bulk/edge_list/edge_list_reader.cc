#include "bulk/edge_list/edge_list_reader.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "bulk/edge_list/column_layout.h"
#include "bulk/edge_list/column_names.h"
#include "bulk/edge_list/row_reader.h"
#include "bulk/edge_list/table_sample.h"
#include "graph/graph_service.h"

namespace hivegraph::bulk {
namespace {

using Fields = std::span<const std::string_view>;

bool equals_ignoring_case(std::string_view left, const std::string& right) {
  return absl::EqualsIgnoreCase({left.data(), left.size()}, right);
}

TimeParser create_time_parser(TimeOptions options, const ColumnLayout& layout,
                              const TableSample& sample) {
  if (!layout.time) return {options, {}};
  if (!options.unit && *layout.time < sample.header.size()) {
    const std::string& name = sample.header[*layout.time];
    options.unit = find_unit_in_column_name(name);
    // These are the names of an export, whose times are milliseconds however small they are.
    if (!options.unit && normalize_column_name(name) == "time") {
      (layout.base64_properties ? options.unit : options.small_number_unit) =
          TimeUnit::Milliseconds;
    }
  }
  return {options, sample.get_values(*layout.time)};
}

// A type column may spell the type in its own way ("FOLLOWS"), but must not mix several types.
absl::StatusOr<std::string> select_type_label(const std::string& edge_type,
                                              const ColumnLayout& layout,
                                              const TableSample& sample) {
  if (!layout.edge_type) return edge_type;
  const std::vector<std::string_view> labels = sample.get_values(*layout.edge_type);
  const auto is_requested = [&](auto label) { return equals_ignoring_case(label, edge_type); };
  if (labels.empty() || std::ranges::any_of(labels, is_requested)) return edge_type;
  std::string first_label(labels.front());
  for (const std::string_view label : labels) {
    if (equals_ignoring_case(label, first_label)) continue;
    return absl::InvalidArgumentError(
        fmt::format("the type column mixes {} and {}; pass --columns to import every row as '{}'",
                    quote_field(first_label), quote_field(label), edge_type));
  }
  return first_label;
}

class RowParser {
 public:
  RowParser(const EdgeListOptions& options, const ColumnLayout& layout, const TableSample& sample,
            std::string type_label)
      : layout_(layout),
        time_parser_(create_time_parser(options.time, layout, sample)),
        type_label_(std::move(type_label)),
        min_field_count_(1 +
                         *std::max({layout.source, layout.target, layout.time, layout.edge_type})),
        max_field_count_(std::max(sample.column_count, min_field_count_)) {}

  // The record is valid until the next call, and while `fields` are.
  absl::StatusOr<EdgeRecord> parse_row(Fields fields) {
    if (fields.size() < min_field_count_ || count_used_fields(fields) > max_field_count_) {
      return absl::InvalidArgumentError(fmt::format("expected {} fields, got {} starting with {}",
                                                    max_field_count_, fields.size(),
                                                    quote_field(fields.front())));
    }
    EdgeRecord record;
    ASSIGN_OR_RETURN(record.edge.source, parse_vertex_id("source", fields[*layout_.source]));
    ASSIGN_OR_RETURN(record.edge.target, parse_vertex_id("target", fields[*layout_.target]));
    if (layout_.time) {
      ASSIGN_OR_RETURN(record.edge.time_ms, time_parser_.parse_time(fields[*layout_.time]));
    }
    if (layout_.edge_type && !equals_ignoring_case(fields[*layout_.edge_type], type_label_)) {
      return absl::InvalidArgumentError(
          fmt::format("type must be {}, got {}; pass --columns to ignore the type column",
                      quote_field(type_label_), quote_field(fields[*layout_.edge_type])));
    }
    ASSIGN_OR_RETURN(record.properties, parse_properties(fields));
    return record;
  }

 private:
  absl::StatusOr<std::string_view> parse_properties(Fields fields) {
    const auto index =
        layout_.text_properties ? layout_.text_properties : layout_.base64_properties;
    std::string_view properties = index && *index < fields.size() ? fields[*index] : "";
    if (layout_.base64_properties && !properties.empty()) {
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

  ColumnLayout layout_;
  TimeParser time_parser_;
  std::string type_label_;
  size_t min_field_count_;
  size_t max_field_count_;
  std::string decoded_properties_;
};

std::string format_error(const RowReader& reader, uint64_t line_number, const absl::Status& error) {
  return fmt::format("{}:{}: {}", reader.get_file_name(), line_number,
                     std::string(error.message()));
}

absl::StatusOr<RowParser> create_row_parser(const RowReader& reader, const TableSample& sample,
                                            const EdgeListOptions& options,
                                            EdgeListHandler& handler) {
  const auto locate_error = [&](const absl::Status& error) {
    const uint64_t line_number = std::max<uint64_t>(sample.last_preamble_line, 1);
    return absl::InvalidArgumentError(format_error(reader, line_number, error));
  };
  const absl::StatusOr<ColumnLayout> layout = options.columns.empty()
                                                  ? detect_layout(sample, options.time)
                                                  : parse_layout(options.columns, sample);
  if (!layout.ok()) return locate_error(layout.status());
  if (!layout->time && (options.time.unit || !options.time.format.empty()) &&
      sample.column_count > 2) {
    return locate_error(absl::InvalidArgumentError(
        "--time-unit or --time-format is given, but no time column was found; pass --columns"));
  }
  const auto type_label = select_type_label(options.edge_type, *layout, sample);
  if (!type_label.ok()) return locate_error(type_label.status());
  const SampleRow* rounded_row = find_rounded_id(sample, *layout->source, *layout->target);
  if (rounded_row != nullptr && !options.allow_rounded_ids) {
    return absl::InvalidArgumentError(fmt::format(
        "{}:{}: every long ID has only zeros after its 15th digit, so a spreadsheet probably "
        "rounded them; save the IDs as text, or pass --allow-rounded-ids if they are exact",
        reader.get_file_name(), rounded_row->line_number));
  }
  handler.handle_layout(
      fmt::format("{}: {}", reader.get_file_name(), describe_layout(*layout, sample)));
  return RowParser(options, *layout, sample, *type_label);
}

}  // namespace

absl::Status read_edge_list(const std::string& path, const EdgeListOptions& options,
                            EdgeListHandler& handler) {
  ASSIGN_OR_RETURN(RowReader reader, RowReader::open(path));
  const TableSample sample = sample_table(reader);
  ASSIGN_OR_RETURN(RowParser parser, create_row_parser(reader, sample, options, handler));
  reader.end_preview(sample.delimiter);
  while (true) {
    ASSIGN_OR_RETURN(const Row row, reader.read_row());
    if (row.fields.empty()) return absl::OkStatus();
    if (row.is_comment || row.line_number <= sample.last_preamble_line) continue;
    const absl::StatusOr<EdgeRecord> record = parser.parse_row(row.fields);
    if (record.ok()) {
      RETURN_IF_ERROR(handler.handle_edge(*record));
    } else if (!std::ranges::equal(row.fields, sample.header)) {  // Concatenation repeats it.
      handler.handle_invalid_row(format_error(reader, row.line_number, record.status()));
    }
  }
}

}  // namespace hivegraph::bulk
