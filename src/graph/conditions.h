// The conditions of an edge write. See docs/conditional-writes.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

#include "base/status.h"
#include "graph/types.h"

namespace hivegraph::graph {

inline constexpr size_t max_guard_count = 4;
inline constexpr uint32_t max_degree_limit = 100'000;

// A condition on the written edge itself.
enum class EdgeCondition : uint8_t {
  None,
  Absent,    // An add leaves an existing edge unchanged, and is not rejected.
  Present,   // An add only replaces properties.
  SameTime,  // A removal needs an edge with the time of its request.
};

// A condition on another edge.
struct Guard {
  EdgeId edge;
  bool must_exist = false;

  bool operator==(const Guard&) const = default;
};

struct WriteConditions {
  EdgeCondition edge = EdgeCondition::None;
  // These two apply only if the write creates its edge.
  absl::InlinedVector<Guard, max_guard_count> guards;
  std::optional<uint32_t> max_degree;  // Of the forward list, with the new edge.

  bool needs_check() const { return !guards.empty() || max_degree.has_value(); }
  bool empty() const { return edge == EdgeCondition::None && !needs_check(); }
  bool operator==(const WriteConditions&) const = default;
};

// Requests and logged commands have this format; see docs/log-format.md.
void append_conditions(const WriteConditions& conditions, ByteBuffer& output);
WriteConditions parse_conditions(std::string_view bytes);

// Identifies a condition of a write. Lower values are indexes of its guards.
inline constexpr size_t degree_condition_index = max_guard_count;
inline constexpr size_t edge_condition_index = degree_condition_index + 1;

// The result of a write whose condition is false. The write has changed nothing, and never will.
absl::Status create_rejection_error(size_t condition_index);
// Returns nullopt for any other status.
std::optional<size_t> find_rejected_condition(const absl::Status& status);

}  // namespace hivegraph::graph
