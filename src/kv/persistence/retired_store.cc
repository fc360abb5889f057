#include "kv/persistence/retired_store.h"

#include "base/logging.h"
#include "kv/persistence/recovery.h"
#include "kv/replica/forced_recovery.h"
#include "storage/log/recovery.h"

namespace hivegraph::kv {
namespace {

absl::Status replay_log(FileSystem& file_system, const storage::LogOptions& options,
                        RecoveredState& state) {
  // Opening a missing log would create one.
  RETURN_IF_ERROR(file_system.read_file(options.directory + "/FORMAT").status());
  ASSIGN_OR_RETURN(const auto directory,
                   storage::SegmentDirectory::open_directory(file_system, options));
  const auto replay = [&](std::string_view record) { return replay_log_record(record, state); };
  return storage::recover_log(directory, replay).status();
}

}  // namespace

absl::StatusOr<std::vector<RetiredReplica>> read_retired_replicas(
    Runtime& runtime, const std::shared_ptr<storage::Engine>& engine,
    const storage::LogOptions& log_options, const std::string& change_directory) {
  RETURN_IF_ERROR(ingest_change_files(runtime, *engine, change_directory));
  ASSIGN_OR_RETURN(RecoveredState state, read_checkpoints(*engine));
  if (const absl::Status status = replay_log(runtime.get_file_system(), log_options, state);
      !status.ok()) {
    log_warning("ignoring the rest of the log in {}: {}", log_options.directory, status.ToString());
  }
  std::vector<RetiredReplica> replicas;
  for (auto& [shard, stored] : state.replicas) {
    ReplicaRecord& record = stored.record;
    if (!record.state) continue;
    ShardDescriptor descriptor = record.state->descriptor;
    truncate_before_range_change(record);
    replicas.push_back(
        {std::move(descriptor), std::move(record), std::move(stored.machine_state), engine});
  }
  return replicas;
}

absl::Status copy_retired_keys(const RetiredReplica& replica, storage::BatchWriter& batch) {
  absl::Status status;
  RETURN_IF_ERROR(replica.engine->create_snapshot()->scan(
      replica.descriptor.range, [&](std::string_view key, std::string_view value) {
        status = batch.put(key, value);
        return status.ok();
      }));
  return status;
}

}  // namespace hivegraph::kv
