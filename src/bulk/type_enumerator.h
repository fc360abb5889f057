#pragma once

#include <optional>
#include <vector>

#include "bulk/client_pool.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {

// For each edge type, in the order of EDGE.TYPES, the vertices that have a list, by hash. They are
// absent if the type needs an enumeration of its own.
using VerticesByType = std::vector<std::optional<std::vector<uint64_t>>>;

// An enumeration of one type reads the keys of all types, so this enumerates all at once. It omits
// the largest types until at most `max_vertex_count` vertices remain, and all if there are few.
absl::StatusOr<VerticesByType> enumerate_small_types(ClientPool& pool, size_t type_count,
                                                     client::Direction direction,

                                                     size_t max_vertex_count = 4'000'000);

// Counts the lists that belong to none of the first `type_count` types of EDGE.TYPES. Their type is
// newer, or a restore has lost its name.
absl::StatusOr<uint64_t> count_lists_of_other_types(ClientPool& pool, size_t type_count);

}  // namespace hivegraph::bulk
