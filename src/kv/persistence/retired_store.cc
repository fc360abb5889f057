#include "kv/persistence/retired_store.h"

#include "base/logging.h"
#include "kv/persistence/recovery.h"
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
    return visit_log_records(record, add_write);
  });
}

RetiredReplica create_retired_replica(StoredReplica stored) {
  const ShardDescriptor descriptor = stored.record.state.value_or(ShardState{}).descriptor;
  raft::PersistentState& raft = stored.record.raft;
  const raft::Position last = raft.entries.empty() ? raft.base : raft.entries.back().position;
  const raft::Position committed = get_committed_position(raft);
  raft.entries = std::vector<raft::Entry>();
  return {std::move(stored), descriptor, last, committed};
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

void RetiredStore::add_replica(StoredReplica replica) {
  const ReplicaRecord& record = replica.record;
  logs.add_entries(record.name.shard, record.raft.base.term, record.raft.entries);
  replicas.push_back(create_retired_replica(std::move(replica)));
}

RetiredStore RetiredStore::select_replicas(const KeyRange& range) const {
  RetiredStore selection{.directory = directory};
  for (const RetiredReplica& replica : replicas) {
    if (replica.descriptor.range.overlaps(range)) selection.replicas.push_back(replica);
  }
  return selection;
}

absl::StatusOr<RetiredStore> read_retired_replicas(Runtime& runtime, Executor& executor,
                                                   const std::string& slice_path,
                                                   const storage::LogOptions& log_options) {
  RetiredStore store;
  std::vector<slices::Manifest> manifests;
  ASSIGN_OR_RETURN(store.directory, slices::SliceDirectory::open_read_only(runtime, slice_path,
                                                                           executor, manifests));
  ASSIGN_OR_RETURN(RecoveredState state, decode_manifests(std::exchange(manifests, {})));
  for (const auto& [shard, stored] : state.replicas) {
    const raft::PersistentState& raft = stored.record.raft;
    store.logs.add_entries(shard, std::max(raft.base, raft::initial_position).term, raft.entries);
  }
  if (const absl::Status status = replay_log(runtime.get_file_system(), log_options, state);
      !status.ok()) {
    log_warning("ignoring the rest of the log in {}: {}", log_options.directory, status.ToString());
  }
  for (auto& [shard, stored] : state.replicas) {
    if (stored.record.state) store.replicas.push_back(create_retired_replica(std::move(stored)));
  }
  return store;
}

}  // namespace hivegraph::kv
