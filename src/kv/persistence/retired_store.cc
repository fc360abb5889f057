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

raft::Position get_committed_position(const raft::PersistentState& raft) {
  if (raft.commit_index <= raft.base.index || raft.entries.empty()) return raft.base;
  const size_t count = std::min<size_t>(raft.commit_index - raft.base.index, raft.entries.size());
  return raft.entries[count - 1].position;
}

// The entries that it adds to `state` have no payloads.
absl::Status replay_log(FileSystem& file_system, const storage::LogOptions& options,
                        RecoveredState& state) {
  const auto add_write = [&](LogRecord write) {
    for (raft::Entry& entry : write.entries) entry.payload.reset();
    replay_write(std::move(write), state).IgnoreError();  // The record ends at the first gap.
    return absl::OkStatus();
  };
  return salvage_retired_log(file_system, options, [&](std::string_view record) {
    if (EffectLog::is_effect_record(record)) return absl::OkStatus();
    return visit_log_records(record, add_write);
  });
}

}  // namespace

absl::Status salvage_retired_log(FileSystem& file_system, const storage::LogOptions& options,
                                 storage::ReplayFunction replay) {
  // Opening a missing log would create one.
  RETURN_IF_ERROR(file_system.read_file(options.directory + "/FORMAT").status());
  ASSIGN_OR_RETURN(const auto directory,
                   storage::SegmentDirectory::open_directory(file_system, options));
  return storage::salvage_log(directory, replay);
}

void RetiredStore::add_replica(RetiredReplica replica) {
  const raft::PersistentState& raft = replica.record.raft;
  logs.add_entries(replica.descriptor.id, raft.base.term, raft.entries);
  replica.committed = std::max(replica.committed, get_committed_position(raft));
  replicas.push_back(std::move(replica));
}

RetiredStore RetiredStore::select_replicas(const KeyRange& range,
                                           std::vector<LoggedEntry> other_entries) const {
  RetiredStore selection{.engine = engine, .snapshot = snapshot};
  for (const RetiredReplica& replica : replicas) {
    if (replica.descriptor.range.overlaps(range)) selection.add_replica(replica);
  }
  for (LoggedEntry& entry : other_entries) selection.logs.add_entry(std::move(entry));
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
  for (const auto& [shard, stored] : state.replicas) {
    const raft::PersistentState& raft = stored.record.raft;
    store.logs.add_entries(shard, std::max(raft.base, raft::initial_position).term, raft.entries);
  }
  if (const absl::Status status = replay_log(runtime.get_file_system(), log_options, state);
      !status.ok()) {
    log_warning("ignoring the rest of the log in {}: {}", log_options.directory, status.ToString());
  }
  for (auto& [shard, stored] : state.replicas) {
    ReplicaRecord& record = stored.record;
    if (contains(lost_shards, shard)) {
      log_warning("shard {} needs a damaged file in {}", shard, change_directory);
    } else if (record.state) {
      ShardDescriptor descriptor = record.state->descriptor;
      const raft::Position committed = get_committed_position(record.raft);
      record.raft.entries = std::vector<raft::Entry>();
      store.add_replica(
          {std::move(descriptor), std::move(record), std::move(stored.machine_state), committed});
    }
  }
  return store;
}

}  // namespace hivegraph::kv
