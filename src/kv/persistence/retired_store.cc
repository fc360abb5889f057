#include "kv/persistence/retired_store.h"

#include "base/containers.h"
#include "base/logging.h"
#include "kv/persistence/record_copies.h"
#include "kv/persistence/recovery.h"
#include "kv/replica/effect_log.h"
#include "kv/replica/log_record_format.h"
#include "storage/log/recovery.h"

namespace hivegraph::kv {
namespace {

absl::Status replay_log(FileSystem& file_system, const storage::LogOptions& options,
                        RecoveredState& state, ShardLogs& logs) {
  // Opening a missing log would create one.
  RETURN_IF_ERROR(file_system.read_file(options.directory + "/FORMAT").status());
  ASSIGN_OR_RETURN(const auto directory,
                   storage::SegmentDirectory::open_directory(file_system, options));
  struct LogEnd {
    uint64_t log_sequence = 0;
    raft::Position position;
  };
  std::map<std::pair<ShardId, ReplicaId>, LogEnd> log_ends;
  const auto add_write = [&](const LogRecord& write) {
    // The record ends at the first gap. Other logs can connect the later entries to it.
    replay_write(write, state).IgnoreError();
    LogEnd& end = log_ends[{write.name.shard, write.name.replica}];
    if (std::exchange(end.log_sequence, write.log_sequence) + 1 != write.log_sequence) {
      end.position = {};
    }
    if (write.entries.empty()) return absl::OkStatus();
    const bool is_appended = write.entries.front().position.index == end.position.index + 1;
    logs.add_entries(write.name.shard, is_appended ? end.position.term : 0, write.entries);
    end.position = write.entries.back().position;
    return absl::OkStatus();
  };
  return storage::salvage_log(directory, [&](std::string_view record) {
    if (EffectLog::is_effect_record(record)) return absl::OkStatus();
    return visit_log_records(record, add_write);
  });
}

}  // namespace

void RetiredStore::add_replica(RetiredReplica replica) {
  const raft::PersistentState& raft = replica.record.raft;
  logs.add_entries(replica.descriptor.id, raft.base.term, raft.entries);
  replicas.push_back(std::move(replica));
}

RetiredStore RetiredStore::select_replicas(const KeyRange& range,
                                           std::span<const LoggedEntry> other_entries) const {
  RetiredStore selection{.engine = engine, .snapshot = snapshot};
  for (const RetiredReplica& replica : replicas) {
    if (replica.descriptor.range.overlaps(range)) selection.add_replica(replica);
  }
  for (const LoggedEntry& entry : other_entries) selection.logs.add_entry(entry);
  return selection;
}

absl::StatusOr<RetiredStore> read_retired_replicas(Runtime& runtime,
                                                   const std::shared_ptr<storage::Engine>& engine,
                                                   const storage::LogOptions& log_options,
                                                   const std::string& change_directory) {
  RETURN_IF_ERROR(restore_local_records(*engine));
  std::vector<ShardId> lost_shards;
  RETURN_IF_ERROR(
      ingest_change_files(runtime, *engine, change_directory, 8 * mebibyte, &lost_shards));
  ASSIGN_OR_RETURN(RecoveredState state, read_checkpoints(*engine));
  RetiredStore store{.engine = engine};
  if (const absl::Status status =
          replay_log(runtime.get_file_system(), log_options, state, store.logs);
      !status.ok()) {
    log_warning("ignoring the rest of the log in {}: {}", log_options.directory, status.ToString());
  }
  for (auto& [shard, stored] : state.replicas) {
    ReplicaRecord& record = stored.record;
    if (contains(lost_shards, shard)) {
      log_warning("shard {} needs a damaged file in {}", shard, change_directory);
      store.logs.add_entries(shard, record.raft.base.term, record.raft.entries);
    } else if (record.state) {
      ShardDescriptor descriptor = record.state->descriptor;
      store.add_replica(
          {std::move(descriptor), std::move(record), std::move(stored.machine_state)});
    } else {
      store.logs.add_entries(shard, raft::initial_position.term, record.raft.entries);
    }
  }
  return store;
}

}  // namespace hivegraph::kv
