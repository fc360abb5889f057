#pragma once

#include <string>

#include "bulk/client_pool.h"
#include "bulk/file.h"
#include "bulk/partition.h"

namespace hivegraph::bulk {

// Writes the edges of `edge_type` to `file` as CSV, in no particular order, commits it, and
// returns their count.
absl::StatusOr<uint64_t> export_edges(ClientPool& pool, const std::string& edge_type,
                                      Partition partition, OutputFile& file);

}  // namespace hivegraph::bulk
