#pragma once

#include <string>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/edge_list/edge_list_reader.h"
#include "bulk/loading/bulk_loader.h"

namespace hivegraph::bulk {

struct ImportOptions {
  std::vector<std::string> paths;
  EdgeListOptions format;
  uint64_t max_rows_per_second = 0;  // Zero means no limit.
  // The sources whose rows this process imports.
  Partition partition;
  // Only in bulk: each partition has its own files, and imports all of their rows.
  bool has_separate_inputs = false;
};

struct ImportSummary {
  uint64_t row_count = 0;                // Valid rows, including repeated edges.
  uint64_t created_count = 0;            // In bulk, by all partitions together.
  bool awaits_other_partitions = false;  // The type of a bulk import is still unavailable.
  uint64_t invalid_row_count = 0;
  // Of the rows that have a time. The minimum exceeds the maximum if there are none.
  uint64_t min_time_ms = unspecified_time;
  uint64_t max_time_ms = 0;
};

// Adds the valid rows of the files, in order. Prints each file's layout, the first invalid rows and
// the progress to standard error. With a null `pool` it only parses.
absl::StatusOr<ImportSummary> import_edges(const ImportOptions& options, ClientPool* pool);

// Does the same for an empty type with load_in_bulk().
absl::StatusOr<ImportSummary> import_edges_in_bulk(const ImportOptions& options,
                                                   const BulkResources& resources,
                                                   ClientPool& pool);

}  // namespace hivegraph::bulk
