// Reads images that no store holds, and continues past damage. All calls block.
//
// A damaged page costs the keys between its fence and the next one. A damaged page table costs its
// whole slice, and so does a chunk that the parity of its file does not repair.
#pragma once

#include <vector>

#include "slices/base_file.h"
#include "slices/delta_index.h"

namespace hivegraph::slices {

using KeyRanges = std::vector<KeyRange>;  // Disjoint and in key order.

enum class DamagedChunks : uint8_t {
  SkipSlice,
  // Passes the slice's rows without the deltas of those chunks, so some rows can be outdated.
  SkipChunk,
};

// Adds the deltas that `slice` has in `bounds` to `index`, which is for the `table` of its base.
absl::Status index_deltas(SliceDirectory& directory, const SliceImage& slice,
                          const KeyBounds& bounds, const PageTable& table, DeltaIndex& index,
                          DamagedChunks damaged_chunks = DamagedChunks::SkipSlice);

// Passes `sink` the rows that `slices` have in `range` in ascending order, except those of the
// returned ranges, which are damaged. If the sink ends the scan, later damage can be unreported.
absl::StatusOr<KeyRanges> scan_intact_rows(SliceDirectory& directory,
                                           std::span<const SliceImage> slices,
                                           const KeyRange& range, RowSink& sink,
                                           DamagedChunks damaged_chunks = DamagedChunks::SkipSlice);

// Writes the rows that `fill` passes to its sink as slices that cover `range`, in bounded memory.
// Returns ResourceExhausted unless `estimated_size_bytes` fit on the disk.
absl::StatusOr<std::vector<SliceImage>> write_slices(
    SliceDirectory& directory, RowFamily family, const KeyRange& range,
    uint64_t estimated_size_bytes, absl::FunctionRef<absl::Status(RowSink&)> fill);

enum class CopiedSlices : uint8_t {
  Damaged,  // Reads all the others to verify them.
  Unsaved,  // Those with deltas in memory. It reads no other.
};

// Replaces slices of `image` by new ones in `target` that have their intact rows and no deltas, and
// returns the ranges whose rows are lost. If `source`, which holds the files of `image`, is another
// directory, it replaces all slices. An error leaves `image` unchanged.
absl::StatusOr<ByFamily<KeyRanges>> copy_slices(SliceDirectory& source, SliceDirectory& target,
                                                CopiedSlices selection, ShardImage& image);

}  // namespace hivegraph::slices
