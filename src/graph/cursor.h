// A cursor is the range of links that a scan has yet to return. It names no shard or block.
#pragma once

#include <array>
#include <string_view>

#include "base/status.h"
#include "graph/types.h"

namespace hivegraph::graph {

using CursorBuffer = std::array<char, 44>;

// Returns a URL-safe string, which points into `buffer`. `range` must not be empty.
std::string_view encode_cursor(const ListId& list, const LinkRange& range, CursorBuffer& buffer);

// Returns InvalidArgument if `cursor` is damaged, of an unknown version or of another list.
absl::StatusOr<LinkRange> decode_cursor(const ListId& list, std::string_view cursor);

}  // namespace hivegraph::graph
