// A file outside the slice directory that names each reactor's latest committed manifest. An older
// manifest or an empty directory passes every checksum, but lacks changes whose log is released.
#pragma once

#include <compare>
#include <string>
#include <vector>

#include "runtime/file_system.h"

namespace hivegraph::slices {

struct ManifestVersion {
  uint64_t generation = 0;
  uint64_t sequence = 0;  // Within the generation.

  auto operator<=>(const ManifestVersion&) const = default;
};

// Returns the versions by reactor index. One that is missing or damaged is zero, because that is no
// evidence against the manifest. Blocks.
absl::StatusOr<std::vector<ManifestVersion>> read_commit_record(FileSystem& file_system,
                                                                const std::string& path);

// Is durable on return. Does nothing if the parent directory is missing. Calls for different
// reactors may overlap. Blocks.
absl::Status write_commit_record(FileSystem& file_system, const std::string& path,
                                 size_t reactor_index, ManifestVersion version);

}  // namespace hivegraph::slices
