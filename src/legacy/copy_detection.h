// Carries the detection of a copied or restored store across its conversion. See
// cluster/progress_files.h. Version 1 detected copies by a marker file instead, and later versions
// also by the log segments, which the conversion replaces. Both calls block.
#pragma once

#include "cluster/data_directory.h"

namespace hivegraph::legacy {

// Whether the current store of `directory` has run, and nothing proves that its files are those
// that its node last wrote.
absl::StatusOr<bool> is_store_copy(FileSystem& file_system,
                                   const cluster::DataDirectory& directory);

// For a converted store: leaves progress files in the current format, which prove the store
// original unless `was_copy` or is_store_copy(). It can be repeated.
absl::Status convert_progress_files(FileSystem& file_system,
                                    const cluster::DataDirectory& directory, bool was_copy);

}  // namespace hivegraph::legacy
