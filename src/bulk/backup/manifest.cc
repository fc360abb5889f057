#include "bulk/backup/manifest.h"

#include <xxhash.h>

#include <cerrno>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/types.h"
#include "bulk/file.h"

namespace hivegraph::bulk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupFile, name, record_count, size_bytes, checksum)

void to_json(nlohmann::json& document, const EdgeTypeBackup& edge_type) {
  document = {{"name", edge_type.name}, {"files", edge_type.files}};
  if (edge_type.index) document["index"] = *edge_type.index;
}

void from_json(const nlohmann::json& document, EdgeTypeBackup& edge_type) {
  document.at("name").get_to(edge_type.name);
  document.at("files").get_to(edge_type.files);
  if (document.contains("index")) document.at("index").get_to(edge_type.index.emplace());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, format_version, start_time, edge_types, key_value_file)

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* manifest_name = "manifest.json";

std::string format_checksum(XXH64_hash_t hash) { return fmt::format("{:016x}", hash); }

// Object keys are sorted, so the serialized form is canonical.
std::string compute_document_checksum(const json& document) {
  const std::string text = document.dump();
  return format_checksum(XXH3_64bits(text.data(), text.size()));
}

absl::StatusOr<Manifest> read_manifest(const fs::path& path) {
  std::ifstream stream(path);
  if (!stream) {
    return absl::ErrnoToStatus(
        errno, fmt::format("backup is missing or incomplete: cannot open {}", path.string()));
  }
  try {
    json document = json::parse(stream);
    if (document.at("format_version") != backup_format_version) {
      return absl::FailedPreconditionError(fmt::format("{}: format_version must be {}, got {}",
                                                       path.string(), backup_format_version,
                                                       document.at("format_version").dump()));
    }
    const std::string checksum = document.at("checksum");
    document.erase("checksum");
    if (checksum == compute_document_checksum(document)) return document.get<Manifest>();
    return absl::DataLossError(fmt::format("{} is damaged: checksum mismatch", path.string()));
  } catch (const json::exception& error) {
    return absl::DataLossError(fmt::format("{} is damaged: {}", path.string(), error.what()));
  }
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

uint64_t Manifest::count_edges() const {
  uint64_t edge_count = 0;
  for (const EdgeTypeBackup& edge_type : edge_types) {
    for (const BackupFile& file : edge_type.files) edge_count += file.record_count;
  }
  return edge_count;
}

std::string Manifest::compute_checksum() const { return compute_document_checksum(*this); }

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

absl::Status write_manifest(const fs::path& directory, const Manifest& manifest) {
  json document = manifest;
  document.emplace("checksum", manifest.compute_checksum());
  ASSIGN_OR_RETURN(const auto file, OutputFile::create(directory / manifest_name));
  RETURN_IF_ERROR(file->write(document.dump(2) + "\n"));
  return file->commit();
}

absl::StatusOr<Manifest> validate_backup(const fs::path& directory) {
  ASSIGN_OR_RETURN(Manifest manifest, read_manifest(directory / manifest_name));
  for (const EdgeTypeBackup& edge_type : manifest.edge_types) {
    for (const BackupFile& file : edge_type.files) RETURN_IF_ERROR(validate_file(directory, file));
  }
  RETURN_IF_ERROR(validate_file(directory, manifest.key_value_file));
  return manifest;
}

}  // namespace hivegraph::bulk
