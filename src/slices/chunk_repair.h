// Repairs damaged chunks in a running store, for a shard that no snapshot can replace.
#pragma once

#include "slices/store_core.h"

namespace hivegraph::slices {

// Handles the `status` of a read of `image`, which was captured from `slice`. Returns OK if parity
// has repaired the chunks that caused it, so the caller can repeat its work. The repaired chunks
// are unsaved, and the next checkpoint writes them to a new file. Otherwise it calls
// StoreCore::report_error(), and returns the error.
Task<absl::Status> repair_or_report_error(StoreCore& core, absl::Status status,
                                          const SliceImage& image, const Slice& slice);

}  // namespace hivegraph::slices
