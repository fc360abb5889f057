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

// A mirrored file holds two checksummed copies of its content, in separate blocks. One rename
// replaces both, so a reader that skips a damaged copy never gets an older version. Both block.

// Returns the size of the file.
absl::StatusOr<size_t> write_mirrored_file(FileSystem& file_system, const std::string& path,
                                           const absl::Cord& content);
inline absl::StatusOr<size_t> write_mirrored_file(FileSystem& file_system, const std::string& path,
                                                  std::string content) {
  return write_mirrored_file(file_system, path, absl::Cord(std::move(content)));
}
// Returns DataLoss if both copies are damaged, and FailedPrecondition for an unknown version.
absl::StatusOr<std::string> read_mirrored_file(FileSystem& file_system, const std::string& path);

}  // namespace hivegraph::slices
