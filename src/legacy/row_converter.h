// Turns one shard's values in the old engines into the base files of a slice store.
#pragma once

#include "slices/base_file.h"
#include "storage/engine.h"

namespace hivegraph::legacy {

// Identifies a sequence of rows.
struct RowDigest {
  void add_row(std::string_view key, std::string_view value);
  bool operator==(const RowDigest&) const = default;

  uint64_t row_count = 0;
  uint64_t hash = 0;
};

struct ConvertedShard {
  slices::ShardImage image;  // The caller sets its ID, lane and state.
  // Equal on all replicas with the same logical rows, whatever their blocks and pages.
  slices::ByFamily<RowDigest> digests;
};

// Each BlockList becomes packed rows, and every other value a general row. `range` must be exactly
// the shard's, because a boundary determines where a header is stored, and `source` must include
// its change files. The new files are synced, read back and compared with what was read from
// `source`.
//
// Returns DataLoss if `source` is damaged, or the blocks of a list contradict its header, and
// Internal if the files differ from it. No file is kept after an error. Blocks, in bounded memory.
absl::StatusOr<ConvertedShard> convert_rows(const storage::EngineSnapshot& source,
                                            const KeyRange& range,
                                            slices::SliceDirectory& directory,
                                            const slices::SliceLimits& limits = {});

}  // namespace hivegraph::legacy
