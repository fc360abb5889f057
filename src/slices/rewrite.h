// The background jobs that change a slice. At most one of them may run for a slice at a time.
// Each returns OK without an effect if the slice is retired meanwhile or a chunk needed a repair,
// and reports its own errors.
#pragma once

#include "slices/store_core.h"

namespace hivegraph::slices {

// Estimates the bytes of the base that the slice's deletions have made obsolete.
uint64_t estimate_deleted_bytes(const SliceImage& image);

// Returns what a rewrite would free if each delta had replaced a large page, or each put a row of
// the average size. Returns zero if that is less than a quarter of the base.
uint64_t estimate_replaced_large_bytes(const SliceImage& image);

// Whether the output of a rewrite would be smaller than the base, or lack an eighth of the rows.
bool would_shrink(const SliceImage& image);

// Replaces adjacent slices by new ones, whose bases include all deltas that precede this call.
// Later deltas and cached pages carry over. The new files are synced before anything refers to
// them.
Task<absl::Status> rewrite_slices(StoreCore& core, SliceList inputs);

// Replaces the slice's chunks by as few unsaved ones as possible, which releases their files after
// the next checkpoint.
Task<absl::Status> resave_deltas(StoreCore& core, std::shared_ptr<Slice> slice);

}  // namespace hivegraph::slices
