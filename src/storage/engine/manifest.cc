#include "storage/engine/manifest.h"

#include <rocksdb/file_system.h>
#include <boost/crc.hpp>

#include <bit>

#include "base/bytes.h"
#include "runtime/pinned_directory.h"
#include "runtime/system_runtime.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;
using Crc32c = boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true>;

// RocksDB's log format: no record spans two blocks, and each has a checksum of its type and
// payload, a length that no checksum covers, and a type.
constexpr size_t log_block_size_bytes = 32 * kibibyte;
constexpr size_t record_header_size_bytes = 7;
constexpr uint8_t max_record_type = 4;
constexpr uint32_t checksum_mask = 0xa282ead8;

// Keeps RocksDB from reading the tables, and from deleting obsolete ones, which it does even when
// it opens a database read-only.
class ManifestOnlyFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ManifestOnlyFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "ManifestOnlyFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* /*file*/,
                               rocksdb::IODebugContext* /*context*/) override {
    return IOStatus::NotSupported(path);
  }

  IOStatus GetChildren(const std::string& /*directory*/, const rocksdb::IOOptions& /*options*/,
                       std::vector<std::string>* names,
                       rocksdb::IODebugContext* /*context*/) override {
    names->clear();
    return IOStatus::OK();
  }
};

bool has_prefix_with_checksum(std::string_view bytes, uint32_t masked_checksum) {
  const uint32_t checksum = std::rotl(masked_checksum - checksum_mask, 15);
  for (uint8_t type = 1; type <= max_record_type; ++type) {
    Crc32c crc;
    crc.process_byte(type);
    for (const char byte : bytes) {
      crc.process_byte(byte);
      if (crc.checksum() == checksum) return true;
    }
  }
  return false;
}

// RocksDB stops silently at a record with an impossible length or type. If its checksum matches
// with another length or type, the record is complete, so the header is damaged.
absl::Status verify_record_headers(std::string_view content, const std::string& path) {
  for (size_t offset = 0; offset < content.size(); offset += log_block_size_bytes) {
    ByteReader block(content.substr(offset, log_block_size_bytes));
    while (block.get_remaining().size() >= record_header_size_bytes) {
      const auto checksum = block.read_value<uint32_t>();
      const auto size_bytes = block.read_value<uint16_t>();
      const auto type = block.read_value<uint8_t>();
      if (size_bytes > block.get_remaining().size() || type == 0 || type > max_record_type) {
        if (!has_prefix_with_checksum(block.get_remaining(), checksum)) break;
        return absl::DataLossError(fmt::format("{} has a damaged record header", path));
      }
      block.read_bytes(size_bytes);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ManifestState> read_manifest(const std::string& directory,
                                            const std::vector<std::string>& names,
                                            rocksdb::Options options) {
  if (!std::ranges::binary_search(names, "CURRENT", std::less())) {
    if (std::ranges::none_of(names, is_table_path)) return ManifestState{};
    return absl::DataLossError(fmt::format("{}/CURRENT is missing", directory));
  }
  FileSystem& file_system = get_system_file_system();
  ASSIGN_OR_RETURN(const std::string pointer, file_system.read_file(directory + "/CURRENT"));
  const std::string name = pointer.substr(0, pointer.find('\n'));
  if (!std::ranges::binary_search(names, name)) {
    return absl::DataLossError(fmt::format("{} lacks its manifest {:?}", directory, name));
  }
  const std::string path = directory + '/' + name;
  ASSIGN_OR_RETURN(const std::string content, file_system.read_file(path));
  RETURN_IF_ERROR(verify_record_headers(content, path));

  const auto environment = rocksdb::NewCompositeEnv(std::make_shared<ManifestOnlyFileSystem>());
  options.env = environment.get();
  options.sst_file_manager = nullptr;
  options.create_if_missing = false;
  options.skip_stats_update_on_db_open = true;
  rocksdb::DB* handle = nullptr;
  const rocksdb::Status status =
      rocksdb::DB::OpenForReadOnly(options, resolve_pinned_path(directory), &handle);
  const std::unique_ptr<rocksdb::DB> database(handle);
  // A record that has a valid checksum and cannot be decoded is reported for "VersionEdit".
  if (status.IsCorruption() && status.ToString().find("VersionEdit") == std::string::npos) {
    return absl::DataLossError(convert_status(status).message());
  }
  RETURN_IF_ERROR(convert_status(status));
  return ManifestState{database->GetLatestSequenceNumber(), list_table_ranges(*database)};
}

}  // namespace

TableRanges list_table_ranges(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  TableRanges tables;
  for (const rocksdb::LiveFileMetaData& file : files) {
    tables[file.relative_filename] = {file.smallestkey, file.largestkey + '\0'};
  }
  return tables;
}

absl::StatusOr<ManifestState> verify_manifest(const std::string& directory,
                                              const rocksdb::Options& options,
                                              uint64_t min_sequence,
                                              const DamageRegistry& registry) {
  ASSIGN_OR_RETURN(const auto names, get_system_file_system().list_directory(directory));
  ASSIGN_OR_RETURN(ManifestState manifest, read_manifest(directory, names, options));
  if (manifest.sequence < min_sequence) {
    return absl::DataLossError(
        fmt::format("the engine in {} is older than its log: it has {} commits, expected {}",
                    directory, manifest.sequence, min_sequence));
  }
  // The record of a compaction is lost if its outputs are unknown and its inputs are gone.
  const auto is_unknown = [&](const std::string& name) {
    return is_table_path(name) && !manifest.tables.contains(name);
  };
  const auto is_missing = [&](const auto& table) {
    return !std::ranges::binary_search(names, table.first) && !registry.is_table_lost(table.first);
  };
  if (std::ranges::any_of(names, is_unknown) && std::ranges::any_of(manifest.tables, is_missing)) {
    return absl::DataLossError(
        fmt::format("the manifest in {} is older than its tables", directory));
  }
  return manifest;
}

}  // namespace hivegraph::storage
