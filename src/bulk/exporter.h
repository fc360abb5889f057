#pragma once

#include <string>

#include "bulk/client_pool.h"

namespace hivegraph::bulk {

// Writes the edges of `edge_type` to `path` as CSV, in no particular order, and returns their
// count.
absl::StatusOr<uint64_t> export_edges(ClientPool& pool, const std::string& edge_type,
                                      const std::string& path);

}  // namespace hivegraph::bulk
