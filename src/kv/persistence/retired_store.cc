#include "kv/persistence/retired_store.h"

#include "base/logging.h"
#include "kv/persistence/recovery.h"
#include "kv/replica/effect_log.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/log_record_format.h"
#include "storage/log/recovery.h"

namespace hivegraph::kv {
namespace {

using EntriesByShard = std::map<ShardId, std::map<raft::Index, raft::Entry>>;

absl::Status replay_log(FileSystem& file_system, const storage::LogOptions& options,
                        RecoveredState& state, EntriesByShard& detached_entries) {
  // Opening a missing log would create one.
  RETURN_IF_ERROR(file_system.read_file(options.directory + "/FORMAT").status());
  ASSIGN_OR_RETURN(const auto directory,
                   storage::SegmentDirectory::open_directory(file_system, options));
  const auto replay_or_detach = [&](const LogRecord& write) {
    if (replay_write(write, state).ok() || write.entries.empty()) return absl::OkStatus();
    auto& entries = detached_entries[write.name.shard];
    entries.erase(entries.lower_bound(write.entries.front().position.index), entries.end());
    for (const raft::Entry& entry : write.entries) entries[entry.position.index] = entry;
    return absl::OkStatus();
  };
  return storage::salvage_log(directory, [&](std::string_view record) {
    if (EffectLog::is_effect_record(record)) return absl::OkStatus();
    return visit_log_records(record, replay_or_detach);
  });
}

}  // namespace

absl::StatusOr<std::vector<RetiredReplica>> read_retired_replicas(
    Runtime& runtime, const std::shared_ptr<storage::Engine>& engine,
    const storage::LogOptions& log_options, const std::string& change_directory) {
  RETURN_IF_ERROR(ingest_change_files(runtime, *engine, change_directory));
  ASSIGN_OR_RETURN(RecoveredState state, read_checkpoints(*engine));
  EntriesByShard detached_entries;
  if (const absl::Status status =
          replay_log(runtime.get_file_system(), log_options, state, detached_entries);
      !status.ok()) {
    log_warning("ignoring the rest of the log in {}: {}", log_options.directory, status.ToString());
  }
  std::vector<RetiredReplica> replicas;
  for (auto& [shard, stored] : state.replicas) {
    ReplicaRecord& record = stored.record;
    if (!record.state) continue;
    ShardDescriptor descriptor = record.state->descriptor;
    truncate_before_range_change(record);
    replicas.push_back({std::move(descriptor), std::move(record), std::move(stored.machine_state),
                        engine, std::move(detached_entries[shard])});
  }
  return replicas;
}

}  // namespace hivegraph::kv
