#include "slices/image_editor.h"

namespace hivegraph::slices {

ImageEditor::ImageEditor(ShardImage image) : header_(std::move(image)) {
  for (const RowFamily family : row_families) {
    for (SliceImage& slice : std::exchange(header_.slices[family], {})) {
      slices_[family].push_back(std::make_shared<Slice>(std::move(slice), family));
    }
  }
}

void ImageEditor::apply_batch(const storage::MutationBatch& batch) {
  batch.visit_mutations([&](const storage::Mutation& mutation) {
    if (!header_.range.contains(mutation.key)) return;
    const SliceList& slices = slices_[mutation.family];
    slices[find_slice(slices, mutation.key)]->append_delta(
        {mutation.key, mutation.value, mutation.is_deletion});
  });
}

SliceList::iterator ImageEditor::add_boundary(RowFamily family, const std::string& key) {
  SliceList& slices = slices_[family];
  if (key == header_.range.end) return slices.end();
  const auto slice = slices.begin() + static_cast<ptrdiff_t>(find_slice(slices, key));
  if ((*slice)->image.range.start == key) return slice;
  auto [left, right] = (*slice)->split_at(key, /*cache=*/nullptr);
  *slice = std::move(left);
  return slices.insert(slice + 1, std::move(right));
}

ImageEditor ImageEditor::split_at(const std::string& key) {
  ImageEditor right;
  right.header_ = header_;
  for (const RowFamily family : row_families) {
    const auto boundary = add_boundary(family, key);
    right.slices_[family].assign(boundary, slices_[family].end());
    slices_[family].erase(boundary, slices_[family].end());
  }
  header_.range.end = right.header_.range.start = key;
  return right;
}

void ImageEditor::append_image(ImageEditor right) {
  HIVEGRAPH_CHECK(header_.range.end == right.header_.range.start,
                  "the images of shards {} and {} are not adjacent", header_.id, right.header_.id);
  header_.range.end = right.header_.range.end;
  header_.is_damaged |= right.header_.is_damaged;
  for (const RowFamily family : row_families) {
    std::ranges::move(right.slices_[family], std::back_inserter(slices_[family]));
  }
}

void ImageEditor::replace_slices(RowFamily family, std::vector<SliceImage> slices) {
  SliceList& current = slices_[family];
  const auto first = add_boundary(family, slices.front().range.start);
  const ptrdiff_t first_index = first - current.begin();
  const auto end = add_boundary(family, slices.back().range.end);
  auto position = current.erase(current.begin() + first_index, end);
  for (SliceImage& slice : slices) {
    position = current.insert(position, std::make_shared<Slice>(std::move(slice), family)) + 1;
  }
}

ShardImage ImageEditor::create_image() {
  ShardImage image = header_;
  for (const RowFamily family : row_families) {
    for (const auto& slice : slices_[family]) {
      image.slices[family].push_back(slice->capture_image());
    }
  }
  return image;
}

}  // namespace hivegraph::slices
