// The manifest lists the files of a backup. It is written last, so it marks a backup as complete.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/partition.h"

namespace hivegraph::bulk {

inline constexpr uint32_t backup_format_version = 2;
inline constexpr const char* manifest_name = "manifest.json";

struct BackupFile {
  std::string name;
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  std::string checksum;             // XXH3 of the stored bytes, in hexadecimal.
  uint64_t content_size_bytes = 0;  // Of the uncompressed records. Zero in format version 1.
};

struct EdgeTypeBackup {
  std::string name;
  std::vector<BackupFile> files;  // Of the scan, so an increment has none.
  // The INDEX of EDGE.CREATETYPE, if it differs from the type's index in EDGE.TYPES.
  std::optional<uint16_t> index;
};

// A range of the change stream. That of a full backup starts before its scan, and that of an
// increment at the cursors of its base.
struct ChangeBackup {
  // It holds every change up to this commit time, and the scan shows no later one.
  uint64_t end_time_ms = 0;
  std::vector<std::string> cursors;  // They follow its last records, which can be later ones.
  // In each list, the changes of one edge or key are in order.
  std::vector<BackupFile> edge_files;
  std::vector<BackupFile> other_files;  // Of keys, types and purges.
};

struct Manifest {
  std::string start_time;  // RFC 3339.
  std::string cluster_id;  // Empty in format version 1.
  // The sources of its edges. The first partition also has the keys.
  Partition partition;
  std::string base_checksum;  // Empty for a full backup.
  std::vector<EdgeTypeBackup> edge_types;
  std::vector<BackupFile> key_value_files;
  std::optional<ChangeBackup> changes;  // Absent if the cluster had no sufficient retention.
  // Identifies the backup, since it covers the checksum of every file. Empty until it is stored.
  std::string checksum;

  std::vector<BackupFile> list_files() const;
};

void to_json(nlohmann::json& document, const Manifest& manifest);
void from_json(const nlohmann::json& document, Manifest& manifest);

// The numbers of records in one or more backups.
struct BackupCounts {
  void add_manifest(const Manifest& manifest);

  uint64_t edge_count = 0;
  uint64_t key_count = 0;
  uint64_t change_count = 0;
};

uint64_t count_records(std::span<const BackupFile> files);
std::string compute_checksum(std::string_view bytes);

// Returns the manifest entry of a finished file.
absl::StatusOr<BackupFile> describe_backup_file(const std::filesystem::path& path,
                                                uint64_t record_count);

// These two store an object with the format version and a checksum, and check both.
absl::Status write_document(const std::filesystem::path& path, nlohmann::json document);
absl::StatusOr<nlohmann::json> read_document(const std::filesystem::path& path);

absl::StatusOr<Manifest> read_manifest(const std::filesystem::path& directory);
// Checks the size and the checksum of every file.
absl::Status validate_files(const std::filesystem::path& directory, const Manifest& manifest);

}  // namespace hivegraph::bulk
