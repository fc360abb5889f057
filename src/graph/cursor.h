// A cursor is the range of links that a scan has yet to return. It names no shard or block.
#pragma once

#include <array>
#include <string_view>

#include "base/status.h"
#include "graph/types.h"

namespace hivegraph::graph {

// The values are part of the cursor format.
enum class CursorKind : uint8_t {
  Descending,
  Ascending,
  Unordered,  // A range of a parallel scan, which can be read in either order.
  Merge,
  IntersectFirst,  // An intersection that scans its first list.
  IntersectSecond,
};

struct Cursor {
  CursorKind kind{};
  LinkRange range;
  VertexId vertex{};  // A merge has returned `range.newest` of this vertex last.

  bool operator==(const Cursor&) const = default;
};

// A hash of the query that a cursor belongs to.
enum class CursorScope : uint64_t {};

CursorScope get_page_scope(const ListId& list);
// The vertices are not part of the scope, so they can change between pages.
CursorScope get_merge_scope(EdgeType type, Direction direction);
CursorScope get_intersection_scope(const std::array<ListId, 2>& lists);

using CursorBuffer = std::array<char, 56>;

// Returns a URL-safe string, which points into `buffer`.
std::string_view encode_cursor(CursorScope scope, const Cursor& cursor, CursorBuffer& buffer);

// Returns InvalidArgument if `text` is damaged, of an unknown version or of another scope.
absl::StatusOr<Cursor> decode_cursor(CursorScope scope, std::string_view text);

}  // namespace hivegraph::graph
