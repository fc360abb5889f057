#include "bulk/edge_list/edge_list_file.h"

#include <algorithm>
#include <filesystem>
#include <tuple>

#include "bulk/edge_list/column_names.h"
#include "bulk/edge_list/count_line_filter.h"
#include "bulk/edge_list/layout_detector.h"
#include "bulk/edge_list/recorded_rows.h"
#include "bulk/edge_list/rounded_ids.h"
#include "bulk/task_pipeline.h"

namespace hivegraph::bulk {
namespace {

constexpr std::string_view second_header_message =
    "a table with another header starts here; save it as a separate file";

class DiscardingHandler final : public EdgeListHandler {
 public:
  void handle_layout(const std::string& /*description*/) override {}
  absl::Status handle_edge(const EdgeRecord& /*record*/) override { return absl::OkStatus(); }
  void handle_invalid_row(const std::string& /*message*/) override {}
};

bool resembles_seconds(std::span<const std::string_view> values) {
  TimeParser parser({.unit = TimeUnit::Seconds}, {});
  const auto is_time = [&](std::string_view value) {
    return is_numeric(value) && parser.resembles_time(value);
  };
  return 2 * std::ranges::count_if(values, is_time) > std::ssize(values);
}

absl::StatusOr<TimeParser> create_time_parser(TimeOptions options, const ColumnLayout& layout,
                                              const TableSample& sample) {
  if (!layout.time) {
    if ((!options.unit && options.format.empty()) || sample.column_count == 2)
      return TimeParser(options, {});
    return absl::InvalidArgumentError(
        "--time-unit or --time-format is given, but no time column was found; pass --columns");
  }
  if (!options.format.empty()) RETURN_IF_ERROR(check_time_format(options.format));
  const std::vector<std::string_view> values = sample.get_values(*layout.time);
  if (!options.unit && *layout.time < sample.header.size()) {
    const std::string& name = sample.header[*layout.time];
    options.unit = find_unit_in_column_name(name);
    // These are the names of an export, whose times are milliseconds however small they are.
    if (!options.unit && normalize_column_name(name) == "time") {
      (layout.base64_properties ? options.unit : options.small_number_unit) =
          TimeUnit::Milliseconds;
      if (options.unit && options.format.empty() && resembles_seconds(values)) {
        return absl::InvalidArgumentError(fmt::format(
            "times such as {} could be seconds, or an export's milliseconds in January 1970; pass "
            "--time-unit s or --time-unit ms",
            quote_field(values.front())));
      }
      if (options.unit && options.format.empty() &&
          2 * std::ranges::count_if(values, is_compact_date) > std::ssize(values)) {
        return absl::InvalidArgumentError(fmt::format(
            "times such as {} could be dates, or an export's milliseconds; pass --time-format or "
            "--time-unit ms",
            quote_field(values.front())));
      }
    }
  }
  return TimeParser(options, values);
}

bool is_number_or_date(std::string_view word) {
  return word.find_first_not_of("0123456789-./:") == std::string_view::npos;
}

// Whether `names` give every column the role that it has under `header`.
bool agrees_with_layout(const std::vector<std::string>& names,
                        const std::vector<std::string>& header, const ColumnLayout& layout) {
  using enum ColumnRole;
  for (size_t index = 0; index < names.size(); ++index) {
    const ColumnRole role = classify_column_name(names[index]);
    if (index == layout.source && role != Source && role != Actor) return false;
    if (index == layout.target && role != Target && role != TargetOrFlag && role != Object)
      return false;
    if ((role == Time) != (index == layout.time)) return false;
    if ((role == Properties) != (index == layout.base64_properties)) return false;
    if (role == Time && find_unit_in_column_name(names[index]) !=
                            find_unit_in_column_name(get_field(header, index)))
      return false;
  }
  return true;
}

absl::Status check_absence_of_second_table(RowReader& reader) {
  while (true) {
    ASSIGN_OR_RETURN(const Row row, reader.read_row());
    if (row.fields.empty()) return absl::OkStatus();
    if (is_copy_statement(row.fields.front())) {
      return reader.create_error(row.line_number,
                                 "the dump has a second table; select one with pg_dump --table");
    }
  }
}

}  // namespace

absl::StatusOr<EdgeListFile> EdgeListFile::open(const std::string& path,
                                                const EdgeListOptions& options,
                                                const std::vector<std::string>& separate_header) {
  EdgeListFile file;
  file.path_ = path;
  TableSample& sample = file.sample_;
  file.thread_count_ = options.thread_count;
  ASSIGN_OR_RETURN(BlockReader block_reader, BlockReader::open(path));
  RowReader reader(block_reader.get_preview());
  ASSIGN_OR_RETURN(sample, sample_table(reader, options.quoting, options.delimiter));
  const auto create_error = [&](std::string_view message) {
    return reader.create_error(std::max<uint64_t>(sample.last_preamble_line, 1), message);
  };
  if (sample.rows.empty()) {
    if (sample.is_complete) return file;
    return create_error(sample.format == FileFormat::PostgresDump
                            ? "the dump's first table is empty; select one with pg_dump --table"
                            : "line is longer than 1 MiB, or the first 1 MiB has no row");
  }
  if (sample.header.empty() && !separate_header.empty()) {
    const size_t name_count = count_used_fields(separate_header);
    if (name_count != sample.column_count && name_count != sample.rows.front().fields.size()) {
      return create_error(
          fmt::format("expected the {} columns of the preceding header file, got {}", name_count,
                      sample.column_count));
    }
    sample.header = separate_header;
    sample.column_count = name_count;
  }
  if (const absl::Status status = file.determine_layout(options); !status.ok()) {
    return create_error(std::string(status.message()));
  }
  const auto rounded_id = find_rounded_id(sample, *file.layout_.source, *file.layout_.target);
  if (rounded_id && !options.allow_rounded_ids) {
    return reader.create_error(
        rounded_id->line_number,
        rounded_id->evidence +
            ", so a spreadsheet probably rounded IDs; save them as text, or pass "
            "--allow-rounded-ids if they are exact");
  }
  file.could_start_with_counts_ =
      options.columns.empty() && !file.layout_.time && could_start_with_counts(sample);
  std::error_code ignored_error;  // The file is then read only once, like a pipe.
  if (path == "-" || !std::filesystem::is_regular_file(path, ignored_error)) {
    if (file.requires_all_rows() && options.columns.empty()) {
      return create_error(fmt::format(
          "later rows could have another type, state or table, and a pipe cannot be checked in "
          "advance; import a regular file, or pass {} to import every row",
          format_columns_option(file.layout_)));
    }
    file.pipe_reader_ = std::move(block_reader);
    file.is_pipe_ = true;
  }
  sample.rows = std::vector{sample.rows.front()};
  return file;
}

absl::Status EdgeListFile::determine_layout(const EdgeListOptions& options) {
  ASSIGN_OR_RETURN(layout_, options.columns.empty()
                                ? detect_layout(sample_, options.time, options.edge_type)
                                : parse_layout(options.columns, sample_));
  ASSIGN_OR_RETURN(TimeParser time_parser, create_time_parser(options.time, layout_, sample_));
  parser_.emplace(layout_, sample_.column_count, std::move(time_parser), options.edge_type);
  if (layout_.edge_type) labels_[describe_column(sample_, *layout_.edge_type)] = options.edge_type;
  for (const size_t index : layout_.constant_columns) {
    labels_[describe_column(sample_, index)] = get_field(sample_.rows.front().fields, index);
  }
  sample_.dialect.text_column = layout_.text_properties;
  sample_.dialect.has_padding = sample_.padded_columns.contains(*layout_.source) ||
                                sample_.padded_columns.contains(*layout_.target);
  return absl::OkStatus();
}

bool EdgeListFile::requires_all_rows() const {
  return !sample_.is_complete &&
         (!layout_.constant_columns.empty() || sample_.format == FileFormat::PostgresDump);
}

bool EdgeListFile::conflicts_with(const EdgeListFile& other) const {
  const auto get_roles = [](const ColumnLayout& layout) {
    return std::tie(layout.source, layout.target, layout.time, layout.base64_properties,
                    layout.edge_type, layout.constant_columns);
  };
  // Without a header, `column_count` omits the empty columns at the end.
  const bool has_equal_width =
      sample_.column_count == other.sample_.column_count ||
      (has_rows() && other.has_rows() &&
       sample_.rows.front().fields.size() == other.sample_.rows.front().fields.size());
  if (has_equal_width) return get_roles(layout_) != get_roles(other.layout_);
  // Rows can also omit those columns.
  return std::max(other.layout_.source, other.layout_.target) < sample_.column_count &&
         sample_.column_count < other.sample_.column_count && other.has_rows() &&
         std::tie(layout_.source, layout_.target) !=
             std::tie(other.layout_.source, other.layout_.target);
}

absl::Status EdgeListFile::verify_content() {
  const bool is_matrix = sample_.format == FileFormat::MatrixMarket;
  if (is_pipe_ || (sample_.is_complete && !is_matrix)) return absl::OkStatus();
  if (requires_all_rows() || layout_.unsigned_weight || is_matrix) {
    DiscardingHandler handler;
    return read_edges(handler);
  }
  ASSIGN_OR_RETURN(InputFile file, InputFile::open(path_));
  return file.verify_checksums();
}

absl::Status EdgeListFile::read_edges(EdgeListHandler& handler) {
  if (!has_rows()) {
    handler.handle_layout(fmt::format("{}: no rows", path_));
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(BlockReader reader,
                   is_pipe_ ? *std::move(pipe_reader_) : BlockReader::open(path_));
  const TextBlock location{.file_name = reader.get_preview().file_name};
  handler.handle_layout(
      fmt::format("{}: {}", location.file_name, describe_layout(layout_, sample_)));
  if (!could_start_with_counts_) return read_blocks(reader, handler);
  CountLineFilter filter(handler);
  const absl::Status status = read_blocks(reader, filter);
  if (!filter.is_count_line()) {
    RETURN_IF_ERROR(status);
    return filter.pass_first_edge();
  }
  const absl::Status error = location.create_error(
      sample_.rows.front().line_number,
      "could be the counts of the vertices and edges; delete the line, or pass --columns "
      "source=1,target=2 if it is an edge");
  handler.handle_invalid_row(std::string(error.message()));
  return status;
}

// The result of parsing a block as if it started at a row of the table, as nearly all do.
struct EdgeListFile::ParsedBlock {
  TextBlock block;
  std::unique_ptr<RecordedRows> rows;  // Null if the block was not parsed.
  ParseState state;
  absl::Status status;
};

absl::Status EdgeListFile::read_blocks(BlockReader& reader, EdgeListHandler& handler) const {
  TaskPipeline<ParsedBlock> parsed_blocks(thread_count_);
  ParseState state;
  while (true) {
    absl::StatusOr<TextBlock> block = reader.read_block();
    // The last block needs the state of all others, and a read error follows their rows.
    const bool is_parallel = block.ok() && !block->is_last && thread_count_ > 1;
    while (is_parallel ? parsed_blocks.is_full() : !parsed_blocks.empty()) {
      RETURN_IF_ERROR(handle_block(parsed_blocks.take_result(), state, handler));
    }
    RETURN_IF_ERROR(block.status());
    if (is_parallel) {
      parsed_blocks.add_task(
          [this, block = *std::move(block)]() mutable { return parse_ahead(std::move(block)); });
      continue;
    }
    const bool is_last = block->is_last;
    RETURN_IF_ERROR(handle_block({.block = *std::move(block)}, state, handler));
    if (is_last) return absl::OkStatus();
  }
}

EdgeListFile::ParsedBlock EdgeListFile::parse_ahead(TextBlock block) const {
  ParsedBlock parsed{std::move(block), std::make_unique<RecordedRows>()};
  parsed.status = parse_block(parsed.block, parsed.state, *parsed.rows);
  if (!parsed.rows->is_complete()) parsed.rows.reset();
  return parsed;
}

absl::Status EdgeListFile::handle_block(ParsedBlock parsed, ParseState& state,
                                        EdgeListHandler& handler) const {
  if (std::optional<TextBlock> block = std::exchange(state.unfinished_row, std::nullopt)) {
    block->text += parsed.block.text;
    block->is_last = parsed.block.is_last;
    return parse_block(*block, state, handler);
  }
  if (!parsed.rows || state.is_after_dump_table) return parse_block(parsed.block, state, handler);
  RETURN_IF_ERROR(parsed.rows->replay_rows(handler));
  parsed.state.row_count += state.row_count;
  if (const std::optional<size_t> size = state.min_last_field_size) {
    parsed.state.min_last_field_size =
        std::min(*size, parsed.state.min_last_field_size.value_or(SIZE_MAX));
  }
  state = std::move(parsed.state);
  return parsed.status;
}

absl::Status EdgeListFile::parse_block(const TextBlock& block, ParseState& state,
                                       EdgeListHandler& handler) const {
  RowReader reader(block, sample_.dialect);
  absl::Status status =
      state.is_after_dump_table ? absl::OkStatus() : read_rows(reader, state, handler);
  if (state.is_after_dump_table) status = check_absence_of_second_table(reader);
  state.unfinished_row = reader.get_unfinished_row();
  if (state.unfinished_row) return absl::OkStatus();
  if (!status.ok() || !block.is_last || state.is_after_dump_table) return status;
  if (state.row_count < layout_.min_row_count) {
    return reader.create_error(
        sample_.last_preamble_line,
        fmt::format("the matrix declares {} entries but has {}, so it is truncated; pass {} to "
                    "import those",
                    layout_.min_row_count, state.row_count, format_columns_option(layout_)));
  }
  if (sample_.format != FileFormat::PostgresDump) return absl::OkStatus();
  return reader.create_error(sample_.last_preamble_line,
                             "COPY has no terminator, so the dump is truncated");
}

// Ends at the end of the block, or of a dump's table.
absl::Status EdgeListFile::read_rows(RowReader& reader, ParseState& state,
                                     EdgeListHandler& handler) const {
  const bool is_dump = sample_.format == FileFormat::PostgresDump;
  RowParser parser = *parser_;  // Each thread needs its own.
  std::optional<size_t>& min_last_field_size = state.min_last_field_size;
  while (true) {
    ASSIGN_OR_RETURN(const Row& row, reader.read_row());
    if (row.fields.empty()) return absl::OkStatus();
    if (row.line_number <= sample_.last_preamble_line) continue;
    EdgeRecord record;
    const absl::Status status = parser.parse_row(row.fields, record);
    if (!row.is_comment) ++state.row_count;
    if (row.is_comment) {
      if (!status.ok()) RETURN_IF_ERROR(check_comment(reader, row));
      // "#1,2" is a disabled row, but "#tag,1,2" could as well start with a text field.
      if (!status.ok() || is_numeric(row.fields.front()) || layout_.time == 0) continue;
      const absl::Status error = absl::InvalidArgumentError(
          "could be a row or a comment; quote its first field or delete it");
      RETURN_IF_ERROR(report_invalid_row(reader, row, error, handler));
    } else if (!row.has_terminator && status.ok() &&
               could_be_truncated(row, min_last_field_size.value_or(0))) {
      const absl::Status error = absl::InvalidArgumentError(
          "the file could be truncated inside this row; if it is complete, append a line feed");
      RETURN_IF_ERROR(report_invalid_row(reader, row, error, handler));
    } else if (status.ok()) {
      min_last_field_size =
          std::min(min_last_field_size.value_or(SIZE_MAX), row.fields.back().size());
      if (!layout_.constant_columns.empty()) RETURN_IF_ERROR(check_constant_columns(reader, row));
      RETURN_IF_ERROR(check_absence_of_removal(reader, row));
      RETURN_IF_ERROR(handler.handle_edge(record));
    } else if (is_dump && is_copy_terminator(row.fields)) {
      state.is_after_dump_table = true;
      return absl::OkStatus();
    } else {
      RETURN_IF_ERROR(report_invalid_row(reader, row, status, handler));
    }
  }
}

// Editors save files without a final line ending, so such a row is valid unless it can have lost
// a part of its edge: a field, or the end of a value that is shorter than every earlier row's.
bool EdgeListFile::could_be_truncated(const Row& row, size_t min_last_field_size) const {
  const size_t last_index = row.fields.size() - 1;
  const size_t last_used_index = *std::max({layout_.source, layout_.target, layout_.time,
                                            layout_.base64_properties, layout_.text_properties});
  if (last_index != last_used_index) return last_index < last_used_index;
  return row.fields.back().size() < min_last_field_size ||
         (sample_.format == FileFormat::Export && is_pipe_);
}

// In concatenated files, a comment can start a table with another layout.
absl::Status EdgeListFile::check_comment(const RowReader& reader, const Row& row) const {
  const SampleRow comment{.fields = {row.fields.begin(), row.fields.end()}};
  if (parse_banner(comment) == FileFormat::MatrixMarket) {
    return reader.create_error(row.line_number,
                               "a second matrix starts here; save it as a separate file");
  }
  const auto names = parse_vertex_header(comment, sample_.column_count);
  if (!names || *names == sample_.header || comment.fields == sample_.header ||
      std::ranges::any_of(*names, is_number_or_date) ||
      agrees_with_layout(*names, sample_.header, layout_)) {
    return absl::OkStatus();
  }
  return reader.create_error(row.line_number, second_header_message);
}

absl::Status EdgeListFile::check_constant_columns(const RowReader& reader, const Row& row) const {
  for (const size_t index : layout_.constant_columns) {
    const std::string_view expected_value = get_field(sample_.rows.front().fields, index);
    const std::string_view value = get_field(row.fields, index);
    if (equals_ignoring_case(value, expected_value)) continue;
    return reader.create_error(
        row.line_number,
        fmt::format("{} mixes {} and {}; filter the rows, or pass {} to import all of them",
                    describe_column(sample_, index), quote_field(expected_value),
                    quote_field(value), format_columns_option(layout_)));
  }
  return absl::OkStatus();
}

absl::Status EdgeListFile::check_absence_of_removal(const RowReader& reader, const Row& row) const {
  if (!layout_.unsigned_weight ||
      !is_removal_weight(get_field(row.fields, *layout_.unsigned_weight))) {
    return absl::OkStatus();
  }
  return reader.create_error(row.line_number,
                             fmt::format("a negative weight in {} could mark a removed edge; "
                                         "filter the rows, or pass {} to import all "
                                         "of them",
                                         describe_column(sample_, *layout_.unsigned_weight),
                                         format_columns_option(layout_)));
}

absl::Status EdgeListFile::report_invalid_row(const RowReader& reader, const Row& row,
                                              const absl::Status& error,
                                              EdgeListHandler& handler) const {
  // Concatenated files repeat their header. After another header, the layout would be wrong.
  if (std::ranges::equal(row.fields, sample_.header)) return absl::OkStatus();
  if (std::ranges::none_of(row.fields, is_numeric)) {
    const std::vector<std::string> names(row.fields.begin(), row.fields.end());
    if (std::ranges::is_permutation(names, sample_.header) || names_two_vertices(names)) {
      return reader.create_error(row.line_number, second_header_message);
    }
  }
  const absl::Status located_error =
      reader.create_error(row.line_number, std::string(error.message()));
  handler.handle_invalid_row(std::string(located_error.message()));
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
