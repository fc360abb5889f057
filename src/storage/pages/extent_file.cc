#include "storage/pages/extent_file.h"

#include "base/bytes.h"

namespace hivegraph::storage {
namespace {

uint64_t round_to_blocks(uint64_t size_bytes) {
  return (size_bytes + File::alignment_bytes - 1) / File::alignment_bytes * File::alignment_bytes;
}

}  // namespace

void ExtentFile::set_used_extents(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::offset);
  for (const Extent& extent : extents) {
    add_free_space(size_bytes_, extent.offset - size_bytes_);
    size_bytes_ = extent.offset + round_to_blocks(extent.size_bytes);
  }
}

void ExtentFile::add_free_space(uint64_t offset, uint64_t size_bytes) {
  if (size_bytes == 0) return;
  free_sizes_[offset] = size_bytes;
  free_extents_.emplace(size_bytes, offset);
}

uint64_t ExtentFile::remove_free_space(uint64_t offset) {
  const auto entry = free_sizes_.extract(offset);
  if (!entry) return 0;
  free_extents_.erase({entry.mapped(), offset});
  return entry.mapped();
}

uint64_t ExtentFile::allocate_space(uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  const auto best_fit = free_extents_.lower_bound({size_bytes, 0});
  if (best_fit == free_extents_.end()) return size_bytes_.fetch_add(size_bytes);
  const uint64_t offset = best_fit->second;
  add_free_space(offset + size_bytes, remove_free_space(offset) - size_bytes);
  return offset;
}

void ExtentFile::free_extent(const Extent& extent) {
  const std::scoped_lock lock(mutex_);
  uint64_t start = extent.offset;
  uint64_t end = start + round_to_blocks(extent.size_bytes);
  end += remove_free_space(end);
  if (auto previous = free_sizes_.lower_bound(start); previous != free_sizes_.begin()) {
    --previous;
    if (previous->first + previous->second == start) start -= remove_free_space(previous->first);
  }
  add_free_space(start, end - start);
}

absl::StatusOr<Extent> ExtentFile::write_extent(std::string_view bytes) {
  const uint64_t size_bytes = round_to_blocks(bytes.size());
  FileWindow window;
  const std::span<char> buffer = window.prepare_read(0, size_bytes);
  std::fill(store_bytes(buffer.data(), bytes), buffer.data() + size_bytes, 0);
  const Extent extent{allocate_space(size_bytes), bytes.size()};
  const absl::Status status = file_->write_at(extent.offset, {buffer.data(), size_bytes});
  if (status.ok()) return extent;
  free_extent(extent);
  return status;
}

absl::StatusOr<std::string_view> ExtentFile::read_range(uint64_t offset, size_t size_bytes,
                                                        FileWindow& window) {
  const std::span<char> buffer = window.prepare_read(offset, size_bytes);
  ASSIGN_OR_RETURN(const size_t read_size_bytes, file_->read_at(window.get_offset(), buffer));
  window.set_size(read_size_bytes);
  const std::string_view bytes = window.find_range(offset, size_bytes);
  if (!bytes.empty()) return bytes;
  return absl::DataLossError(
      fmt::format("the page file ends before offset {}", offset + size_bytes));
}

}  // namespace hivegraph::storage
