#pragma once

#include <string>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/edge_list/edge_list_reader.h"

namespace hivegraph::bulk {

struct ImportOptions {
  std::vector<std::string> paths;
  EdgeListOptions format;
  uint64_t max_rows_per_second = 0;  // Zero means no limit.
};

struct ImportSummary {
  uint64_t row_count = 0;  // Valid rows, including repeated edges.
  uint64_t created_count = 0;
  uint64_t invalid_row_count = 0;
  // Of the rows that have a time. The minimum exceeds the maximum if there are none.
  uint64_t min_time_ms = unspecified_time;
  uint64_t max_time_ms = 0;
};

// Adds the valid rows of the files, in order. Prints each file's layout, the first invalid rows and
// the progress to standard error. With a null `pool` it only parses.
absl::StatusOr<ImportSummary> import_edges(const ImportOptions& options, ClientPool* pool);

}  // namespace hivegraph::bulk
