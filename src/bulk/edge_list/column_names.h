// What a column's name says about its content.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bulk/edge_list/time_parser.h"

namespace hivegraph::bulk {

enum class ColumnRole : uint8_t {
  Unknown,
  Source,
  Target,
  Endpoint,  // An ID that could be either end, such as user_id.
  Time,
  PossibleTime,  // A time only if its values are, such as followed_at.
  Properties,
  EdgeType,
  RowId,
  Attribute,  // Never imported, such as weight or updated_at.
};

// Keeps only letters and digits, in lower case, and drops Neo4j's ID space and type annotations.
std::string normalize_column_name(std::string_view name);

ColumnRole classify_column_name(std::string_view name);

// Returns the unit in a name such as time_ms, timeMillis or "Time (s)".
std::optional<TimeUnit> find_unit_in_column_name(std::string_view name);

}  // namespace hivegraph::bulk
