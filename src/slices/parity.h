// A delta file ends with a parity block: the XOR of all its other blocks. A damaged chunk can
// concern any key of its slice, so without it one bad byte in each replica would lose the slice.
// A recovery uses it, and so does a shard's only voter. Any other replica takes a snapshot instead.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "slices/slice_image.h"

namespace hivegraph::slices {

class SliceDirectory;

// Adds the bytes at `file_offset` to `parity`, which has the size of one block.
void add_to_parity(std::string& parity, uint64_t file_offset, std::string_view bytes);

// Returns the original bytes of a chunk that fails its checksum, if all damage of its file lies in
// one block or spans at most half a block. Otherwise returns DataLoss. Blocks.
absl::StatusOr<std::string> repair_chunk(SliceDirectory& directory, const FileExtent& extent);

}  // namespace hivegraph::slices
