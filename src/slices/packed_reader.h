#pragma once

#include "slices/delta.h"

namespace hivegraph::slices {

// Appends the suffixes of the first rows of one packed prefix to a buffer, in ascending order.
//
// Nearly every read has this shape. It compares integers and decodes each row straight into the
// output, where a general scan compares strings and passes each run of rows to a RowSink. See
// journal/packed-reads.md.
class PackedReader {
 public:
  PackedReader(size_t limit, ByteBuffer& output) : remaining_count_(limit), output_(output) {}

  // Appends the rows of `page`, as changed by `deltas`, that are in `bounds`. Both bounds have the
  // reader's prefix. Returns false if the page or the deltas can hold rows of another shape there.
  bool merge_rows(const PageView& page, const DeltaList& deltas, const PackedKeyBounds& bounds);

  size_t get_remaining_count() const { return remaining_count_; }
  // Whether a page had a row with a greater prefix, so that later pages have none with this one.
  bool has_passed_prefix() const { return has_passed_prefix_; }
  // Returns the number of deltas that were merged since the previous call.
  size_t take_merged_delta_count() { return std::exchange(merged_delta_count_, 0); }

 private:
  size_t remaining_count_;
  ByteBuffer& output_;
  size_t merged_delta_count_ = 0;
  bool has_passed_prefix_ = false;
};

}  // namespace hivegraph::slices
