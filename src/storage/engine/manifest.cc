#include "storage/engine/manifest.h"

#include <rocksdb/file_system.h>

#include "base/logging.h"
#include "runtime/pinned_directory.h"
#include "runtime/system_runtime.h"
#include "storage/engine/manifest_records.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/repeated_read.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

constexpr const char* unlisted_directory_name = "/unlisted";

class MemoryFile final : public rocksdb::FSSequentialFile {
 public:
  explicit MemoryFile(std::string_view content) : content_(content) {}

  IOStatus Read(size_t size_bytes, const rocksdb::IOOptions& /*options*/, rocksdb::Slice* result,
                char* buffer, rocksdb::IODebugContext* /*context*/) override {
    *result = {buffer, content_.copy(buffer, size_bytes)};
    return Skip(size_bytes);
  }

  IOStatus Skip(uint64_t size_bytes) override {
    content_.remove_prefix(std::min(size_bytes, content_.size()));
    return IOStatus::OK();
  }

 private:
  std::string_view content_;
};

// Keeps RocksDB from reading the tables, and from deleting obsolete ones, which it does even when
// it opens a database read-only. The manifest reads as `content`.
class ManifestOnlyFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit ManifestOnlyFileSystem(std::string_view content)
      : FileSystemWrapper(FileSystem::Default()), content_(content) {}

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

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             rocksdb::IODebugContext* context) override {
    if (!is_manifest_path(path)) return target()->NewSequentialFile(path, options, file, context);
    *file = std::make_unique<MemoryFile>(content_);
    return IOStatus::OK();
  }

 private:
  const std::string_view content_;
};

struct DatabaseFiles {
  std::string directory;
  std::vector<std::string> names;  // Sorted.
  std::string manifest_name;       // Empty for a new database.
  std::string manifest_content;

  bool operator==(const DatabaseFiles&) const = default;
  std::string get_manifest_path() const { return directory + '/' + manifest_name; }
};

absl::StatusOr<DatabaseFiles> read_database_files(const std::string& directory) {
  FileSystem& file_system = get_system_file_system();
  DatabaseFiles files{directory};
  ASSIGN_OR_RETURN(files.names, file_system.list_directory(directory));
  if (!std::ranges::binary_search(files.names, "CURRENT", std::less())) {
    if (std::ranges::none_of(files.names, is_table_path)) return files;
    return absl::DataLossError(fmt::format("{}/CURRENT is missing", directory));
  }
  // RocksDB's own read of this file would not reach report_read_failure().
  if (std::ranges::binary_search(files.names, "IDENTITY", std::less())) {
    RETURN_IF_ERROR(file_system.read_file(directory + "/IDENTITY").status());
  }
  ASSIGN_OR_RETURN(const std::string pointer, file_system.read_file(directory + "/CURRENT"));
  files.manifest_name = pointer.substr(0, pointer.find('\n'));
  if (!std::ranges::binary_search(files.names, files.manifest_name)) {
    return absl::DataLossError(
        fmt::format("{} lacks its manifest {:?}", directory, files.manifest_name));
  }
  ASSIGN_OR_RETURN(files.manifest_content, file_system.read_file(files.get_manifest_path()));
  return files;
}

// Returns the state after the first `size_bytes` of the manifest.
absl::StatusOr<ManifestState> read_manifest(const DatabaseFiles& files, size_t size_bytes,
                                            rocksdb::Options options, uint64_t min_sequence) {
  const auto make_outdated_error = [&](uint64_t sequence) {
    return absl::DataLossError(fmt::format(
        "the engine in {} is older than its log: its manifest has {} intact commits, expected {}",
        files.directory, sequence, min_sequence));
  };
  if (files.manifest_name.empty()) {
    if (min_sequence > 0) return make_outdated_error(0);
    return ManifestState{};
  }
  const auto environment = rocksdb::NewCompositeEnv(std::make_shared<ManifestOnlyFileSystem>(
      std::string_view(files.manifest_content).substr(0, size_bytes)));
  options.env = environment.get();
  options.sst_file_manager = nullptr;
  options.create_if_missing = false;
  options.skip_stats_update_on_db_open = true;
  rocksdb::DB* handle = nullptr;
  const rocksdb::Status status =
      rocksdb::DB::OpenForReadOnly(options, resolve_pinned_path(files.directory), &handle);
  const std::unique_ptr<rocksdb::DB> database(handle);
  // A record that has a valid checksum and cannot be decoded is reported for "VersionEdit".
  if (status.IsCorruption() && status.ToString().find("VersionEdit") == std::string::npos) {
    return absl::DataLossError(convert_status(status).message());
  }
  RETURN_IF_ERROR(convert_status(status));
  const uint64_t sequence = database->GetLatestSequenceNumber();
  if (sequence < min_sequence) return make_outdated_error(sequence);
  return ManifestState{sequence, list_table_ranges(*database)};
}

std::vector<std::string> list_unlisted_tables(const DatabaseFiles& files,
                                              const ManifestState& manifest) {
  std::vector<std::string> names = files.names;
  std::erase_if(names, [&](const std::string& name) {
    return !is_table_path(name) || manifest.tables.contains(name);
  });
  return names;
}

// Ignores the tables whose loss an earlier start has recorded.
bool has_missing_table(const DatabaseFiles& files, const ManifestState& manifest,
                       const DamageRegistry& registry) {
  return std::ranges::any_of(manifest.tables, [&](const auto& table) {
    return !std::ranges::binary_search(files.names, table.first) &&
           !registry.is_table_lost(table.first);
  });
}

// Without a sequence file, any sign of a lost record can mean a lost commit.
absl::StatusOr<ManifestState> read_whole_manifest(const DatabaseFiles& files,
                                                  const rocksdb::Options& options,
                                                  const DamageRegistry& registry) {
  if (has_damaged_record_header(files.manifest_content)) {
    return absl::DataLossError(
        fmt::format("{} has a damaged record header", files.get_manifest_path()));
  }
  ASSIGN_OR_RETURN(ManifestState manifest, read_manifest(files, files.manifest_content.size(),
                                                         options, /*min_sequence=*/0));
  if (has_missing_table(files, manifest, registry) &&
      !list_unlisted_tables(files, manifest).empty()) {
    return absl::DataLossError(
        fmt::format("the manifest in {} is older than its tables", files.directory));
  }
  return manifest;
}

// Such tables are mostly the outputs of an interrupted compaction, which RocksDB deletes. But if
// the record of a finished one is lost, they are the only copy of its inputs' rows.
absl::Status preserve_unlisted_tables(const DatabaseFiles& files, const ManifestState& manifest) {
  const std::vector<std::string> names = list_unlisted_tables(files, manifest);
  if (names.empty()) return absl::OkStatus();
  FileSystem& file_system = get_system_file_system();
  // RocksDB can reuse the numbers of the moved tables.
  const std::string target =
      fmt::format("{}{}/{}/", files.directory, unlisted_directory_name, files.manifest_name);
  log_warning("a table is missing; moving {} tables that the manifest does not list to {}",
              names.size(), target);
  RETURN_IF_ERROR(file_system.create_directories(target));
  RETURN_IF_ERROR(file_system.write_file(target + files.manifest_name, files.manifest_content));
  for (const std::string& name : names) {
    RETURN_IF_ERROR(
        file_system.rename_path(fmt::format("{}/{}", files.directory, name), target + name));
  }
  return absl::OkStatus();
}

// Every prefix of the manifest that reaches `min_sequence` describes all acknowledged rows, because
// a later record is either a compaction or a commit that has not returned.
absl::StatusOr<ManifestState> restore_committed_prefix(const DatabaseFiles& files,
                                                       const rocksdb::Options& options,
                                                       uint64_t min_sequence,
                                                       const DamageRegistry& registry) {
  FileSystem& file_system = get_system_file_system();
  const std::vector<size_t> end_offsets = list_record_end_offsets(files.manifest_content);
  size_t size_bytes = end_offsets.empty() ? 0 : end_offsets.back();
  ASSIGN_OR_RETURN(ManifestState manifest, read_manifest(files, size_bytes, options, min_sequence));
  // The state before the last record is still complete if only that record's tables are missing.
  if (has_missing_table(files, manifest, registry) && end_offsets.size() > 1) {
    const size_t previous_size_bytes = end_offsets[end_offsets.size() - 2];
    auto previous = read_manifest(files, previous_size_bytes, options, min_sequence);
    if (!absl::IsDataLoss(previous.status())) RETURN_IF_ERROR(previous.status());
    if (previous.ok() && !has_missing_table(files, *previous, registry)) {
      manifest = *std::move(previous);
      size_bytes = previous_size_bytes;
    }
  }
  if (has_missing_table(files, manifest, registry)) {
    RETURN_IF_ERROR(preserve_unlisted_tables(files, manifest));
  } else if (registry.create_view().ranges.empty()) {
    RETURN_IF_ERROR(file_system.remove_path(files.directory + unlisted_directory_name));
  }
  if (size_bytes < files.manifest_content.size()) {
    log_warning("discarding the last {} bytes of {}, which hold no acknowledged commit",
                files.manifest_content.size() - size_bytes, files.get_manifest_path());
    RETURN_IF_ERROR(file_system.write_file(files.get_manifest_path(),
                                           files.manifest_content.substr(0, size_bytes)));
  }
  return manifest;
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

absl::StatusOr<ManifestState> recover_manifest(const std::string& directory,
                                               const rocksdb::Options& options,
                                               std::optional<uint64_t> min_sequence,
                                               const DamageRegistry& registry) {
  // One wrong read must neither truncate the manifest nor count as damage.
  const auto read_files = [&] { return read_database_files(directory); };
  ASSIGN_OR_RETURN(DatabaseFiles files, repeat_on_data_loss(read_files));
  for (int attempt = 0; attempt < 2; ++attempt) {
    const DatabaseFiles previous_files = std::move(files);
    ASSIGN_OR_RETURN(files, repeat_on_data_loss(read_files));
    if (files != previous_files) continue;
    return repeat_on_data_loss([&] {
      return min_sequence ? restore_committed_prefix(files, options, *min_sequence, registry)
                          : read_whole_manifest(files, options, registry);
    });
  }
  return absl::InternalError(fmt::format("the reads of the manifest in {} differ", directory));
}

}  // namespace hivegraph::storage
