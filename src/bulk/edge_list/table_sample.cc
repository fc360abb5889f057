#include "bulk/edge_list/table_sample.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include <utility>

#include "bulk/edge_list/column_names.h"
#include "bulk/edge_list/field.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t max_sample_row_count = 1000;

using Rows = std::vector<SampleRow>;

// The first rows of a file in one dialect.
struct Preview {
  Dialect dialect;
  Rows rows;
  absl::Status status;  // The error of the first malformed row.
  std::set<size_t> padded_columns;
  bool is_complete = false;
};

Preview read_preview(RowReader& reader, const Dialect& dialect, uint64_t first_line_number = 1) {
  reader.restart_preview(dialect);
  Preview preview{.dialect = dialect};
  for (size_t row_count = 0; row_count < max_sample_row_count;) {
    const absl::StatusOr<Row> row = reader.read_row();
    if (absl::IsOutOfRange(row.status()) || (row.ok() && row->fields.empty())) {
      preview.is_complete = reader.is_last_block();
      break;
    }
    if (!row.ok()) {
      preview.status.Update(row.status());
      ++row_count;
    } else if (row->line_number >= first_line_number) {
      preview.rows.push_back(
          {row->line_number, {row->fields.begin(), row->fields.end()}, row->is_comment});
      if (!row->is_comment) ++row_count;
    }
  }
  preview.padded_columns = reader.get_padded_columns();
  return preview;
}

bool has_two_numbers(const SampleRow& row) {
  return !row.is_comment && std::ranges::count_if(row.fields, is_numeric) >= 2;
}

bool starts_with_number(std::string_view field) {
  return !field.empty() && (absl::ascii_isdigit(field.front()) || is_numeric(field));
}

// True for a damaged data row too, so that it is reported and not taken for a title or a header.
bool resembles_data(const SampleRow& row) {
  return !row.is_comment && std::ranges::any_of(row.fields, starts_with_number);
}

// "1, 2" has commas as its delimiter, although it also splits at whitespace.
std::vector<std::string_view> list_ids(const SampleRow& row) {
  std::vector<std::string_view> ids;
  for (const std::string& field : row.fields) {
    if (!row.is_comment && parse_decimal(field)) ids.push_back(field);
  }
  return ids;
}

bool has_two_ids(const SampleRow& row) { return list_ids(row).size() >= 2; }

// The rows with two IDs, and then those with two fields, which include a header.
std::pair<ptrdiff_t, ptrdiff_t> score_delimiter(const Preview& preview) {
  const auto has_two_fields = [](const SampleRow& row) {
    return !row.is_comment && row.fields.size() >= 2;
  };
  return {std::ranges::count_if(preview.rows, has_two_ids),
          std::ranges::count_if(preview.rows, has_two_fields)};
}

std::string describe_delimiter(char delimiter) {
  if (delimiter == '\t') return "tab";
  if (delimiter == whitespace_delimiter) return "space";
  return delimiter == double_colon_delimiter ? "'::'" : fmt::format("'{}'", delimiter);
}

// "1,2,7;3;4" holds the IDs 1 and 2, or 3 and 4. Tabs also count as whitespace, with the same IDs.
absl::Status check_distinct_score(const RowReader& reader, const Preview& best,
                                  const Preview& other) {
  const auto row = std::ranges::find_if(best.rows, has_two_ids);
  if (row == best.rows.end() || score_delimiter(other) != score_delimiter(best)) {
    return absl::OkStatus();
  }
  const auto other_row = std::ranges::find_if(other.rows, has_two_ids);
  const std::vector<std::string_view> ids = list_ids(*row);
  if (std::equal(ids.begin(), ids.begin() + 2, list_ids(*other_row).begin()))
    return absl::OkStatus();
  return reader.create_error(
      row->line_number,
      fmt::format("the delimiter could be {} or {}, which give different IDs; pass --delimiter",
                  describe_delimiter(best.dialect.delimiter),
                  describe_delimiter(other.dialect.delimiter)));
}

Preview detect_delimiter(RowReader& reader, Dialect dialect, std::string_view delimiters) {
  std::vector<Preview> previews;
  Preview best;
  std::pair<ptrdiff_t, ptrdiff_t> best_score{-1, -1};
  absl::Status first_error;
  for (const char delimiter : delimiters) {
    dialect.delimiter = delimiter;
    const Preview& preview = previews.emplace_back(read_preview(reader, dialect));
    first_error.Update(preview.status);
    const auto score = score_delimiter(preview);
    // Titles contain spaces, so whitespace must win by its data rows.
    const bool is_tie = delimiter == whitespace_delimiter && score.first == best_score.first &&
                        best_score.second > 0;
    if (score > best_score && !is_tie) {
      best_score = score;
      best = preview;
    }
  }
  for (const Preview& other : previews)
    best.status.Update(check_distinct_score(reader, best, other));
  // If every row is malformed, the best score belongs to a delimiter that the file does not use.
  if (best_score.first == 0 && !best.rows.empty() && resembles_data(best.rows.front()) &&
      !is_numeric(best.rows.front().fields.front())) {
    best.status.Update(first_error);
  }
  return best;
}

Preview detect_dialect(RowReader& reader, std::optional<Quoting> quoting,
                       std::optional<char> delimiter) {
  const std::string delimiters =
      delimiter ? std::string{*delimiter}
                : std::string{'\t', ';', '|', ',', double_colon_delimiter, whitespace_delimiter};
  if (quoting) {
    return detect_delimiter(reader, {.quoting = *quoting, .is_quoting_assumed = false}, delimiters);
  }
  Preview preview = detect_delimiter(reader, {}, delimiters);
  if (preview.status.ok() || reader.get_text().find("\\\"") == std::string_view::npos) {
    return preview;
  }
  Preview escaped_preview = detect_delimiter(reader, {.quoting = Quoting::Backslash}, delimiters);
  return escaped_preview.status.ok() ? escaped_preview : preview;
}

// Splits at every delimiter, because a comment need not use the one of the data rows.
std::vector<std::string> split_into_words(const SampleRow& row) {
  return absl::StrSplit(absl::StrJoin(row.fields, " "), absl::ByAnyChar(" \t,;|%"),
                        absl::SkipEmpty());
}

std::vector<std::string> split_into_names(const SampleRow& row) {
  std::vector<std::string> words = split_into_words(row);
  if (!words.empty() && words.front().ends_with(':')) words.erase(words.begin());  // "Columns:"
  return words;
}

// Whether the first row has three fields, of which the first two bound those of all other rows.
bool starts_with_dimensions(const Rows& rows) {
  const auto first_row = std::ranges::find(rows, false, &SampleRow::is_comment);
  if (first_row == rows.end() || first_row->fields.size() != 3) return false;
  const auto get_number = [](const SampleRow& row, size_t index) {
    return parse_decimal(get_field(row.fields, index)).value_or(Decimal{}).integer_part;
  };
  return std::all_of(first_row, rows.end(), [&](const SampleRow& row) {
    return row.is_comment || (get_number(row, 0) <= get_number(*first_row, 0) &&
                              get_number(row, 1) <= get_number(*first_row, 1));
  });
}

bool is_konect_word(std::string_view word) {
  return word == "sym" || word == "asym" || word == "bip";
}

FileFormat detect_format(const RowReader& reader, const Rows& rows) {
  if (reader.get_text().starts_with("source,target,time,properties\n")) return FileFormat::Export;
  for (const SampleRow& row : rows) {
    if (!row.is_comment) break;
    if (const FileFormat format = parse_banner(row); format != FileFormat::Unknown) return format;
  }
  const std::string& name = reader.get_file_name();
  const bool has_matrix_extension = name.ends_with(".mtx") || name.ends_with(".mtx.gz");
  return has_matrix_extension && starts_with_dimensions(rows) ? FileFormat::MatrixMarket
                                                              : FileFormat::Unknown;
}

std::string find_weight_kind(const Rows& rows) {
  for (const SampleRow& row : rows) {
    const std::vector<std::string> words = split_into_words(row);
    if (words.size() >= 2 && is_konect_word(absl::AsciiStrToLower(words[0]))) {
      return absl::AsciiStrToLower(words[1]);
    }
  }
  return "";
}

// A data frame without column names has the header ",0,1", or "0,1,2" without its index. The latter
// is a data row if the next row also has only integers.
bool starts_with_numbered_header(const Preview& preview) {
  if (preview.rows.size() < 2 || preview.rows[0].fields.size() < 3) return false;
  std::span<const std::string> names = preview.rows[0].fields;
  const auto is_integer = [](const std::string& field) {
    return std::ranges::all_of(field, absl::ascii_isdigit);
  };
  if (names.front().empty()) {
    names = names.subspan(1);
  } else if (preview.dialect.delimiter != ',' ||
             std::ranges::all_of(preview.rows[1].fields, is_integer)) {
    return false;
  }
  for (size_t index = 0; index < names.size(); ++index) {
    if (names[index] != std::to_string(index)) return false;
  }
  return true;
}

Rows::const_iterator find_first_data_row(const Rows& rows, FileFormat format) {
  // Titles above a recognized header may contain numbers, but not in the first field.
  std::optional<Rows::const_iterator> header;
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    if (row->is_comment) continue;
    if (is_numeric(row->fields.front()) || (header && has_two_numbers(*row))) break;
    if (!has_two_numbers(*row) && names_two_vertices(row->fields)) header = row;
  }
  if (header) return *header + 1;
  const auto first_row = std::ranges::find_if(rows, resembles_data);
  // In Matrix Market format, the first row holds the dimensions.
  return first_row != rows.end() && format == FileFormat::MatrixMarket ? first_row + 1 : first_row;
}

std::vector<std::string> find_header(std::span<const SampleRow> preamble,
                                     const TableSample& sample) {
  const size_t data_column_count = sample.column_count;
  const bool has_banner = sample.format != FileFormat::Unknown;
  std::vector<std::string> unknown_names;
  for (size_t index = preamble.size(); index-- > 0;) {
    const SampleRow& row = preamble[index];
    const size_t name_count = count_used_fields(row.fields);
    const bool names_every_column =
        name_count >= std::max<size_t>(data_column_count, 2) && !resembles_data(row);
    if (!row.is_comment && (names_every_column || names_two_vertices(row.fields))) {
      return row.fields;
    }
    // Single words between delimiters are no title, even in a comment or if one name is missing.
    const auto is_word = [](const std::string& field) {
      return field.find(' ') == std::string::npos && !starts_with_number(field);
    };
    if (!has_banner && sample.dialect.delimiter != whitespace_delimiter && name_count >= 2 &&
        std::ranges::all_of(row.fields, is_word) &&
        name_count + (row.is_comment ? 0 : 1) == data_column_count) {
      return row.fields;
    }
    if (auto names = parse_vertex_header(row, data_column_count)) return *std::move(names);
    std::vector<std::string> words = split_into_names(row);
    // The comment directly above the rows can be a header if it has one word for each column.
    if (!has_banner && row.is_comment && index + 1 == preamble.size() &&
        words.size() == data_column_count && std::ranges::all_of(words, is_word)) {
      unknown_names = std::move(words);
    }
  }
  return unknown_names;
}

size_t get_median_column_count(const Rows& rows) {
  std::vector<size_t> counts;
  for (const SampleRow& row : rows) counts.push_back(row.fields.size());
  std::ranges::sort(counts);
  if (counts.empty()) return 0;
  // Columns at the end that are empty in every row are only trailing delimiters.
  size_t used_count = 0;
  for (const SampleRow& row : rows)
    used_count = std::max(used_count, count_used_fields(row.fields));
  return std::min(counts[counts.size() / 2], used_count);
}

TableSample create_sample(const Preview& preview, FileFormat format) {
  return {.format = format,
          .dialect = preview.dialect,
          .padded_columns = preview.padded_columns,
          .is_complete = preview.is_complete};
}

std::optional<TableSample> sample_postgres_dump(RowReader& reader) {
  const std::string_view text = reader.get_text();
  const size_t names_end = text.find(") FROM stdin;");
  if (names_end == std::string_view::npos) return std::nullopt;
  const auto line_number =
      static_cast<uint64_t>(1 + std::ranges::count(text.substr(0, names_end), '\n'));
  const Preview preview =
      read_preview(reader, {.delimiter = '\t', .quoting = Quoting::EscapeOnly}, line_number);
  if (preview.rows.empty() || !is_copy_statement(preview.rows[0].fields[0])) return std::nullopt;

  TableSample sample = create_sample(preview, FileFormat::PostgresDump);
  const std::string& statement = preview.rows[0].fields[0];
  const size_t names_begin = statement.find('(') + 1;
  sample.header =
      absl::StrSplit(statement.substr(names_begin, statement.rfind(')') - names_begin), ", ");
  sample.column_count = std::max<size_t>(sample.header.size(), 2);
  sample.last_preamble_line = line_number;
  for (const SampleRow& row : std::span(preview.rows).subspan(1)) {
    if (is_copy_terminator(row.fields)) break;
    sample.rows.push_back(row);
  }
  sample.is_complete &= text.rfind(") FROM stdin;") == names_end;
  return sample;
}

}  // namespace

FileFormat parse_banner(const SampleRow& comment) {
  const std::vector<std::string> words = split_into_words(comment);
  const std::string word = words.empty() ? "" : absl::AsciiStrToLower(words.front());
  if (word == "matrixmarket") return FileFormat::MatrixMarket;
  return is_konect_word(word) ? FileFormat::Konect : FileFormat::Unknown;
}

std::optional<std::vector<std::string>> parse_vertex_header(const SampleRow& row,
                                                            size_t column_count) {
  for (const std::vector<std::string>& names : {split_into_names(row), row.fields}) {
    if (count_used_fields(names) == column_count && names_two_vertices(names)) return names;
  }
  return std::nullopt;
}

bool is_copy_statement(std::string_view line) {
  return line.starts_with("COPY ") && line.ends_with(") FROM stdin;");
}

std::vector<std::string_view> TableSample::get_values(size_t column_index) const {
  std::vector<std::string_view> values;
  for (const SampleRow& row : rows) {
    if (column_index < row.fields.size() && !is_null(row.fields[column_index])) {
      values.emplace_back(row.fields[column_index]);
    }
  }
  return values;
}

absl::StatusOr<TableSample> sample_table(RowReader& reader, std::optional<Quoting> quoting,
                                         std::optional<char> delimiter) {
  if (std::optional<TableSample> sample = sample_postgres_dump(reader)) return *std::move(sample);
  const Preview preview = detect_dialect(reader, quoting, delimiter);
  RETURN_IF_ERROR(preview.status);
  const Rows& rows = preview.rows;
  TableSample sample = create_sample(preview, detect_format(reader, rows));
  if (sample.format == FileFormat::Konect) sample.weight_kind = find_weight_kind(rows);
  const bool has_numbered_header = starts_with_numbered_header(preview);
  auto first_data_row =
      has_numbered_header ? rows.begin() + 1 : find_first_data_row(rows, sample.format);
  // Without a single number, lines after the first are rows with invalid IDs and not titles.
  const auto first_row = std::ranges::find(rows, false, &SampleRow::is_comment);
  if (first_data_row == rows.end() && first_row != rows.end() && !resembles_data(*first_row) &&
      !names_two_vertices(rows.back().fields)) {
    first_data_row = first_row->fields.size() >= 2 ? first_row + 1 : first_row;
  }
  const std::span preamble(rows.begin(), first_data_row);
  if (!preamble.empty()) sample.last_preamble_line = preamble.back().line_number;
  if (sample.format == FileFormat::MatrixMarket && !preamble.empty()) {
    const std::optional<Decimal> count = parse_decimal(get_field(preamble.back().fields, 2));
    sample.declared_row_count = count.value_or(Decimal{}).integer_part;
  }
  std::copy_if(first_data_row, rows.end(), std::back_inserter(sample.rows),
               [](const SampleRow& row) { return !row.is_comment; });
  sample.column_count = get_median_column_count(sample.rows);
  sample.header = has_numbered_header ? rows.front().fields : find_header(preamble, sample);
  if (!sample.header.empty()) sample.column_count = count_used_fields(sample.header);
  sample.column_count = std::max<size_t>(sample.column_count, 2);
  if (sample.dialect.delimiter == double_colon_delimiter && sample.column_count == 4 &&
      sample.header.empty()) {
    sample.format = FileFormat::MovieLens;
  }
  return sample;
}

}  // namespace hivegraph::bulk
