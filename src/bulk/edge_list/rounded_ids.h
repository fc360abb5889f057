#pragma once

#include "bulk/edge_list/table_sample.h"

namespace hivegraph::bulk {

struct RoundedId {
  uint64_t line_number = 0;
  std::string evidence;
};

// Spreadsheets keep 15 significant digits and write zeros for the rest. An exact ID can end in
// zeros too, so this returns one only if chance does not explain those in the given columns.
std::optional<RoundedId> find_rounded_id(const TableSample& sample, size_t source_index,
                                         size_t target_index);

}  // namespace hivegraph::bulk
