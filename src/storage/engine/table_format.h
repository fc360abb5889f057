// The parts of RocksDB's block-based table format that the engine interprets itself: format version
// 5, with XXH3 checksums and no compression. A `block` includes its trailer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/varint.h"

namespace hivegraph::storage {

inline constexpr uint32_t table_format_version = 5;
inline constexpr size_t table_footer_size_bytes = 53;
// Most tables have all blocks but their data, index and filter this near to their end.
inline constexpr uint64_t table_tail_size_bytes = 16 * 1024;
// A compression type, which is zero and so leaves the checksum unchanged, and the checksum.
inline constexpr size_t block_trailer_size_bytes = 1 + sizeof(uint32_t);

struct BlockHandle {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;  // Includes the trailer.

  uint64_t get_end_offset() const { return offset + size_bytes; }
};

struct TableFooter {
  BlockHandle metaindex;
  BlockHandle index;
};

inline BlockHandle read_block_handle(ByteReader& input) {
  return {read_varint(input), read_varint(input) + block_trailer_size_bytes};
}

bool is_valid_block(std::string_view block);

// A footer has no checksum. This checks its constants and the location of the metaindex block; a
// wrong location of the index block in the file fails that block's checksum. `offset` is the
// footer's own.
std::optional<TableFooter> parse_footer(std::string_view footer, uint64_t offset);

// Overwrites a data or index block with one that has no entries. It suits iterators only: a point
// lookup in it would follow an uninitialized pointer.
void clear_block(std::span<char> block);

// The content of a table without entries. None of its blocks has the size of a footer.
const std::string& get_empty_table();

}  // namespace hivegraph::storage
