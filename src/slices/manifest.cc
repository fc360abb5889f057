#include "slices/manifest.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "base/logging.h"
#include "base/varint.h"
#include "runtime/file_window.h"
#include "runtime/thread_scheduling.h"
#include "storage/repeated_read.h"

namespace hivegraph::slices {
namespace {

constexpr uint64_t mirrored_file_magic = 0x7365'6369'6c73'6768;  // "hgslices"
constexpr uint64_t format_version = 1;
// Syncs of the log pass between the writes.
constexpr size_t max_write_bytes = 256 * kibibyte;
constexpr uint64_t work_per_shard_ns = 10'000;

struct CopyHeader {
  uint64_t checksum;  // Of the other fields and the content.
  uint64_t magic;
  uint64_t version;
  uint64_t content_size_bytes;
};

using FilesById = absl::flat_hash_map<uint64_t, std::shared_ptr<const StoredFile>>;

uint64_t compute_copy_checksum(std::string_view copy) {
  copy.remove_prefix(sizeof(CopyHeader::checksum));
  return XXH3_64bits(copy.data(), copy.size());
}

absl::StatusOr<std::string> read_copy(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(file_system.get_identity(path).status());  // open_file() would create it.
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system.open_file(path));
  ASSIGN_OR_RETURN(const uint64_t file_size_bytes, file->get_size());
  const auto damage = absl::DataLossError(fmt::format("'{}' is damaged", path));
  FileWindow window;
  const auto read_range = [&](size_t size_bytes) -> absl::StatusOr<std::string_view> {
    ASSIGN_OR_RETURN(const size_t read_bytes, file->read_at(0, window.prepare_read(0, size_bytes)));
    window.set_size(read_bytes);
    if (read_bytes < size_bytes) return damage;
    return window.find_range(0, size_bytes);
  };
  ASSIGN_OR_RETURN(const std::string_view header_bytes, read_range(sizeof(CopyHeader)));
  const auto header = load_value<CopyHeader>(header_bytes.data());
  if (header.magic != mirrored_file_magic || header.content_size_bytes > file_size_bytes) {
    return damage;
  }
  ASSIGN_OR_RETURN(const std::string_view copy,
                   read_range(sizeof(header) + header.content_size_bytes));
  if (compute_copy_checksum(copy) != header.checksum) return damage;
  if (header.version != format_version) {
    return absl::FailedPreconditionError(
        fmt::format("'{}' has format version {}, but this program reads {}", path, header.version,
                    format_version));
  }
  return std::string(copy.substr(sizeof(header)));
}

void append_extent(ByteBuffer& output, const FileExtent& extent) {
  append_varints(output, extent.file ? extent.file->id : 0, extent.offset, extent.size_bytes);
  output.append_value(extent.checksum);
}

FileExtent read_extent(ByteReader& input, const FilesById& files) {
  FileExtent extent;
  if (const uint64_t file_id = read_varint(input); file_id != 0) {
    const auto file = files.find(file_id);
    file == files.end() ? input.set_failed() : void(extent.file = file->second);
  }
  read_varints(input, extent.offset, extent.size_bytes);
  extent.checksum = input.read_value<uint32_t>();
  return extent;
}

void move_bytes(ByteBuffer& source, absl::Cord& target) {
  target.Append({source.data(), source.size()});
  source.clear();
}

// `output` holds the bytes that follow `preceding_output`.
void append_shard(absl::Cord& preceding_output, ByteBuffer& output, const ShardImage& shard) {
  append_varints(output, shard.id, shard.lane, shard.log_position, shard.is_damaged);
  output.append_string(shard.range.start);
  output.append_string(shard.range.end);
  output.append_value(static_cast<uint32_t>(shard.state.size()));
  move_bytes(output, preceding_output);
  preceding_output.Append(shard.state);
  for (const std::vector<SliceImage>& slices : shard.slices) {
    append_varints(output, slices.size());
    for (const SliceImage& slice : slices) {
      output.append_string(slice.range.end);
      append_varints(output, slice.is_clipped, slice.base_bytes, slice.base_row_count,
                     slice.base_row_bytes, slice.large_page_count, slice.large_page_bytes,
                     slice.fence_bytes, slice.delta_bytes, slice.put_count, slice.put_bytes,
                     slice.deletion_count, slice.deletion_bytes);
      append_extent(output, slice.page_table);
      append_varints(output, slice.chunks.size());
      for (const DeltaChunk& chunk : slice.chunks) {
        HIVEGRAPH_CHECK(!chunk.unsaved_bytes, "shard {} has an unsaved chunk", shard.id);
        append_extent(output, chunk.extent);
      }
    }
  }
}

ShardImage read_shard(ByteReader& input, const FilesById& files) {
  ShardImage shard;
  read_varints(input, shard.id, shard.lane, shard.log_position, shard.is_damaged);
  shard.range.start = input.read_string();
  shard.range.end = input.read_string();
  shard.state = std::string(input.read_string());
  for (std::vector<SliceImage>& slices : shard.slices) {
    for (uint64_t count = read_varint(input); count > 0 && input.ok(); --count) {
      SliceImage slice{.range = {slices.empty() ? shard.range.start : slices.back().range.end,
                                 std::string(input.read_string())}};
      read_varints(input, slice.is_clipped, slice.base_bytes, slice.base_row_count,
                   slice.base_row_bytes, slice.large_page_count, slice.large_page_bytes,
                   slice.fence_bytes, slice.delta_bytes, slice.put_count, slice.put_bytes,
                   slice.deletion_count, slice.deletion_bytes);
      slice.page_table = read_extent(input, files);
      for (uint64_t chunk_count = read_varint(input); chunk_count > 0 && input.ok();
           --chunk_count) {
        slice.chunks.push_back({.extent = read_extent(input, files)});
      }
      slices.push_back(std::move(slice));
    }
  }
  return shard;
}

// Returns the header, `content` and the padding.
absl::Cord format_copy(const absl::Cord& content) {
  CopyHeader header{0, mirrored_file_magic, format_version, content.size()};
  XXH3_state_t hash;
  XXH3_64bits_reset(&hash);
  XXH3_64bits_update(&hash, &header.magic, sizeof(header) - sizeof(header.checksum));
  for (const auto chunk : content.Chunks()) {
    XXH3_64bits_update(&hash, chunk.data(), chunk.size());
    yield_to_reactors(/*work_ns=*/chunk.size());
  }
  header.checksum = XXH3_64bits_digest(&hash);
  absl::Cord copy(std::string(view_bytes(header)));
  copy.Append(content);
  copy.Append(std::string((count_blocks(copy.size()) * block_size_bytes) - copy.size(), '\0'));
  return copy;
}

// Replaces the file durably, through a buffer of bounded size.
absl::Status write_copy(FileSystem& file_system, const std::string& path, const absl::Cord& copy) {
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(file_system.remove_path(temporary_path));
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system.open_file(temporary_path));
  FileWindow window;
  for (size_t offset = 0; offset < copy.size(); offset += max_write_bytes) {
    const absl::Cord part = copy.Subcord(offset, max_write_bytes);
    const std::span<char> buffer = window.prepare_read(0, part.size());
    char* position = buffer.data();
    for (const auto chunk : part.Chunks()) position = std::ranges::copy(chunk, position).out;
    RETURN_IF_ERROR(file->write_at(offset, {buffer.data(), buffer.size()}));
    yield_to_reactors(/*work_ns=*/buffer.size());
  }
  RETURN_IF_ERROR(file->sync());
  return file_system.rename_path(temporary_path, path);
}

}  // namespace

std::vector<std::shared_ptr<const StoredFile>> list_files(std::span<const ShardImage> shards) {
  std::vector<std::shared_ptr<const StoredFile>> files;
  absl::flat_hash_set<uint64_t> file_ids;
  const auto add_file = [&](const FileExtent& extent) {
    if (extent.file && file_ids.insert(extent.file->id).second) files.push_back(extent.file);
  };
  for (const ShardImage& shard : shards) {
    for (const std::vector<SliceImage>& slices : shard.slices) {
      for (const SliceImage& slice : slices) {
        add_file(slice.page_table);
        for (const DeltaChunk& chunk : slice.chunks) add_file(chunk.extent);
      }
    }
  }
  std::ranges::sort(files, {}, &StoredFile::id);
  return files;
}

absl::Cord encode_manifest(const Manifest& manifest) {
  absl::Cord result;
  ByteBuffer output;
  const auto files = list_files(manifest.shards);
  append_varints(output, manifest.log_position, manifest.next_file_id, manifest.sequence,
                 files.size(), manifest.shards.size());
  output.append_string(manifest.reactor_state);
  for (const auto& file : files) append_varints(output, file->id, file->kind, file->size_bytes);
  for (const ShardImage& shard : manifest.shards) {
    append_shard(result, output, shard);
    yield_to_reactors(work_per_shard_ns);
  }
  move_bytes(output, result);
  return result;
}

absl::StatusOr<Manifest> decode_manifest(
    std::string_view bytes,
    absl::FunctionRef<std::shared_ptr<const StoredFile>(const StoredFile&)> share_file) {
  ByteReader input(bytes);
  Manifest manifest;
  uint64_t file_count = 0;
  uint64_t shard_count = 0;
  read_varints(input, manifest.log_position, manifest.next_file_id, manifest.sequence, file_count,
               shard_count);
  manifest.reactor_state = input.read_string();
  FilesById files;
  for (; file_count > 0 && input.ok(); --file_count) {
    StoredFile file{};
    read_varints(input, file.id, file.kind, file.size_bytes);
    files[file.id] = share_file(file);
  }
  for (; shard_count > 0 && input.ok(); --shard_count) {
    manifest.shards.push_back(read_shard(input, files));
  }
  if (!input.ok() || !input.empty()) {
    return absl::InternalError(fmt::format("malformed manifest of {} bytes", bytes.size()));
  }
  return manifest;
}

absl::StatusOr<size_t> write_mirrored_file(FileSystem& file_system, const std::string& path,
                                           const absl::Cord& content) {
  const absl::Cord copy = format_copy(content);
  RETURN_IF_ERROR(write_copy(file_system, path, copy));
  RETURN_IF_ERROR(write_copy(file_system, get_second_copy_path(path), copy));
  return 2 * copy.size();
}

absl::StatusOr<std::string> read_mirrored_file(FileSystem& file_system, const std::string& path,
                                               std::vector<std::string>* skipped_paths) {
  const auto read_file = [&](const std::string& copy_path) {
    return storage::repeat_on_data_loss([&] { return read_copy(file_system, copy_path); });
  };
  auto first_copy = read_file(path);
  if (first_copy.ok() || absl::IsFailedPrecondition(first_copy.status())) return first_copy;
  auto second_copy = read_file(get_second_copy_path(path));
  if (second_copy.ok()) {
    log_warning("using the second copy: {}", first_copy.status().ToString());
    if (skipped_paths != nullptr) skipped_paths->push_back(path);
    return second_copy;
  }
  // A failed read of either copy proves nothing about it, so it outranks the loss of the other.
  const bool is_first_lost =
      absl::IsDataLoss(first_copy.status()) || absl::IsNotFound(first_copy.status());
  return is_first_lost && !absl::IsNotFound(second_copy.status()) ? second_copy : first_copy;
}

}  // namespace hivegraph::slices
