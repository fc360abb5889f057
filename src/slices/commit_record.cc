#include "slices/commit_record.h"

#include <algorithm>

#include "base/bytes.h"
#include "runtime/file_window.h"
#include "slices/slice_image.h"

namespace hivegraph::slices {
namespace {

// Each reactor has one block. The version and its checksum share a sector, which a device
// overwrites atomically.
constexpr size_t record_size_bytes = File::alignment_bytes;

}  // namespace

absl::StatusOr<std::vector<ManifestVersion>> read_commit_record(FileSystem& file_system,
                                                                const std::string& path) {
  std::vector<ManifestVersion> versions;
  if (absl::IsNotFound(file_system.get_identity(path).status())) return versions;
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  FileWindow window;
  for (uint64_t offset = 0; offset + record_size_bytes <= size_bytes; offset += record_size_bytes) {
    ManifestVersion& version = versions.emplace_back();
    const std::span<char> block = window.prepare_read(offset, record_size_bytes);
    const absl::Status status = file->read_at(offset, block).status();
    if (absl::IsDataLoss(status)) continue;
    RETURN_IF_ERROR(status);
    const auto stored = load_value<ManifestVersion>(block.data());
    if (load_value<uint32_t>(&block[sizeof(stored)]) == compute_checksum(view_bytes(stored))) {
      version = stored;
    }
  }
  return versions;
}

absl::Status write_commit_record(FileSystem& file_system, const std::string& path,
                                 size_t reactor_index, ManifestVersion version) {
  const auto file = file_system.open_file(path);
  if (absl::IsNotFound(file.status())) return absl::OkStatus();
  RETURN_IF_ERROR(file.status());
  FileWindow window;
  const std::span<char> block = window.prepare_read(0, record_size_bytes);
  std::ranges::fill(block, 0);
  store_value(store_value(block.data(), version), compute_checksum(view_bytes(version)));
  RETURN_IF_ERROR(
      (*file)->write_at(reactor_index * record_size_bytes, {block.data(), block.size()}));
  return (*file)->sync();
}

}  // namespace hivegraph::slices
