#pragma once

#include "storage/pages/slice.h"

namespace hivegraph::storage {

absl::Status write_page_manifest(FileSystem& file_system, const std::string& path,
                                 const SliceMap& slices);

// Also opens the runs, and declares their extents to `file`.
absl::StatusOr<SliceMap> read_page_manifest(FileSystem& file_system, const std::string& path,
                                            ExtentFile& file);

}  // namespace hivegraph::storage
