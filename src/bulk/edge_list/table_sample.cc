#include "bulk/edge_list/table_sample.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>
#include <utility>

#include "bulk/edge_list/column_names.h"
#include "bulk/edge_list/field.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t max_sample_row_count = 1000;

using Rows = std::vector<SampleRow>;

// An error ends the sample. It is reported when the import reaches that line.
Rows read_sample_rows(RowReader& reader, char delimiter) {
  reader.restart_preview(delimiter);
  Rows rows;
  for (size_t row_count = 0; row_count < max_sample_row_count;) {
    const absl::StatusOr<Row> row = reader.read_row();
    if (!row.ok() || row->fields.empty()) break;
    rows.push_back({row->line_number, {row->fields.begin(), row->fields.end()}, row->is_comment});
    if (!row->is_comment) ++row_count;
  }
  return rows;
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

bool names_role(const SampleRow& row, ColumnRole role) {
  return std::ranges::any_of(
      row.fields, [&](const std::string& name) { return classify_column_name(name) == role; });
}

bool names_endpoints(const SampleRow& row) {
  return names_role(row, ColumnRole::Source) && names_role(row, ColumnRole::Target);
}

std::pair<char, Rows> detect_delimiter(RowReader& reader) {
  const auto has_two_fields = [](const SampleRow& row) {
    return !row.is_comment && row.fields.size() >= 2;
  };
  std::pair<char, Rows> best;
  std::pair<ptrdiff_t, ptrdiff_t> best_score{-1, -1};
  for (const char delimiter : {'\t', ';', '|', ',', whitespace_delimiter}) {
    Rows rows = read_sample_rows(reader, delimiter);
    // "1, 2" has commas as its delimiter, although it also splits at whitespace.
    const auto has_two_ids = [](const SampleRow& row) {
      const auto is_id = [](const std::string& field) { return parse_decimal(field).has_value(); };
      return !row.is_comment && std::ranges::count_if(row.fields, is_id) >= 2;
    };
    const std::pair score(std::ranges::count_if(rows, has_two_ids),
                          std::ranges::count_if(rows, has_two_fields));
    // Titles contain spaces, so whitespace must win by its data rows.
    const bool is_tie = delimiter == whitespace_delimiter && score.first == best_score.first &&
                        best_score.second > 0;
    if (score > best_score && !is_tie) {
      best_score = score;
      best = {delimiter, std::move(rows)};
    }
  }
  return best;
}

Rows::const_iterator find_first_data_row(const Rows& rows) {
  // Titles above a recognized header may contain numbers, but not in the first field.
  const auto header = std::ranges::find_if(rows, [](const SampleRow& row) {
    return !row.is_comment && (names_endpoints(row) || is_numeric(row.fields.front()));
  });
  if (header != rows.end() && names_endpoints(*header) && !has_two_numbers(*header)) {
    return header + 1;
  }
  const auto first_row = std::ranges::find_if(rows, resembles_data);
  // In Matrix Market format, the first row holds the dimensions.
  const bool has_dimensions =
      first_row != rows.end() && rows.front().fields.front().starts_with("%MatrixMarket");
  return has_dimensions ? first_row + 1 : first_row;
}

std::vector<std::string> find_header(std::span<const SampleRow> preamble,
                                     size_t data_column_count) {
  for (size_t index = preamble.size(); index-- > 0;) {
    const SampleRow& row = preamble[index];
    const size_t name_count = count_used_fields(row.fields);
    if (row.is_comment) {
      if (names_endpoints(row) && name_count == data_column_count) return row.fields;
    } else if (names_endpoints(row) ||
               (name_count >= std::max<size_t>(data_column_count, 2) && !resembles_data(row))) {
      return row.fields;
    }
  }
  return {};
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

}  // namespace

std::vector<std::string_view> TableSample::get_values(size_t column_index) const {
  std::vector<std::string_view> values;
  for (const SampleRow& row : rows) {
    if (column_index < row.fields.size() && !row.fields[column_index].empty()) {
      values.emplace_back(row.fields[column_index]);
    }
  }
  return values;
}

TableSample sample_table(RowReader& reader) {
  const auto [delimiter, rows] = detect_delimiter(reader);
  const auto first_data_row = find_first_data_row(rows);
  const std::span preamble(rows.begin(), first_data_row);
  TableSample sample{.delimiter = delimiter};
  if (!preamble.empty()) sample.last_preamble_line = preamble.back().line_number;
  std::copy_if(first_data_row, rows.end(), std::back_inserter(sample.rows),
               [](const SampleRow& row) { return !row.is_comment; });
  sample.column_count = get_median_column_count(sample.rows);
  sample.header = find_header(preamble, sample.column_count);
  if (!sample.header.empty()) sample.column_count = count_used_fields(sample.header);
  sample.column_count = std::max<size_t>(sample.column_count, 2);

  // Without a single number, lines after the first are rows with invalid IDs and not titles.
  const auto first_row = std::ranges::find(rows, false, &SampleRow::is_comment);
  if (sample.rows.empty() && first_row != rows.end() && !names_endpoints(preamble.back())) {
    const bool is_header = first_row->fields.size() >= 2;
    sample.header = is_header ? first_row->fields : std::vector<std::string>();
    sample.last_preamble_line = is_header ? first_row->line_number : 0;
    sample.column_count = std::max<size_t>(sample.header.size(), 2);
  }
  return sample;
}

const SampleRow* find_rounded_id(const TableSample& sample, size_t source_index,
                                 size_t target_index) {
  constexpr size_t kept_digit_count = 15;
  constexpr size_t min_zero_count = 4;  // Exact IDs match by chance once in 10^4 files at most.
  const SampleRow* first_row = nullptr;
  std::set<std::string_view> rounded_ids;
  size_t zero_count = 0;
  for (const SampleRow& row : sample.rows) {
    for (const size_t column_index : {source_index, target_index}) {
      if (column_index >= row.fields.size()) continue;
      const std::string& id = row.fields[column_index];
      if (id.size() <= kept_digit_count || !parse_vertex_id("ID", id).ok()) continue;
      const size_t significant_digit_count = id.find_last_not_of('0') + 1;
      if (significant_digit_count > kept_digit_count) return nullptr;
      // An ID such as 10^18 is round on purpose.
      if (significant_digit_count < kept_digit_count - 2 || !rounded_ids.insert(id).second)
        continue;
      zero_count += id.size() - kept_digit_count;
      if (first_row == nullptr) first_row = &row;
    }
  }
  return zero_count >= min_zero_count ? first_row : nullptr;
}

}  // namespace hivegraph::bulk
