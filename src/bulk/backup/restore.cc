#include "bulk/backup/restore.h"

#include <random>

#include "base/progress.h"
#include "bulk/backup/block_file.h"
#include "bulk/edge_loader.h"
#include "bulk/key_scanner.h"
#include "bulk/scanner.h"
#include "bulk/type_enumerator.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view claim_prefix = "starting:";

absl::Status create_not_empty_error(std::string_view content) {
  return absl::FailedPreconditionError(fmt::format("the cluster is not empty: it has {}", content));
}

absl::Status check_cluster_is_empty(ClientPool& pool) {
  client::Client& client = pool.get_control_client();
  const std::vector<std::string> edge_types = client::get_edge_types(client);
  ASSIGN_OR_RETURN(const VerticesByType sources,
                   enumerate_small_types(pool, edge_types.size(), client::Direction::Out));
  for (size_t index = 0; index < edge_types.size(); ++index) {
    const ScanRequest request{.edge_type = edge_types[index], .vertices = sources[index]};
    RETURN_IF_ERROR(scan_all_lists(pool, request, [&](const ScanBatch& batch) {
      if (batch.link_count == 0) return absl::OkStatus();
      return create_not_empty_error(fmt::format("edges of type '{}'", request.edge_type));
    }));
  }
  const std::string record_key(unfinished_restore_key);
  const bool has_keys =
      find_first_key(client, "", record_key) || find_first_key(client, record_key + '\0', "");
  return has_keys ? create_not_empty_error("key-value data") : absl::OkStatus();
}

std::optional<std::string> read_recorded_checksum(client::Client& client) {
  const client::Reply reply =
      client.execute({"KV.GET", std::string(unfinished_restore_key)}, client::Retry::Always);
  if (reply.type == client::ReplyType::Null) return std::nullopt;
  return reply.get_string();
}

client::Reply write_restore_record(client::Client& client, const client::Command& command) {
  client::Reply reply = client.execute(command, client::Retry::Always);
  client.wait_for_unanswered_writes();
  return reply;
}

absl::Status check_restore_is_recorded(client::Client& client, const std::string& checksum) {
  const std::optional<std::string> recorded_checksum = read_recorded_checksum(client);
  if (!recorded_checksum || recorded_checksum->starts_with(claim_prefix)) {
    return absl::FailedPreconditionError(
        "the cluster has no unfinished restore; without --resume, restore loads an empty cluster");
  }
  if (recorded_checksum->starts_with(checksum)) return absl::OkStatus();
  return create_not_empty_error(
      fmt::format("an unfinished restore of another backup, whose manifest has checksum {}, not {}",
                  *recorded_checksum, checksum));
}

// Another restore can start and finish between the first check and the record. The record is
// therefore a claim until a second check has passed. --resume refuses a claim, and a later restore
// takes it over, because its process can have been killed.
absl::Status record_restore_start(ClientPool& pool, const std::string& checksum) {
  client::Client& client = pool.get_control_client();
  const std::optional<std::string> record = read_recorded_checksum(client);
  if (record && !record->starts_with(claim_prefix)) {
    RETURN_IF_ERROR(check_restore_is_recorded(client, checksum));
    return create_not_empty_error("an unfinished restore of this backup; --resume completes it");
  }
  RETURN_IF_ERROR(check_cluster_is_empty(pool));
  const std::string key(unfinished_restore_key);
  const std::string claim = fmt::format("{}{}", claim_prefix, std::random_device()());
  write_restore_record(client, record ? client::Command{"KV.CAS", key, *record, claim}
                                      : client::Command{"KV.PUT", key, claim, "NX"});
  absl::Status status = check_cluster_is_empty(pool);
  absl::Status conflict = create_not_empty_error("another restore, which has just started");
  if (read_recorded_checksum(client) != claim) return conflict;
  if (!status.ok()) {
    write_restore_record(client, {"KV.DELETE", key});
    return status;
  }
  // After a retry, only the claim in the record tells this restore's write from another's.
  const std::string owned_record = checksum + claim;
  write_restore_record(client, {"KV.CAS", key, claim, owned_record});
  if (read_recorded_checksum(client) != owned_record) return conflict;
  write_restore_record(client, {"KV.CAS", key, owned_record, checksum});
  return absl::OkStatus();
}

void create_edge_type(client::Client& client, const EdgeTypeBackup& edge_type) {
  const auto has_index = [&](const auto& entry) { return entry.second == edge_type.index; };
  if (edge_type.index && std::ranges::none_of(read_type_indexes(client), has_index)) {
    try {
      client.execute({"EDGE.CREATETYPE", edge_type.name, "INDEX", std::to_string(*edge_type.index)},
                     client::Retry::Always);
      return;
    } catch (const client::Error& error) {
      // A cluster below version 5 refuses INDEX, which only earlier cursors depend on.
      if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
    }
  }
  client.execute({"EDGE.CREATETYPE", edge_type.name}, client::Retry::Always);
}

absl::Status restore_edges(ClientPool& pool, const fs::path& directory,
                           const EdgeTypeBackup& edge_type, ProgressReporter& progress) {
  if (!check_edge_type_exists(pool.get_control_client(), edge_type.name).ok()) {
    create_edge_type(pool.get_control_client(), edge_type);
  }
  EdgeLoader loader(
      pool, edge_type.name, progress,
      {.repeated_edges = RepeatedEdges::KeepFirstVersion, .allows_future_times = true});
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

absl::Status restore_backup(ClientPool& pool, const fs::path& directory, const Manifest& manifest,
                            RestoreMode mode) {
  client::Client& client = pool.get_control_client();
  const std::string checksum = manifest.compute_checksum();
  if (mode == RestoreMode::Start) RETURN_IF_ERROR(record_restore_start(pool, checksum));
  // Of concurrent restores, only those of the recorded backup continue.
  RETURN_IF_ERROR(check_restore_is_recorded(client, checksum));

  const uint64_t record_count = manifest.count_edges() + manifest.key_value_file.record_count;
  ProgressReporter progress("restore", "records", record_count);
  for (const EdgeTypeBackup& edge_type : manifest.edge_types) {
    RETURN_IF_ERROR(restore_edges(pool, directory, edge_type, progress));
  }
  RETURN_IF_ERROR(restore_keys(client, directory, manifest.key_value_file, progress));
  if (progress.get_count() != record_count) {
    return absl::DataLossError(fmt::format("{} is damaged: expected {} records, got {}",
                                           directory.string(), record_count, progress.get_count()));
  }
  write_restore_record(client, {"KV.DELETE", std::string(unfinished_restore_key)});
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
