// An engine of pages and deltas. See journal/page-engine.md.
#pragma once

#include "runtime/runtime.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {

struct PageEngineOptions {
  std::string directory;
  size_t slice_size_bytes = 16 * mebibyte;
  // Deltas are folded into the bases above this ratio of their sizes.
  double max_delta_ratio = 0.2;
  size_t max_resident_delta_bytes = 64 * mebibyte;
  // Needs the operating system's files.
  bool uses_async_reads = false;
  // Creates an executor, which only a runtime that has not started allows. Otherwise commits do the
  // overdue rewrites.
  bool uses_background_rewrites = true;
  // These two are as in RocksDbOptions.
  std::string sequence_path;
  std::vector<std::string> fixed_boundaries;
};

// Returns whether the files in `directory` are those of a page engine, or nullopt if it has none.
// Blocks.
absl::StatusOr<std::optional<bool>> detect_page_engine(FileSystem& file_system,
                                                       const std::string& directory);

// Opens or creates an engine. Blocks. Returns DataLoss if the manifest or the index of a run is
// damaged, or if the manifest is older than `sequence_path`.
absl::StatusOr<std::unique_ptr<RocksDbEngine>> open_page_engine(Runtime& runtime,
                                                                const PageEngineOptions& options);

}  // namespace hivegraph::storage
