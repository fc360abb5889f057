#include "bulk/edge_list/row_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "bulk/edge_list/field.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t not_found = std::string_view::npos;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

bool is_space(char character) { return character == ' ' || character == '\t' || character == '\r'; }

std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

bool is_blank_or_table_rule(std::string_view line) {
  return line.find_first_not_of(" \t\r,;|\"\x1a") == not_found || line.starts_with("```") ||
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
  if (absl::ascii_isdigit(word[0])) return word.size() >= 4 && (word[1] == ':' || word[2] == ':');
  if (!absl::ascii_isdigit(previous_field[0]) || previous_field.find(':') == not_found)
    return false;
  const bool is_offset = (word[0] == '+' || word[0] == '-') && word.size() > 2;
  return is_offset || word == "am" || word == "pm" ||
         (word.size() <= 4 && std::ranges::all_of(word, absl::ascii_isupper));
}

void split_at_whitespace(std::string_view line, std::vector<std::string_view>& fields) {
  for (line = trim_spaces(line); !line.empty();) {
    // NetworkX ends a line with a dictionary of attributes.
    const bool is_dictionary = line.front() == '{' && line.back() == '}';
    const std::string_view word(line.begin(),
                                is_dictionary ? line.end() : std::ranges::find_if(line, is_space));
    if (!fields.empty() && continues_timestamp(fields.back(), word)) {
      fields.back() = {fields.back().begin(), word.end()};
    } else {
      fields.emplace_back(word.data(), word.size());
    }
    line = trim_spaces(line.substr(word.size()));
  }
}

std::string_view trim_carriage_returns(std::string_view text) {
  while (text.ends_with('\r')) text.remove_suffix(1);
  return text;
}

bool has_quotes(Quoting quoting) {
  return quoting == Quoting::Double || quoting == Quoting::Backslash;
}

bool has_escapes(Quoting quoting) {
  return quoting == Quoting::Backslash || quoting == Quoting::EscapeOnly;
}

// `character` follows a backslash. \N is null, which is an empty field.
void append_unescaped(char character, std::string& text) {
  constexpr std::string_view letters = "0bfnrtvZ";
  constexpr std::array values = {'\0', '\b', '\f', '\n', '\r', '\t', '\v', '\x1a'};
  const size_t index = letters.find(character);
  if (character != 'N') text += index == not_found ? character : values[index];
}

}  // namespace

void RowReader::restart_preview(const Dialect& dialect) {
  is_previewing_ = true;
  dialect_ = dialect;
  padded_columns_.clear();
  unread_ = block_.text;
  line_number_ = block_.preceding_line_count;
}

absl::StatusOr<Row> RowReader::read_row() {
  fields_.clear();
  Row row;
  while (fields_.empty()) {
    row_text_ = unread_;
    std::optional<std::string_view> line = read_line();
    if (!line) return Row{};
    row = {.line_number = line_number_};
    // Almost every line starts with a digit, and needs none of these checks.
    if (line->empty() || line->front() < '0' || line->front() > '9') {
      if (line->starts_with(byte_order_mark)) line->remove_prefix(byte_order_mark.size());
      if (is_blank_or_table_rule(*line) || is_row_count_footer(trim_spaces(*line))) continue;
      if (const size_t marker_size = get_comment_marker_size(trim_spaces(*line)); marker_size > 0) {
        row.is_comment = true;
        line = trim_spaces(*line).substr(marker_size);
        if (line->find_first_of("\r\n") != not_found) {
          return create_error(line_number_,
                              "the file mixes line endings, so this comment could contain rows; "
                              "convert all of them to line feeds");
        }
      }
    }
    if (row.is_comment || !requires_decoding(*line)) {
      split_plain_line(*line);
    } else {
      RETURN_IF_ERROR(decode_row(*line));
    }
  }
  row.fields = fields_;
  row.has_terminator = is_line_terminated_;
  return row;
}

std::optional<std::string_view> RowReader::read_line() {
  const size_t line_size = unread_.find(block_.line_terminator);
  if (unread_.empty() || (line_size == not_found && !block_.is_last)) return std::nullopt;
  const std::string_view line = unread_.substr(0, line_size);
  unread_.remove_prefix(std::min(line.size() + 1, unread_.size()));
  ++line_number_;
  is_line_terminated_ = line_size != not_found || line.ends_with('\n');
  return line_size == not_found ? trim_final_line_feeds(line) : line;
}

size_t RowReader::find_delimiter(std::string_view text) const {
  return dialect_.delimiter == double_colon_delimiter ? text.find("::")
                                                      : text.find(dialect_.delimiter);
}

bool RowReader::starts_with_delimiter(std::string_view text) const {
  if (dialect_.delimiter == double_colon_delimiter) return text.starts_with("::");
  return text.starts_with(dialect_.delimiter) ||
         (dialect_.delimiter == whitespace_delimiter && text.starts_with('\t'));
}

std::string_view RowReader::skip_padding(std::string_view text) const {
  while (!text.empty() && is_space(text.front()) && !starts_with_delimiter(text)) {
    text.remove_prefix(1);
  }
  return text;
}

bool RowReader::requires_decoding(std::string_view line) const {
  if (has_escapes(dialect_.quoting) && line.find('\\') != not_found) return true;
  const size_t quote_index = has_quotes(dialect_.quoting) ? line.find('"') : not_found;
  return quote_index != not_found &&
         (dialect_.delimiter != whitespace_delimiter || quote_index < line.find('{'));
}

inline void RowReader::append_field(std::string_view field, bool is_quoted) {
  if (fields_.size() != dialect_.text_column || (dialect_.has_padding && !is_quoted)) {
    field = trim_spaces(field);
  }
  fields_.emplace_back(field.data(), field.size());
}

void RowReader::split_plain_line(std::string_view line) {
  if (dialect_.delimiter == whitespace_delimiter) return split_at_whitespace(line, fields_);
  for (line = trim_carriage_returns(line);;) {
    const size_t field_size = find_delimiter(line);
    if (is_previewing_ && line.starts_with(' ') &&
        is_numeric(trim_spaces(line.substr(0, field_size)))) {
      padded_columns_.insert(fields_.size());
    }
    append_field(line.substr(0, field_size));
    if (field_size == not_found) return;
    line.remove_prefix(field_size + get_delimiter_size());
  }
}

absl::Status RowReader::decode_row(std::string_view line) {
  decoded_fields_.clear();
  row_line_number_ = line_number_;
  row_size_bytes_ = line.size();
  current_line_ = line;
  while (true) {
    if (dialect_.delimiter == whitespace_delimiter) {
      while (!line.empty() && is_space(line.front())) line.remove_prefix(1);
      if (line.empty()) break;
    }
    RETURN_IF_ERROR(decode_field(line, decoded_fields_.emplace_back()));
    if (line.empty()) break;
    line.remove_prefix(get_delimiter_size());
  }
  for (const DecodedField& field : decoded_fields_) append_field(field.text, field.is_quoted);
  return absl::OkStatus();
}

absl::Status RowReader::decode_field(std::string_view& line, DecodedField& field) {
  field.is_quoted = has_quotes(dialect_.quoting) && skip_padding(line).starts_with('"');
  if (field.is_quoted) line = skip_padding(line).substr(1);
  while (field.is_quoted || !starts_with_delimiter(line)) {
    if (!field.is_quoted && (line.empty() || line == "\r")) {
      line = {};
      break;
    }
    const bool is_escape = has_escapes(dialect_.quoting) && line.starts_with('\\');
    if (line.empty() || (is_escape && line.size() == 1)) {
      field.text += block_.line_terminator;
      ASSIGN_OR_RETURN(line, read_continuation_line(!is_escape));
    } else if (is_escape || (field.is_quoted && line.starts_with("\"\""))) {
      append_unescaped(line[1], field.text);
      line.remove_prefix(2);
    } else if (field.is_quoted && line.front() == '"') {
      line = skip_padding(line.substr(1));
      if (line.empty() || starts_with_delimiter(line)) break;
      return create_error(
          row_line_number_,
          fmt::format(
              "expected a delimiter after the closing quote, got {}; pass --quoting none if "
              "quotes are ordinary characters, or --quoting backslash if they are escaped as \\\"",
              quote_field(line)));
    } else {
      const std::string_view literal(
          line.begin(), std::find_if_not(line.begin() + 1, line.end(), absl::ascii_isalnum));
      field.text += literal;
      line.remove_prefix(literal.size());
    }
  }
  return absl::OkStatus();
}

bool RowReader::resembles_row(std::string_view line) {
  split_plain_line(line);
  const bool result =
      fields_.size() >= decoded_fields_.size() && std::ranges::count_if(fields_, is_numeric) >= 2;
  fields_.clear();
  return result;
}

absl::StatusOr<std::string_view> RowReader::read_continuation_line(bool is_quoted) {
  const bool follows_row = is_quoted && dialect_.is_quoting_assumed && resembles_row(current_line_);
  const std::optional<std::string_view> line = read_line();
  if (!line && !block_.is_last) {
    unfinished_row_ = {block_.file_name, std::string(row_text_), row_line_number_ - 1,
                       block_.line_terminator};
    return absl::OutOfRangeError("the block ends inside a row");
  }
  if (line) row_size_bytes_ += line->size() + 1;
  if (!line || row_size_bytes_ > max_row_size_bytes) {
    return create_error(row_line_number_, is_quoted
                                              ? "quoted field has no closing quote; pass --quoting "
                                                "none if quotes are ordinary characters"
                                              : "row has no end after an escaped line break");
  }
  // Two unrelated literal quotes would otherwise turn the rows between them into one field.
  if (follows_row && resembles_row(*line)) {
    return create_error(
        row_line_number_,
        fmt::format("quoted field includes line {}, which resembles a row; pass --quoting none if "
                    "quotes are ordinary characters, or else --quoting double",
                    line_number_));
  }
  current_line_ = *line;
  return *line;
}

}  // namespace hivegraph::bulk
