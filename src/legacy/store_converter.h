// Writes the slices and the log of a store of versions 1 to 6 in the current format.
#pragma once

#include <string>

#include "graph/graph_options.h"
#include "legacy/store_records.h"
#include "slices/base_file.h"

namespace hivegraph::legacy {

struct ConversionOptions {
  size_t memory_bytes = 512 * mebibyte;
  size_t core_count = 1;
  slices::SliceLimits slice_limits;
  graph::GraphOptions graph;
  // How often the converted shards are recorded for a restart, and the progress is logged.
  Duration progress_interval = 5s;
  uint64_t disk_reserve_bytes = 64 * mebibyte;
};

enum class Completeness : uint8_t {
  Whole,
  Partial,  // The old files hold damaged data that the new ones lack.
};

// Creates `slices` and `log` in `output_path`, and continues what an interrupted call has left
// there. The old program can still open the store afterwards. `runtime` must have one reactor.
//
// Returns ResourceExhausted, before it writes anything, if the disk has too little free space.
// Returns DataLoss only for damage of the old files. Blocks.
absl::StatusOr<Completeness> convert_store(Runtime& runtime, const std::string& store_path,
                                           const std::string& output_path, ReadMode mode,
                                           const ConversionOptions& options);

}  // namespace hivegraph::legacy
