#include "bulk/backup/restore.h"

#include "base/progress.h"
#include "bulk/backup/block_file.h"
#include "bulk/edge_loader.h"
#include "bulk/scanner.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

absl::Status create_not_empty_error(std::string_view content) {
  return absl::FailedPreconditionError(
      fmt::format("the cluster is not empty: it has {}; pass --resume only to complete an "
                  "interrupted restore of the same backup",
                  content));
}

absl::Status restore_edges(ClientPool& pool, const fs::path& directory,
                           const EdgeTypeBackup& edge_type, ProgressReporter& progress) {
  if (!check_edge_type_exists(pool.get_control_client(), edge_type.name).ok()) {
    pool.get_control_client().execute({"EDGE.CREATETYPE", edge_type.name}, client::Retry::Always);
  }
  EdgeLoader loader(pool, edge_type.name, progress);
  const auto load_block = [&](ByteReader& reader) {
    while (!reader.empty()) {
      const EdgeRecord record = read_edge_record(reader);
      if (reader.ok()) RETURN_IF_ERROR(loader.add_edge(record));
    }
    return absl::OkStatus();
  };
  // A file holds long runs of one key range, so reading one at a time would load only one shard.
  RETURN_IF_ERROR(read_block_files(directory, edge_type.files, load_block));
  return loader.finish().status();
}

absl::Status restore_keys(client::Client& client, const fs::path& directory, const BackupFile& file,
                          ProgressReporter& progress) {
  return read_block_files(directory, {&file, 1}, [&](ByteReader& reader) {
    std::vector<client::Command> commands;
    while (!reader.empty()) {
      commands.push_back(
          {"KV.PUT", std::string(reader.read_string()), std::string(reader.read_string())});
    }
    if (reader.ok()) progress.add_count(execute_all(client, commands).size());
    client.wait_for_unanswered_writes();
    return absl::OkStatus();
  });
}

}  // namespace

absl::Status check_cluster_is_empty(ClientPool& pool) {
  client::Client& client = pool.get_control_client();
  for (const std::string& edge_type : client::get_edge_types(client)) {
    RETURN_IF_ERROR(scan_all_lists(pool, {.edge_type = edge_type}, [&](const ScanBatch& batch) {
      if (batch.link_count == 0) return absl::OkStatus();
      return create_not_empty_error(fmt::format("edges of type '{}'", edge_type));
    }));
  }
  const client::Reply rows = client.execute({"KV.SCAN", "", "", "1"}, client::Retry::Always);
  return rows.get_array().empty() ? absl::OkStatus() : create_not_empty_error("key-value data");
}

absl::Status restore_backup(ClientPool& pool, const fs::path& directory, const Manifest& manifest) {
  ProgressReporter progress("restore", "records",
                            manifest.count_edges() + manifest.key_value_file.record_count);
  for (const EdgeTypeBackup& edge_type : manifest.edge_types) {
    RETURN_IF_ERROR(restore_edges(pool, directory, edge_type, progress));
  }
  return restore_keys(pool.get_control_client(), directory, manifest.key_value_file, progress);
}

}  // namespace hivegraph::bulk
