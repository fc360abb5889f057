#include "bulk/edge_list/row_reader.h"

#include <absl/cleanup/cleanup.h>
#include <csv.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/types.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t max_row_size_bytes = mebibyte;
constexpr size_t not_found = std::string_view::npos;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

bool is_space(char character) { return character == ' ' || character == '\t' || character == '\r'; }

std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

bool is_blank_or_table_rule(std::string_view line) {
  return line.find_first_not_of(" \t\r,;|\"\x1a") == not_found ||
         (line.find_first_not_of(" \t\r,;|+-=:") == not_found && line.find("--") != not_found);
}

// psql ends a table with a line such as "(3 rows)".
bool is_row_count_footer(std::string_view line) {
  return line.starts_with('(') && (line.ends_with(" row)") || line.ends_with(" rows)"));
}

size_t get_comment_marker_size(std::string_view line) {
  constexpr std::array spreadsheet_errors = {"#N/A",   "#VALUE!", "#REF!",
                                             "#NAME?", "#NUM!",   "#DIV/0!"};
  if (line.starts_with("//")) return 2;
  if (line.starts_with('%')) return 1;
  const auto is_prefix = [&](const char* error) { return line.starts_with(error); };
  return line.starts_with('#') && std::ranges::none_of(spreadsheet_errors, is_prefix) ? 1 : 0;
}

// Whether `word` continues the date or the time of day in `previous_field`.
bool continues_timestamp(std::string_view previous_field, std::string_view word) {
  const bool is_time_of_day = word.size() >= 5 && word[2] == ':' && word[0] <= '9';
  const bool is_zone = word[0] == '+' || word[0] == '-' || word == "UTC";
  return is_time_of_day || (is_zone && previous_field.find(' ') != not_found && word.size() > 2);
}

void split_at_whitespace(std::string_view line, std::vector<std::string_view>& fields) {
  for (line = trim_spaces(line); !line.empty();) {
    const std::string_view word(line.begin(), std::ranges::find_if(line, is_space));
    if (!fields.empty() && continues_timestamp(fields.back(), word)) {
      fields.back() = {fields.back().begin(), word.end()};
    } else {
      fields.push_back(word);
    }
    line = trim_spaces(line.substr(word.size()));
  }
}

struct CsvOutput {
  std::vector<std::string>* fields;
  bool is_row_complete = false;

  static void append_field(void* bytes, size_t size, void* output) {
    static_cast<CsvOutput*>(output)->fields->emplace_back(static_cast<const char*>(bytes), size);
  }

  static void complete_row(int /*terminator*/, void* output) {
    static_cast<CsvOutput*>(output)->is_row_complete = true;
  }
};

}  // namespace

RowReader::RowReader(InputFile file) : file_(std::move(file)), buffer_(max_row_size_bytes) {}

absl::StatusOr<RowReader> RowReader::open(const std::string& path) {
  ASSIGN_OR_RETURN(InputFile file, InputFile::open(path));
  RowReader reader(std::move(file));
  RETURN_IF_ERROR(reader.fill_buffer());
  reader.preview_ = reader.unread_;
  if (reader.preview_.substr(0, 64).find('\0') != not_found) {
    return absl::InvalidArgumentError(
        fmt::format("{}:1: expected UTF-8 text or gzip, got UTF-16 or binary data; save the file "
                    "as CSV in UTF-8",
                    reader.get_file_name()));
  }
  if (reader.preview_.find('\n') == not_found) reader.line_terminator_ = '\r';
  return reader;
}

void RowReader::restart_preview(char delimiter) {
  HIVEGRAPH_CHECK(is_previewing_, "the preview of {} has ended", get_file_name());
  delimiter_ = delimiter;
  unread_ = preview_;
  line_number_ = 0;
}

void RowReader::end_preview(char delimiter) {
  restart_preview(delimiter);
  is_previewing_ = false;
}

absl::StatusOr<Row> RowReader::read_row() {
  fields_.clear();
  Row row;
  while (fields_.empty()) {
    ASSIGN_OR_RETURN(std::optional<std::string_view> line, read_line());
    if (!line) return Row{};
    row = {.line_number = line_number_};
    // Almost every line starts with a digit, and needs none of these checks.
    if (line->empty() || line->front() < '0' || line->front() > '9') {
      if (line->starts_with(byte_order_mark)) line->remove_prefix(byte_order_mark.size());
      if (is_blank_or_table_rule(*line) || is_row_count_footer(trim_spaces(*line))) continue;
      if (const size_t marker_size = get_comment_marker_size(trim_spaces(*line)); marker_size > 0) {
        row.is_comment = true;
        line = trim_spaces(*line).substr(marker_size);
      }
    }
    if (row.is_comment || line->find('"') == not_found) {
      split_plain_line(*line);
    } else {
      RETURN_IF_ERROR(split_quoted_row(*line));
    }
  }
  row.fields = fields_;
  return row;
}

absl::Status RowReader::fill_buffer() {
  if (unread_.size() == buffer_.size()) {
    return absl::InvalidArgumentError(fmt::format(
        "{}:{}: line is longer than {} bytes", get_file_name(), line_number_ + 1, buffer_.size()));
  }
  if (!unread_.empty()) std::memmove(buffer_.data(), unread_.data(), unread_.size());
  ASSIGN_OR_RETURN(const size_t read_size, file_.read(std::span(buffer_).subspan(unread_.size())));
  unread_ = {buffer_.data(), unread_.size() + read_size};
  is_file_exhausted_ = unread_.size() < buffer_.size();
  return absl::OkStatus();
}

absl::StatusOr<std::optional<std::string_view>> RowReader::read_line() {
  size_t line_size = unread_.find(line_terminator_);
  while (line_size == not_found && !is_file_exhausted_) {
    if (is_previewing_) return std::nullopt;
    RETURN_IF_ERROR(fill_buffer());
    line_size = unread_.find(line_terminator_);
  }
  if (unread_.empty()) return std::nullopt;
  const std::string_view line = unread_.substr(0, line_size);
  unread_.remove_prefix(std::min(line.size() + 1, unread_.size()));
  ++line_number_;
  return line;
}

void RowReader::split_plain_line(std::string_view line) {
  if (delimiter_ == whitespace_delimiter) return split_at_whitespace(line, fields_);
  while (true) {
    const size_t field_size = line.find(delimiter_);
    fields_.push_back(trim_spaces(line.substr(0, field_size)));
    if (field_size == not_found) return;
    line.remove_prefix(field_size + 1);
  }
}

absl::Status RowReader::split_quoted_row(std::string_view first_line) {
  csv_parser parser{};
  csv_init(&parser, 0);
  const absl::Cleanup free_parser = [&] { csv_free(&parser); };
  csv_set_delim(&parser, delimiter_);
  csv_set_term_func(&parser, [](unsigned char byte) -> int { return byte == '\n'; });
  csv_set_space_func(&parser, [](unsigned char byte) -> int { return is_space(byte); });
  unquoted_fields_.clear();
  CsvOutput output{&unquoted_fields_};
  const uint64_t first_line_number = line_number_;
  size_t row_size_bytes = 0;
  for (std::optional<std::string_view> line = first_line;;) {
    for (const std::string_view bytes : {*line, std::string_view("\n")}) {
      row_size_bytes += csv_parse(&parser, bytes.data(), bytes.size(), CsvOutput::append_field,
                                  CsvOutput::complete_row, &output);
    }
    if (output.is_row_complete) break;
    ASSIGN_OR_RETURN(line, read_line());
    if (!line || row_size_bytes > max_row_size_bytes) {
      return absl::InvalidArgumentError(fmt::format("{}:{}: quoted field has no closing quote",
                                                    get_file_name(), first_line_number));
    }
  }
  for (const std::string& field : unquoted_fields_) {
    if (delimiter_ != whitespace_delimiter || !field.empty()) fields_.push_back(trim_spaces(field));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
