#pragma once

#include <span>
#include <string_view>

#include "graph/layout/block_list.h"

namespace hivegraph::graph {

// Starts the loads of the headers and blocks that `commands` change, and brings those that are
// cached into the processor's cache. Returns true if all are cached, after which no insertion of
// these commands blocks. A removal can still need an adjacent block.
bool load_command_keys(const ListStorage& storage, std::span<const std::string_view> commands);

}  // namespace hivegraph::graph
