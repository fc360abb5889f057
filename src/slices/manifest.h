#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "slices/slice_image.h"

namespace hivegraph::slices {

// The saved state of one reactor. None of its chunks is unsaved.
struct Manifest {
  // The manifest reflects the reactor's log records before this position.
  uint64_t log_position = 0;
  std::string reactor_state;  // The owner's opaque bytes.
  std::vector<ShardImage> shards;
  // Neither this manifest nor an earlier one refers to a file with this ID or a greater one.
  uint64_t next_file_id = 0;
  uint64_t sequence = 0;  // Exceeds that of each earlier manifest of its reactor and generation.
};

// Returns each file that `shards` refer to once, ordered by ID.
std::vector<std::shared_ptr<const StoredFile>> list_files(std::span<const ShardImage> shards);

// The result shares the memory of the shards' states, which can be large.
absl::Cord encode_manifest(const Manifest& manifest);
// `share_file` returns the one object that represents a file in this process.
absl::StatusOr<Manifest> decode_manifest(
    std::string_view bytes,
    absl::FunctionRef<std::shared_ptr<const StoredFile>(const StoredFile&)> share_file);

// A mirrored file is two files, each with a checksummed copy of its content. The first is written
// and read first. The second is older only until a write has returned, and nothing may depend on
// the new content before that. Both functions block.
inline constexpr std::string_view second_copy_suffix = ".copy";
inline std::string get_second_copy_path(std::string_view path) {
  return std::string(path).append(second_copy_suffix);
}

// Returns the size of both files.
absl::StatusOr<size_t> write_mirrored_file(FileSystem& file_system, const std::string& path,
                                           const absl::Cord& content);
inline absl::StatusOr<size_t> write_mirrored_file(FileSystem& file_system, const std::string& path,
                                                  std::string content) {
  return write_mirrored_file(file_system, path, absl::Cord(std::move(content)));
}
// Returns DataLoss if neither copy is intact, NotFound if both are missing, and FailedPrecondition
// for an unknown version. If it returns the second copy, it appends `path` to `skipped_paths`.
absl::StatusOr<std::string> read_mirrored_file(FileSystem& file_system, const std::string& path,
                                               std::vector<std::string>* skipped_paths = nullptr);

}  // namespace hivegraph::slices
