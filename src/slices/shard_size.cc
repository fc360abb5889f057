// The logical size of a shard, from the counters of its slices.
#include "slices/shard_rows.h"
#include "slices/store_core.h"

namespace hivegraph::slices {
namespace {

// A link with random IDs takes about this much with its share of prefixes and indexes. Counting
// stored bytes instead would give a shard of dense IDs twice the rows, and so twice the requests.
constexpr uint64_t packed_row_bytes = 16;

struct SliceSize {
  uint64_t row_bytes;
  uint64_t uncertain_bytes;
};

// Assumes that each put adds a row, and that each deletion removes one of the average size.
SliceSize estimate_slice_size(const Slice& slice) {
  const SliceImage& image = slice.image;
  const bool is_packed = slice.family == RowFamily::Packed;
  const uint64_t put_bytes = is_packed ? image.put_count * packed_row_bytes : image.put_bytes;
  const uint64_t total_bytes =
      put_bytes + (is_packed ? image.base_row_count * packed_row_bytes : image.base_row_bytes);
  const uint64_t row_count = image.base_row_count + image.put_count;
  const uint64_t deleted_bytes = image.deletion_count >= row_count
                                     ? total_bytes
                                     : total_bytes * image.deletion_count / row_count;
  return {total_bytes - deleted_bytes,
          image.is_clipped ? total_bytes : std::min(put_bytes + deleted_bytes, total_bytes)};
}

}  // namespace

ShardSize ShardRows::estimate_size() const {
  ShardSize size;
  for (const SliceList& slices : slices_) {
    for (const auto& slice : slices) {
      const auto [row_bytes, uncertain_bytes] = estimate_slice_size(*slice);
      size.base_bytes += slice->image.base_bytes;
      size.delta_bytes += slice->image.delta_bytes;
      size.row_bytes += row_bytes;
      size.uncertain_bytes += uncertain_bytes;
    }
  }
  return size;
}

void ShardRows::request_rewrites() {
  for (const SliceList& slices : slices_) {
    for (const auto& slice : slices) {
      const auto [row_bytes, uncertain_bytes] = estimate_slice_size(*slice);
      if (uncertain_bytes > row_bytes / 16 && !std::exchange(slice->is_rewrite_requested, true)) {
        core_.schedule_usage_update();
      }
    }
  }
}

std::optional<std::string> ShardRows::find_median_key(uint64_t sample_count) {
  // Each sample has the size of the rows of its family from its key to the next sample.
  std::vector<std::pair<std::string, uint64_t>> samples;
  const uint64_t total_bytes = estimate_size().row_bytes;
  for (const RowFamily family : row_families) {
    for (const auto& slice : slices_[family]) {
      const uint64_t slice_bytes = estimate_slice_size(*slice).row_bytes;
      // Only slices with a large share are read.
      const uint64_t max_count = sample_count * slice_bytes / (total_bytes + 1);
      std::optional<std::vector<KeySample>> keys(std::in_place);
      if (max_count >= 4) keys = sample_keys(family, slice->get_bounds(), max_count);
      if (!keys) return std::nullopt;
      const uint64_t part_bytes = slice_bytes / (keys->size() + 1);
      samples.emplace_back(slice->image.range.start, part_bytes);
      for (KeySample& key : *keys) samples.emplace_back(std::move(key.key), part_bytes);
    }
  }
  std::ranges::sort(samples);
  std::string median_key;
  uint64_t max_smaller_half_bytes = 0;
  uint64_t preceding_bytes = 0;
  for (auto& [key, size_bytes] : samples) {
    const uint64_t smaller_half_bytes = std::min(preceding_bytes, total_bytes - preceding_bytes);
    if (smaller_half_bytes > max_smaller_half_bytes && key > range_.start) {
      max_smaller_half_bytes = smaller_half_bytes;
      median_key = std::move(key);
    }
    preceding_bytes += size_bytes;
  }
  return median_key;
}

}  // namespace hivegraph::slices
