#include "slices/slice_image.h"

#include "base/checksum.h"

namespace hivegraph::slices {

ShardImage create_empty_image(ShardId id, Lane lane, const KeyRange& range) {
  ShardImage image{id, lane, range};
  if (range.start < range.end) {
    for (std::vector<SliceImage>& slices : image.slices) slices.push_back({.range = range});
  }
  return image;
}

uint32_t compute_checksum(std::string_view bytes) {
  return static_cast<uint32_t>(compute_xxh3_checksum(bytes));
}

}  // namespace hivegraph::slices
