#include "storage/change_file.h"

#include <xxhash.h>
#include <boost/align/align_up.hpp>

#include "base/logging.h"
#include "storage/key_sort.h"
#include "storage/log/frame.h"
#include "storage/memory_region.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

// A sync of the log waits behind at most this much in the disk's queue.
constexpr size_t max_unsynced_bytes = mebibyte;
// Part of the store format: an extent does not record the size of its parts.
constexpr size_t max_part_size_bytes = 256 * kibibyte;
constexpr size_t min_change_size_bytes = 6;

uint64_t align_size(uint64_t size_bytes) {
  return boost::alignment::align_up(size_bytes, File::alignment_bytes);
}

size_t get_aligned_part_size(const ChangeExtent& extent, size_t part_index) {
  return std::min(align_size(extent.size_bytes) - part_index * max_part_size_bytes,
                  max_part_size_bytes);
}

// Returns whether the checksum matches.
absl::StatusOr<bool> read_parts(File& file, const ChangeExtent& extent, char* output) {
  for (size_t index = 0; index < extent.part_offsets.size(); ++index) {
    const std::span part(output + (index * max_part_size_bytes),
                         get_aligned_part_size(extent, index));
    yield_to_reactors(/*work_ns=*/part.size() / 2);
    RETURN_IF_ERROR(file.read_at(extent.part_offsets[index], part).status());
  }
  return XXH3_64bits(output, extent.size_bytes) == extent.checksum;
}

std::string_view get_change_key(const char* change) {
  return {change + sizeof(uint16_t), load_value<uint16_t>(change)};
}

}  // namespace

absl::StatusOr<ChangeFile::Files> ChangeFile::open_files() const {
  Files files;
  ASSIGN_OR_RETURN(files[0], file_system_.open_file(path_));
  ASSIGN_OR_RETURN(files[1], file_system_.open_file(get_copy_path()));
  return files;
}

uint64_t ChangeFile::allocate_space(uint64_t size_bytes) {
  uint64_t offset = 0;
  for (const auto& [used_offset, used_size_bytes] : allocated_sizes_) {
    if (offset + size_bytes <= used_offset) break;
    offset = align_size(used_offset + used_size_bytes);
  }
  allocated_sizes_[offset] = size_bytes;
  return offset;
}

absl::Status ChangeFile::append_changes(uint32_t group, const absl::Cord& changes) {
  if (changes.empty()) return absl::OkStatus();
  if (!files_[0]) {
    ASSIGN_OR_RETURN(files_, open_files());
  }
  ChangeExtent extent{group, changes.size()};
  AlignedBytes buffer(std::min(max_part_size_bytes, align_size(changes.size())));
  XXH3_state_t hash_state;
  XXH3_64bits_reset(&hash_state);
  for (size_t offset = 0; offset < changes.size(); offset += buffer.size()) {
    const absl::Cord part = changes.Subcord(offset, buffer.size());
    char* output = buffer.data();
    for (const absl::string_view chunk : part.Chunks())
      output = std::ranges::copy(chunk, output).out;
    XXH3_64bits_update(&hash_state, buffer.data(), part.size());
    extent.part_offsets.push_back(allocate_space(part.size()));
    for (const auto& file : files_) {
      RETURN_IF_ERROR(
          file->write_at(extent.part_offsets.back(), {buffer.data(), align_size(part.size())}));
      unsynced_bytes_ += part.size();
    }
    if (unsynced_bytes_ >= max_unsynced_bytes) RETURN_IF_ERROR(sync());
    yield_to_reactors(/*work_ns=*/part.size() / 2);
  }
  extent.checksum = XXH3_64bits_digest(&hash_state);
  extents_.push_back(extent);
  return absl::OkStatus();
}

void ChangeFile::remove_group(uint32_t group) {
  std::erase_if(extents_, [&](const ChangeExtent& extent) { return extent.group == group; });
}

absl::Status ChangeFile::sync() {
  if (std::exchange(unsynced_bytes_, 0) == 0) return absl::OkStatus();
  for (const auto& file : files_) RETURN_IF_ERROR(file->sync());
  return absl::OkStatus();
}

void ChangeFile::release_space() {
  allocated_sizes_.clear();
  for (const ChangeExtent& extent : extents_) {
    for (size_t index = 0; index < extent.part_offsets.size(); ++index) {
      allocated_sizes_[extent.part_offsets[index]] = get_aligned_part_size(extent, index);
    }
  }
}

absl::Status ChangeFile::remove_file() {
  files_ = {};
  RETURN_IF_ERROR(file_system_.remove_path(get_copy_path()));
  return file_system_.remove_path(path_);
}

absl::StatusOr<std::string_view> ChangeFile::read_extent(const Files& files,
                                                         const ChangeExtent& extent, char* output) {
  absl::Status read_status;
  for (size_t attempt = 0; attempt < 2 * files.size(); ++attempt) {
    const absl::StatusOr<bool> is_intact =
        read_parts(*files[attempt % files.size()], extent, output);
    if (is_intact.value_or(false)) return std::string_view(output, extent.size_bytes);
    read_status.Update(is_intact.status());
    has_read_error_ |= !is_intact.ok();
    if (attempt == 0) log_warning("reading a damaged change list of {} from its copy", path_);
  }
  // A read error can be transient, so it takes precedence over a checksum mismatch.
  RETURN_IF_ERROR(read_status);
  return absl::DataLossError(fmt::format("checksum mismatch in {}", path_));
}

absl::Status ChangeFile::write_to(BatchWriter& batch) {
  if (extents_.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Files files, open_files());
  size_t total_size_bytes = File::alignment_bytes;
  for (const ChangeExtent& extent : extents_) total_size_bytes += align_size(extent.size_bytes);
  const MemoryRegion region(total_size_bytes, /*uses_huge_pages=*/true);
  char* output = region.data();
  std::vector<std::string_view> change_lists;
  for (const ChangeExtent& extent : extents_) {
    ASSIGN_OR_RETURN(change_lists.emplace_back(), read_extent(files, extent, output));
    output += align_size(extent.size_bytes);
  }
  const auto write_patch = [&](std::string_view key, std::string_view patch) {
    if (ByteReader splices(patch); !read_splice(splices).replaces_value())
      return batch.patch(key, patch);
    std::string value;
    HIVEGRAPH_CHECK(apply_patch(patch, value), "malformed changes of key {:?}", key);
    return batch.put(key, value);
  };
  return visit_patches(change_lists, /*uses_huge_pages=*/true, write_patch);
}

absl::Status visit_patches(std::span<const std::string_view> change_lists, bool uses_huge_pages,
                           PatchVisitor visit) {
  // An item is a change that has a key, and stands for the following ones that have none.
  size_t max_item_count = 0;
  for (const std::string_view list : change_lists)
    max_item_count += list.size() / min_change_size_bytes;
  const MemoryRegion region(max_item_count * sizeof(SortItem<char>), uses_huge_pages);
  std::span items(reinterpret_cast<SortItem<char>*>(region.data()), max_item_count);
  size_t item_count = 0;
  std::vector<const char*> list_ends;
  for (const std::string_view list : change_lists) {
    for (ByteReader changes(list); !changes.empty();) {
      const char* start = changes.get_remaining().data();
      if (!read_change_key(changes).empty()) items[item_count++].object = start;
      read_splice(changes);
      yield_to_reactors(/*work_ns=*/10);
    }
    list_ends.push_back(list.data() + list.size());
  }
  std::ranges::sort(list_ends);
  items = items.first(item_count);
  sort_by_key(items, get_change_key);

  ByteBuffer patch;
  for (size_t index = 0; index < items.size(); ++index) {
    prefetch_key_ahead(items, index);
    const char* start = items[index].object;
    ByteReader changes({start, *std::ranges::upper_bound(list_ends, start)});
    const std::string_view key = read_change_key(changes);
    append_key_splices(changes, patch);
    yield_to_reactors(/*work_ns=*/50);
    if (index + 1 < items.size() && get_change_key(items[index + 1].object) == key) continue;
    RETURN_IF_ERROR(visit(key, patch.view()));
    patch.clear();
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
