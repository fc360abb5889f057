// The parts of RocksDB's block-based table format that the engine interprets itself: format version
// 5, with XXH3 checksums and no compression. A `block` includes its trailer.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace hivegraph::storage {

inline constexpr uint32_t table_format_version = 5;
inline constexpr size_t table_footer_size_bytes = 53;

bool is_valid_block(std::string_view block);

// A footer has no checksum. This checks its constants and the location of the metaindex block; a
// wrong location of the index block in the file fails that block's checksum. `offset` is the
// footer's own.
bool is_valid_footer(std::string_view footer, uint64_t offset);

// Overwrites a data or index block with one that has no entries. It suits iterators only: a point
// lookup in it would follow an uninitialized pointer.
void clear_block(std::span<char> block);

// The content of a table without entries. None of its blocks has the size of a footer.
const std::string& get_empty_table();

}  // namespace hivegraph::storage
