// Rewrites the list that a shard boundary divides when the boundary is added or removed. A call
// that returns false has changed nothing and has started the loads that it needs.
#pragma once

#include <string_view>

#include "graph/layout/block_list.h"

namespace hivegraph::graph {

// `key` must be strictly inside the range of `storage`.
[[nodiscard]] bool add_boundary(const ListStorage& storage, std::string_view key);

// Removes the boundary between `left` and the following shard, which has `right_range`.
[[nodiscard]] bool remove_boundary(const ListStorage& left, const KeyRange& right_range);

// Returns a range that encloses `range`, and whose bounds divide no list and separate none from its
// index. Adding such a boundary reads no key.
KeyRange extend_to_whole_lists(const KeyRange& range);

}  // namespace hivegraph::graph
