// Turns one shard's values in the old engines into the base files of a slice store.
#pragma once

#include "graph/shard/property_types.h"
#include "legacy/change_files.h"
#include "slices/base_file.h"

namespace hivegraph::legacy {

struct RowSource {
  const EngineReader& engine;
  const ChangeSet& changes;
  const std::vector<KeyRange>& damaged_ranges;
};

struct ConvertedRows {
  slices::ShardImage image;  // Without an ID, a lane and a state.
  graph::PropertyTypes property_types;
};

// Whether only the old commands read or wrote `key`. Such a value becomes no row.
bool is_obsolete_key(std::string_view key);

// Each list becomes packed rows, and every other value a general row. `range` must be exactly the
// shard's, because a boundary determines where a list's header is stored. The new files are synced,
// read back and compared with what was read from `source`; a difference returns Internal.
//
// The keys that are damaged in `source`, with the rest of their lists, become slices that fail
// their checksum, and the image is marked damaged. Blocks, in bounded memory.
absl::StatusOr<ConvertedRows> convert_rows(const RowSource& source, const KeyRange& range,
                                           slices::SliceDirectory& directory,
                                           const slices::SliceLimits& limits);

}  // namespace hivegraph::legacy
