// The manifest lists the files of a backup. It is written last, so it marks a backup as complete.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace hivegraph::bulk {

inline constexpr uint32_t backup_format_version = 1;

struct BackupFile {
  std::string name;
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  std::string checksum;  // XXH3 of the stored bytes, in hexadecimal.
};

struct EdgeTypeBackup {
  std::string name;
  std::vector<BackupFile> files;
  // The INDEX of EDGE.CREATETYPE, if it differs from the type's index in EDGE.TYPES.
  std::optional<uint16_t> index;
};

struct Manifest {
  uint32_t format_version = backup_format_version;
  std::string start_time;  // RFC 3339.
  std::vector<EdgeTypeBackup> edge_types;
  BackupFile key_value_file;

  uint64_t count_edges() const;
  // Identifies the backup, since it covers the checksum of every file.
  std::string compute_checksum() const;
};

// Returns the manifest entry of a finished file.
absl::StatusOr<BackupFile> describe_backup_file(const std::filesystem::path& path,
                                                uint64_t record_count);

absl::Status write_manifest(const std::filesystem::path& directory, const Manifest& manifest);

// Returns the manifest after checking its version, its checksum and the checksum of every file.
absl::StatusOr<Manifest> validate_backup(const std::filesystem::path& directory);

}  // namespace hivegraph::bulk
