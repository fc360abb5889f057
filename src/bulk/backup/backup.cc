#include "bulk/backup/backup.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>

#include <optional>

#include "base/progress.h"
#include "bulk/backup/block_file.h"
#include "bulk/backup/restore.h"
#include "bulk/key_scanner.h"
#include "bulk/scanner.h"
#include "bulk/type_enumerator.h"
#include "bulk/verify/scan_validator.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

// Exists while a backup runs. Of concurrent backups, only one can create it.
constexpr const char* claim_name = "unfinished";

void release_directory(const fs::path& directory) {
  std::error_code ignored_error;  // A restore reads only the files of the manifest.
  fs::remove(directory / claim_name, ignored_error);
}

absl::Status claim_empty_directory(const fs::path& directory) {
  RETURN_IF_ERROR(create_durable_directory(directory));
  std::error_code error;
  if (fs::create_directory(directory / claim_name, error)) {
    if (std::distance(fs::directory_iterator(directory, error), {}) == 1) return absl::OkStatus();
    release_directory(directory);
  }
  return absl::FailedPreconditionError(
      fmt::format("cannot write a backup to {}: {}", directory.string(),
                  error ? error.message() : "the directory is not empty"));
}

ByteBuffer encode_edges(const ScanBatch& batch) {
  ByteBuffer records;
  for (const ScannedPage& page : batch.pages) {
    for (const client::Link& link : page.links) {
      append_edge_record({page.get_edge(link), link.properties}, records);
    }
  }
  return records;
}

// Each worker compresses into a file of its own, whose path starts with `path_prefix`.
absl::StatusOr<EdgeTypeBackup> back_up_edges(ClientPool& pool, const ScanRequest& request,
                                             const std::string& path_prefix,
                                             ProgressReporter& progress) {
  std::vector<std::optional<BlockFileWriter>> writers(pool.size());
  const auto write_batch = [&](const ScanBatch& batch) -> absl::Status {
    std::optional<BlockFileWriter>& writer = writers[batch.worker_index];
    if (!writer) {
      ASSIGN_OR_RETURN(writer, BlockFileWriter::create(
                                   fmt::format("{}-{}.gz", path_prefix, batch.worker_index)));
    }
    progress.add_count(batch.link_count);
    return writer->write_block(encode_edges(batch).view(), batch.link_count);
  };
  RETURN_IF_ERROR(scan_all_lists(pool, request, write_batch));
  EdgeTypeBackup backup{.name = request.edge_type};
  for (std::optional<BlockFileWriter>& writer : writers) {
    if (!writer) continue;
    ASSIGN_OR_RETURN(backup.files.emplace_back(), writer->finish());
  }
  return backup;
}

absl::StatusOr<BackupFile> back_up_keys(client::Client& client, const fs::path& path,
                                        ProgressReporter& progress) {
  ASSIGN_OR_RETURN(BlockFileWriter writer, BlockFileWriter::create(path));
  KeyScanner scanner(client);
  for (KeyScanner::Rows rows; !(rows = scanner.read_rows()).empty();) {
    std::erase_if(rows, [](const auto& row) { return row.first == unfinished_restore_key; });
    ByteBuffer records;
    for (const auto& [key, value] : rows) {
      records.append_string(key);
      records.append_string(value);
    }
    RETURN_IF_ERROR(writer.write_block(records.view(), rows.size()));
    progress.add_count(rows.size());
  }
  return writer.finish();
}

// Cursors contain a hash of the type's ID. Without an index, a restore gives the type a hashed ID,
// and its cursors stay valid if the ID was that hash or its index in EDGE.TYPES.
void add_type_indexes(client::Client& client, std::vector<EdgeTypeBackup>& edge_types) {
  const TypeIndexes indexes = read_type_indexes(client);
  for (size_t index = 0; index < edge_types.size(); ++index) {
    const auto entry = indexes.find(edge_types[index].name);
    if (entry != indexes.end() && entry->second != index) edge_types[index].index = entry->second;
  }
}

}  // namespace

absl::StatusOr<Manifest> create_backup(ClientPool& pool, const fs::path& directory) {
  Manifest manifest{.start_time =
                        absl::FormatTime(absl::RFC3339_sec, absl::Now(), absl::UTCTimeZone())};
  const std::vector<std::string> edge_types = client::get_edge_types(pool.get_control_client());
  RETURN_IF_ERROR(claim_empty_directory(directory));
  const absl::Cleanup release = [&] { release_directory(directory); };
  const auto key_value_loss_ids = read_key_value_loss_ids(pool.get_control_client());
  ScanValidator validator(pool, edge_types);
  RETURN_IF_ERROR(validator.validate_start());
  ProgressReporter progress("backup", "records");
  ASSIGN_OR_RETURN(const VerticesByType sources,
                   enumerate_small_types(pool, edge_types.size(), client::Direction::Out));
  for (size_t index = 0; index < edge_types.size(); ++index) {
    const ScanRequest request{
        .edge_type = edge_types[index], .with_properties = true, .vertices = sources[index]};
    const fs::path path_prefix = directory / fmt::format("edges-{}", index);
    ASSIGN_OR_RETURN(manifest.edge_types.emplace_back(),
                     back_up_edges(pool, request, path_prefix, progress));
  }
  add_type_indexes(pool.get_control_client(), manifest.edge_types);
  ASSIGN_OR_RETURN(manifest.key_value_file,
                   back_up_keys(pool.get_control_client(), directory / "keys.gz", progress));
  RETURN_IF_ERROR(validator.validate_end());
  if (read_key_value_loss_ids(pool.get_control_client()) != key_value_loss_ids) {
    return absl::AbortedError(
        "a KV shard was recovered or restored during the backup, which can lack its keys");
  }
  RETURN_IF_ERROR(write_manifest(directory, manifest));
  return manifest;
}

}  // namespace hivegraph::bulk
