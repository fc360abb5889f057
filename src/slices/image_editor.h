#pragma once

#include "slices/slice.h"
#include "storage/rows.h"

namespace hivegraph::slices {

// Changes the image of a shard that no store holds. It reads, writes and copies no stored row: its
// deltas stay in memory until a store installs the image and saves them. Not thread-safe.
class ImageEditor {
 public:
  // The range of `image` must not be empty.
  explicit ImageEditor(ShardImage image);

  // Ignores the mutations of keys outside the range.
  void apply_batch(const storage::MutationBatch& batch);
  // Moves the keys from `key` on to the result. `key` must be inside the range, and not its start.
  ImageEditor split_at(const std::string& key);
  // `right` must start where this range ends.
  void append_image(ImageEditor right);
  // `slices` must be adjacent and inside the range.
  void replace_slices(RowFamily family, std::vector<SliceImage> slices);

  ShardImage create_image();

 private:
  ImageEditor() = default;

  // Returns the position of the slice that starts at `key`, or the end for the end of the range.
  SliceList::iterator add_boundary(RowFamily family, const std::string& key);

  ShardImage header_;           // Without slices.
  ByFamily<SliceList> slices_;  // Never open.
};

}  // namespace hivegraph::slices
