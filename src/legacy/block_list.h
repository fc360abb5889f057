// The stored form of lists in store versions 1 to 6.
//
// Each shard has its own part of a section: a header and older blocks. The header is stored under
// the greater of the section's start and the shard's start. It holds the link count, a directory
// with the upper bound and link count of each older block, and the newest block. An older block is
// stored under the position of its bound. The links of a block are ordered oldest first.
#pragma once

#include <cstdint>
#include <string_view>

namespace hivegraph::graph::legacy {

// Whether the sizes in `value` are those of a header.
bool is_list_header(std::string_view value);

// The link count of the whole list.
uint32_t get_header_link_count(std::string_view header);
// Returns the packed links of the newest block.
std::string_view get_header_links(std::string_view header);

}  // namespace hivegraph::graph::legacy
