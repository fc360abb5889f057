// What a column's name says about its content.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "bulk/edge_list/time_parser.h"

namespace hivegraph::bulk {

enum class ColumnRole : uint8_t {
  Unknown,
  Source,
  Target,
  TargetOrFlag,  // A name such as following, which can also hold a flag or a count.
  Actor,         // A vertex that could be either end, such as user_id.
  Object,        // A vertex that an actor refers to, such as post_id.
  Time,
  UpdateTime,
  Properties,
  EdgeType,
  State,     // May distinguish existing edges from others, such as status.
  Deletion,  // Set for removed edges, such as deleted_at.
  RowId,
  Attribute,  // Known not to select edges or to be part of one, such as weight.
};

// Keeps only letters and digits, in lower case, and drops Neo4j's ID space and type annotations.
std::string normalize_column_name(std::string_view name);

ColumnRole classify_column_name(std::string_view name);

// Whether at least two of `names` denote vertices, which identifies a header.
bool names_two_vertices(std::span<const std::string> names);

// Returns the unit in a name such as time_ms, timeMillis or "Time (s)".
std::optional<TimeUnit> find_unit_in_column_name(std::string_view name);

}  // namespace hivegraph::bulk
