// Assigns roles to the columns of an edge list. See journal/import-detection.md.
#pragma once

#include <string_view>

#include "base/status.h"
#include "bulk/edge_list/column_layout.h"
#include "bulk/edge_list/time_parser.h"

namespace hivegraph::bulk {

// Assigns a role only if the header or the file's format states it, or if no other column could
// have it. Every other column must be known not to change the meaning of a row. An error lists the
// columns, and a value of --columns with the known roles. `sample` must have rows.
absl::StatusOr<ColumnLayout> detect_layout(const TableSample& sample,
                                           const TimeOptions& time_options,
                                           std::string_view edge_type);

}  // namespace hivegraph::bulk
