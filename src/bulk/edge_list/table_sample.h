// Detects the delimiter, the header and the first data row of an edge list.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/field.h"
#include "bulk/edge_list/row_reader.h"

namespace hivegraph::bulk {

struct SampleRow {
  uint64_t line_number = 0;
  std::vector<std::string> fields;
  bool is_comment = false;
};

// A format that the first lines of a file identify.
enum class FileFormat : uint8_t { Unknown, Export, Konect, MatrixMarket, MovieLens, PostgresDump };

// The beginning of a file.
struct TableSample {
  FileFormat format = FileFormat::Unknown;
  std::string weight_kind;  // The second word of a KONECT banner, such as "signed".
  Dialect dialect;
  std::set<size_t> padded_columns;  // Those with spaces before their numbers.
  bool is_complete = false;         // Whether `rows` reach the end of the file.
  std::vector<std::string> header;  // Empty if there is none.
  uint64_t last_preamble_line = 0;  // Titles and the header end here.
  std::vector<SampleRow> rows;      // The first data rows.
  size_t column_count = 0;
  uint64_t declared_row_count = 0;  // From the dimensions of a Matrix Market file.

  // Returns the non-null values of one column.
  std::vector<std::string_view> get_values(size_t column_index) const;
};

// `reader` must be in preview mode, and stays in it. `quoting` and `delimiter` are detected if
// absent.
absl::StatusOr<TableSample> sample_table(RowReader& reader, std::optional<Quoting> quoting,
                                         std::optional<char> delimiter);

// Returns the format that `comment` announces, or Unknown.
FileFormat parse_banner(const SampleRow& comment);

// Returns the column names in `row` if it has `column_count` of them, and two denote vertices.
std::optional<std::vector<std::string>> parse_vertex_header(const SampleRow& row,
                                                            size_t column_count);

// The lines before and after the rows of a table in a PostgreSQL dump.
bool is_copy_statement(std::string_view line);
template <typename Fields>
bool is_copy_terminator(const Fields& fields) {
  return fields.size() == 1 && fields.front() == ".";  // The reader has removed its backslash.
}

// Returns an empty string for a missing or null field.
template <typename Fields>
std::string_view get_field(const Fields& fields, size_t index) {
  return index < fields.size() && !is_null(fields[index]) ? std::string_view(fields[index]) : "";
}

// Returns the number of fields, not counting empty ones at the end.
template <typename Fields>
size_t count_used_fields(const Fields& fields) {
  size_t field_count = fields.size();
  while (field_count > 0 && fields[field_count - 1].empty()) --field_count;
  return field_count;
}

}  // namespace hivegraph::bulk
