#include "bulk/backup/manifest.h"

#include <xxhash.h>

#include <cerrno>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/types.h"
#include "bulk/file.h"

namespace hivegraph::bulk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BackupFile, name, record_count, size_bytes,
                                                checksum, content_size_bytes)

void to_json(nlohmann::json& document, const EdgeTypeBackup& edge_type) {
  document = {{"name", edge_type.name}, {"files", edge_type.files}};
  if (edge_type.index) document["index"] = *edge_type.index;
}

void from_json(const nlohmann::json& document, EdgeTypeBackup& edge_type) {
  document.at("name").get_to(edge_type.name);
  document.at("files").get_to(edge_type.files);
  if (document.contains("index")) document.at("index").get_to(edge_type.index.emplace());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeBackup, end_time_ms, cursors, edge_files, other_files)

void to_json(nlohmann::json& document, const Manifest& manifest) {
  document = {
      {"start_time", manifest.start_time},           {"cluster_id", manifest.cluster_id},
      {"partition_index", manifest.partition.index}, {"partition_count", manifest.partition.count},
      {"base_checksum", manifest.base_checksum},     {"edge_types", manifest.edge_types},
      {"key_value_files", manifest.key_value_files}};
  if (manifest.changes) document["changes"] = *manifest.changes;
}

void from_json(const nlohmann::json& document, Manifest& manifest) {
  document.at("start_time").get_to(manifest.start_time);
  document.at("edge_types").get_to(manifest.edge_types);
  manifest.checksum = document.value("checksum", "");
  if (document.value("format_version", backup_format_version) == 1) {
    document.at("key_value_file").get_to(manifest.key_value_files.emplace_back());
    return;
  }
  document.at("cluster_id").get_to(manifest.cluster_id);
  document.at("partition_index").get_to(manifest.partition.index);
  document.at("partition_count").get_to(manifest.partition.count);
  document.at("base_checksum").get_to(manifest.base_checksum);
  document.at("key_value_files").get_to(manifest.key_value_files);
  if (document.contains("changes")) document.at("changes").get_to(manifest.changes.emplace());
}

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

std::string format_checksum(XXH64_hash_t hash) { return fmt::format("{:016x}", hash); }

absl::Status create_damage_error(const fs::path& path, std::string_view cause) {
  return absl::DataLossError(fmt::format("{} is damaged: {}", path.string(), cause));
}

absl::Status validate_file(const fs::path& directory, const BackupFile& expected) {
  const fs::path path = directory / expected.name;
  if (path.filename() != expected.name) {
    return absl::DataLossError(fmt::format("{} is outside the backup", path.string()));
  }
  ASSIGN_OR_RETURN(const BackupFile actual, describe_backup_file(path, expected.record_count));
  if (actual.size_bytes == expected.size_bytes && actual.checksum == expected.checksum) {
    return absl::OkStatus();
  }
  return absl::DataLossError(fmt::format(
      "{} is damaged: expected {} bytes with checksum {}, got {} bytes with checksum {}",
      path.string(), expected.size_bytes, expected.checksum, actual.size_bytes, actual.checksum));
}

}  // namespace

std::vector<BackupFile> Manifest::list_files() const {
  std::vector<BackupFile> files = key_value_files;
  const auto add_files = [&](const std::vector<BackupFile>& more_files) {
    files.insert(files.end(), more_files.begin(), more_files.end());
  };
  for (const EdgeTypeBackup& edge_type : edge_types) add_files(edge_type.files);
  if (changes) {
    add_files(changes->edge_files);
    add_files(changes->other_files);
  }
  return files;
}

void BackupCounts::add_manifest(const Manifest& manifest) {
  for (const EdgeTypeBackup& edge_type : manifest.edge_types) {
    edge_count += count_records(edge_type.files);
  }
  key_count += count_records(manifest.key_value_files);
  if (!manifest.changes) return;
  change_count +=
      count_records(manifest.changes->edge_files) + count_records(manifest.changes->other_files);
}

uint64_t count_records(std::span<const BackupFile> files) {
  uint64_t record_count = 0;
  for (const BackupFile& file : files) record_count += file.record_count;
  return record_count;
}

std::string compute_checksum(std::string_view bytes) {
  return format_checksum(XXH3_64bits(bytes.data(), bytes.size()));
}

absl::StatusOr<BackupFile> describe_backup_file(const fs::path& path, uint64_t record_count) {
  BackupFile file{.name = path.filename(), .record_count = record_count};
  std::ifstream stream(path, std::ios::binary);
  std::vector<char> buffer(256 * kibibyte);
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  while (stream.read(buffer.data(), std::ssize(buffer)).gcount() > 0) {
    XXH3_64bits_update(&state, buffer.data(), stream.gcount());
    file.size_bytes += stream.gcount();
  }
  if (!stream.eof())
    return absl::ErrnoToStatus(errno, fmt::format("cannot read {}", path.string()));
  file.checksum = format_checksum(XXH3_64bits_digest(&state));
  return file;
}

// Object keys are sorted, so the serialized form is canonical.
absl::Status write_document(const fs::path& path, json document) {
  document["format_version"] = backup_format_version;
  document.emplace("checksum", compute_checksum(document.dump()));
  ASSIGN_OR_RETURN(const auto file, OutputFile::create(path));
  RETURN_IF_ERROR(file->write(document.dump(2) + "\n"));
  return file->commit();
}

absl::StatusOr<json> read_document(const fs::path& path) try {
  std::ifstream stream(path);
  if (!stream) {
    return absl::ErrnoToStatus(
        errno, fmt::format("backup is missing or incomplete: cannot open {}", path.string()));
  }
  json document = json::parse(stream);
  const json& version = document.at("format_version");
  if (!version.is_number_unsigned() || version == 0 || version > backup_format_version) {
    return absl::FailedPreconditionError(
        fmt::format("{}: format_version must be in [1, {}], got {}", path.string(),
                    backup_format_version, version.dump()));
  }
  const std::string checksum = document.at("checksum");
  document.erase("checksum");
  if (checksum != compute_checksum(document.dump())) {
    return create_damage_error(path, "checksum mismatch");
  }
  document["checksum"] = checksum;
  return document;
} catch (const json::exception& error) {
  return create_damage_error(path, error.what());
}

absl::StatusOr<Manifest> read_manifest(const fs::path& directory) try {
  ASSIGN_OR_RETURN(const json document, read_document(directory / manifest_name));
  auto manifest = document.get<Manifest>();
  if (manifest.partition.index < manifest.partition.count) return manifest;
  return create_damage_error(directory / manifest_name, "partition_index is out of range");
} catch (const json::exception& error) {
  return create_damage_error(directory / manifest_name, error.what());
}

absl::Status validate_files(const fs::path& directory, const Manifest& manifest) {
  for (const BackupFile& file : manifest.list_files()) {
    RETURN_IF_ERROR(validate_file(directory, file));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
