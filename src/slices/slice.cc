#include "slices/slice.h"

namespace hivegraph::slices {
namespace {

// Gives `image` the part `numerator / denominator` of its parent's estimates.
void scale_estimates(SliceImage& image, uint64_t numerator, uint64_t denominator) {
  // `delta_bytes` and `deletion_bytes` stay, because opening either half reads all the chunks.
  for (uint64_t* estimate : {&image.base_bytes, &image.base_row_count, &image.base_row_bytes,
                             &image.large_page_count, &image.large_page_bytes, &image.fence_bytes,
                             &image.put_count, &image.put_bytes, &image.deletion_count}) {
    *estimate = (*estimate * numerator + denominator - 1) / denominator;
  }
}

}  // namespace

void OpenSlice::receive_page(uint32_t page, std::string_view bytes,
                             std::optional<CachedPages::Origin> origin) {
  index.resolve_row_count(page, bytes.data());
  if (!origin || !index.needs_base_page(page)) return;
  if (index.is_known_empty(page)) {
    // Otherwise each later delta would make reads load the page again.
    index.fold_page(page, bytes.data());
  } else {
    pages->insert_page(page, bytes, table.is_tail(page), *origin);
  }
}

Slice::Slice(SliceImage slice_image, RowFamily row_family)
    : image(std::move(slice_image)), family(row_family) {}

void Slice::retire() {
  shard = nullptr;
  open = nullptr;
}

void Slice::append_delta(const Delta& delta) {
  const size_t size_bytes = delta.get_encoded_size();
  if (open_chunk.size() + size_bytes > max_chunk_bytes) capture_image();
  open_chunk.resize(open_chunk.size() + size_bytes);
  delta.encode_to(open_chunk.data() + open_chunk.size() - size_bytes);
  image.delta_bytes += size_bytes;
  ++(delta.is_deletion ? image.deletion_count : image.put_count);
  (delta.is_deletion ? image.deletion_bytes : image.put_bytes) += size_bytes;
  if (open) open->add_delta(delta);
  if (tails.empty()) return;
  std::erase_if(tails, [](const auto& tail) { return tail.expired(); });
  for (const auto& tail : tails) delta.append_to(*tail.lock());
}

const SliceImage& Slice::capture_image() {
  if (!open_chunk.empty()) {
    image.chunks.push_back({std::make_shared<const std::string>(std::move(open_chunk))});
    open_chunk = {};
  }
  return image;
}

void Slice::attach_open_slice(std::shared_ptr<OpenSlice> open_slice) {
  open = std::move(open_slice);
  open->slice = this;
  open->packed_bounds = {round_up_to_packed_key(image.range.start),
                         round_up_to_packed_key(image.range.end)};
}

std::pair<std::shared_ptr<Slice>, std::shared_ptr<Slice>> Slice::split_at(std::string_view key,
                                                                          PageCache* cache) {
  const auto left = std::make_shared<Slice>(capture_image(), family);
  const auto right = std::make_shared<Slice>(image, family);
  left->image.range.end = right->image.range.start = key;
  for (Slice* half : {left.get(), right.get()}) {
    half->image.is_clipped = image.page_table.file != nullptr;
    half->last_read_number = last_read_number;
    half->scrub_time = scrub_time;
    half->prefetch_stage = open ? prefetch_stage : PrefetchStage::Open;
  }
  if (!open) {
    scale_estimates(left->image, 1, 2);
    scale_estimates(right->image, 1, 2);
    return {left, right};
  }

  const uint32_t first_page = open->table.find_page(image.range.start);
  const uint32_t boundary_page = open->table.find_page(key);
  const uint32_t last_page = open->table.find_page(image.range.end);
  // Each half counts half of the boundary page.
  const uint32_t half_page_count = 2 * (last_page - first_page + 1);
  scale_estimates(left->image, 2 * (boundary_page - first_page) + 1, half_page_count);
  scale_estimates(right->image, 2 * (last_page - boundary_page) + 1, half_page_count);
  right->attach_open_slice(
      std::make_shared<OpenSlice>(open->base, std::make_unique<CachedPages>(*cache, 0)));
  open->index.split_into(boundary_page, right->open->index);
  open->pages->split_into(boundary_page, *right->open->pages);
  left->attach_open_slice(std::move(open));
  return {left, right};
}

size_t Slice::get_unsaved_bytes() const {
  size_t size_bytes = open_chunk.empty() ? 0 : open_chunk.capacity();
  for (const DeltaChunk& chunk : image.chunks) {
    if (chunk.unsaved_bytes) size_bytes += chunk.unsaved_bytes->capacity();
  }
  return size_bytes;
}

}  // namespace hivegraph::slices
