// Detects the delimiter, the header and the first data row of an edge list.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/row_reader.h"

namespace hivegraph::bulk {

struct SampleRow {
  uint64_t line_number = 0;
  std::vector<std::string> fields;
  bool is_comment = false;
};

// The beginning of a file.
struct TableSample {
  char delimiter = ',';
  std::vector<std::string> header;  // Empty if there is none.
  uint64_t last_preamble_line = 0;  // Titles and the header end here.
  std::vector<SampleRow> rows;      // The first data rows.
  size_t column_count = 0;

  // Returns the non-empty values of one column.
  std::vector<std::string_view> get_values(size_t column_index) const;
};

// `reader` must be in preview mode, and stays in it.
TableSample sample_table(RowReader& reader);

// Spreadsheets keep 15 significant digits and write zeros for the rest. One such ID is valid, so
// this returns a row only if every long ID in the given columns of the sample looks rounded.
const SampleRow* find_rounded_id(const TableSample& sample, size_t source_index,
                                 size_t target_index);

// Returns the number of fields, not counting empty ones at the end.
template <typename Fields>
size_t count_used_fields(const Fields& fields) {
  size_t field_count = fields.size();
  while (field_count > 0 && fields[field_count - 1].empty()) --field_count;
  return field_count;
}

}  // namespace hivegraph::bulk
