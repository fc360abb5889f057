// Stores the packed rows of the graph key space in the values of store versions 1 to 6: each
// shard's part of a section is a BlockList.
#pragma once

#include <memory>

#include "kv/stored_format.h"

namespace hivegraph::graph::legacy {

// A block splits when it exceeds `max_block_link_count`, which must be equal on every node.
std::shared_ptr<const kv::PackedRowFormat> create_block_format(size_t max_block_link_count);

}  // namespace hivegraph::graph::legacy
