#include "kv/persistence/recovery.h"

#include "base/codec.h"
#include "kv/replica/effect_log.h"
#include "kv/replica/log_record_format.h"

namespace hivegraph::kv {
namespace {

absl::Status read_local_record(std::string_view key, std::string_view value,
                               RecoveredState& state) {
  const auto [kind, shard] = parse_local_key(key).value_or(std::pair<LocalKeyKind, ShardId>());
  switch (kind) {
    case LocalKeyKind::Ancestor: {
      ASSIGN_OR_RETURN(state.ancestors[shard], decode<ShardDescriptor>(value));
      return absl::OkStatus();
    }
    case LocalKeyKind::ChangeExtents:  // Those of a damaged file remain in a retired store.
      return absl::OkStatus();
    case LocalKeyKind::CopyFlag:
      state.has_copy_flag = true;
      return absl::OkStatus();
    case LocalKeyKind::Replica: {
      ASSIGN_OR_RETURN(state.replicas[shard].record, decode<ReplicaRecord>(value));
      return absl::OkStatus();
    }
    case LocalKeyKind::StateMachine:
      state.replicas[shard].machine_state += value;
      return absl::OkStatus();
    case LocalKeyKind::Tombstone: {
      ASSIGN_OR_RETURN(const ReplicaId replica, decode<ReplicaId>(value));
      state.tombstones.raise(shard, replica);
      return absl::OkStatus();
    }
  }
  return absl::InternalError("the engine holds an unknown local record");
}

absl::Status replay_effects(std::string_view bytes, RecoveredState& state) {
  return EffectLog::visit_items(bytes, [&](const EffectLog::Item& item, std::string_view encoding) {
    const auto stored = state.replicas.find(item.shard);
    if (stored == state.replicas.end()) return;
    const ReplicaRecord& record = stored->second.record;
    if (item.replica == record.name.replica && item.position.index > record.raft.base.index) {
      state.effect_items[item.shard] += encoding;
      state.log_size_bytes += encoding.size();
    }
  });
}

// Removes whole groups from `extents`: at least one, and more while they fit in `max_size_bytes`.
std::vector<storage::ChangeExtent> extract_groups(std::vector<storage::ChangeExtent>& extents,
                                                  size_t max_size_bytes) {
  absl::btree_map<uint32_t, size_t> group_sizes_bytes;
  for (const storage::ChangeExtent& extent : extents)
    group_sizes_bytes[extent.group] += extent.size_bytes;
  uint32_t last_group = group_sizes_bytes.begin()->first;
  for (size_t total_bytes = 0; const auto& [group, size_bytes] : group_sizes_bytes) {
    total_bytes += size_bytes;
    if (total_bytes <= max_size_bytes) last_group = group;
  }
  std::vector<storage::ChangeExtent> result;
  for (storage::ChangeExtent& extent : std::exchange(extents, {})) {
    (extent.group <= last_group ? result : extents).push_back(std::move(extent));
  }
  return result;
}

// Holds back the states of the state machines, so that they are committed with their copies.
class ChangeBatch final : public storage::BatchWriter {
 public:
  explicit ChangeBatch(storage::Engine& engine) : batch_(engine.create_batch()) {}

  absl::Status put(std::string_view key, std::string_view value) override {
    if (key.front() != local_key_prefix) return batch_->put(key, value);
    writes.put_value(key, value);
    return absl::OkStatus();
  }
  absl::Status patch(std::string_view key, std::string_view patch) override {
    return batch_->patch(key, patch);
  }
  absl::Status delete_range(const KeyRange& range) override { return batch_->delete_range(range); }
  absl::Status commit() override { return writes.commit(*batch_); }

  LocalWrites writes;

 private:
  std::unique_ptr<storage::BatchWriter> batch_;
};

// The previous process can have had more memory. A key is in only one group, so each step can
// commit together with the extents that remain.
absl::Status ingest_reactor_changes(FileSystem& file_system, storage::Engine& engine,
                                    const std::string& directory, std::string_view key,
                                    std::string_view value, size_t memory_bytes) {
  const auto parsed_key = parse_local_key(key);
  if (!parsed_key) return absl::InternalError("the engine holds a malformed local key");
  const auto reactor_index = static_cast<size_t>(parsed_key->second);
  ASSIGN_OR_RETURN(auto extents, decode<std::vector<storage::ChangeExtent>>(value));
  for (bool has_read_error = false; !extents.empty();) {
    storage::ChangeFile file(file_system, get_change_file_path(directory, reactor_index),
                             extract_groups(extents, memory_bytes));
    ChangeBatch batch(engine);
    RETURN_IF_ERROR(file.write_to(batch));
    batch.writes.put_change_extents(reactor_index, extents);
    RETURN_IF_ERROR(batch.commit());
    // A reused file would keep its bad sector, for which the next start would retire the store.
    has_read_error |= file.has_read_error();
    if (has_read_error && extents.empty()) RETURN_IF_ERROR(file.remove_file());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ingest_change_files(Runtime& runtime, storage::Engine& engine,
                                 const std::string& directory, size_t memory_bytes,
                                 std::vector<ShardId>* lost_shards) {
  const std::string prefix{local_key_prefix, static_cast<char>(LocalKeyKind::ChangeExtents)};
  std::vector<std::pair<std::string, std::string>> records;
  RETURN_IF_ERROR(
      engine.create_snapshot()->scan({prefix, get_key_space_range(local_key_prefix).end},
                                     [&](std::string_view key, std::string_view value) {
                                       records.emplace_back(key, value);
                                       return true;
                                     }));
  FileSystem& file_system = runtime.get_file_system();
  if (absl::IsNotFound(file_system.list_directory(directory).status())) {
    RETURN_IF_ERROR(file_system.create_directories(directory));
  }
  // A key leaves a reactor only after a full checkpoint, so no two reactors have changes of it.
  std::vector<absl::Status> statuses(records.size());
  runtime.run_in_parallel(records.size(), [&](size_t index) {
    const auto& [key, value] = records[index];
    statuses[index] = ingest_reactor_changes(file_system, engine, directory, key, value,
                                             memory_bytes / records.size());
  });
  for (size_t index = 0; index < records.size(); ++index) {
    if (statuses[index].ok()) continue;
    if (!lost_shards || !absl::IsDataLoss(statuses[index])) return statuses[index];
    ASSIGN_OR_RETURN(const auto extents,
                     decode<std::vector<storage::ChangeExtent>>(records[index].second));
    if (extents.back().dependent_shards.empty()) return statuses[index];
    std::ranges::copy(extents.back().dependent_shards, std::back_inserter(*lost_shards));
  }
  ASSIGN_OR_RETURN(auto unused_paths, file_system.list_directory(directory));
  std::erase_if(unused_paths, [](std::string_view name) {
    if (name.ends_with(storage::change_file_copy_suffix)) {
      name.remove_suffix(storage::change_file_copy_suffix.size());
    }
    return name.find_first_not_of("0123456789") != std::string::npos;
  });
  for (std::string& path : unused_paths) path = fmt::format("{}/{}", directory, path);
  // Each reactor reuses its file, because removing it can take seconds.
  for (size_t index = 0; index < runtime.get_reactor_count(); ++index) {
    const std::string path = get_change_file_path(directory, index);
    std::erase(unused_paths, path);
    std::erase(unused_paths, path + std::string(storage::change_file_copy_suffix));
  }
  for (const std::string& path : unused_paths) RETURN_IF_ERROR(file_system.remove_path(path));
  return absl::OkStatus();
}

absl::StatusOr<RecoveredState> read_checkpoints(storage::Engine& engine) {
  RecoveredState state;
  absl::Status status;
  RETURN_IF_ERROR(engine.create_snapshot()->scan(get_key_space_range(local_key_prefix),
                                                 [&](std::string_view key, std::string_view value) {
                                                   status = read_local_record(key, value, state);
                                                   return status.ok();
                                                 }));
  RETURN_IF_ERROR(status);
  return state;
}

absl::Status replay_write(LogRecord write, RecoveredState& state) {
  if (state.tombstones.covers(write.name)) return absl::OkStatus();
  ReplicaRecord& record = state.replicas[write.name.shard].record;
  if (write.name.replica < record.name.replica || write.log_sequence <= record.log_sequence) {
    return absl::OkStatus();
  }
  const auto make_gap_error = [&] {
    return absl::DataLossError(fmt::format("the log of shard {} has a gap before record {}",
                                           write.name.shard, write.log_sequence));
  };
  if (write.log_sequence != record.log_sequence + 1) return make_gap_error();
  record.name = write.name;
  record.log_sequence = write.log_sequence;

  raft::PersistentState& raft = record.raft;
  raft.hard_state = write.hard_state;
  raft.commit_index = std::max(raft.commit_index, write.commit_index);
  // A replica with entries and no checkpointed state comes from a split that will be replayed.
  const raft::Index base_index = std::max(raft.base.index, raft::initial_position.index);
  for (raft::Entry& entry : write.entries) {
    if (entry.position.index <= base_index) {
      raft.entries.clear();
      continue;
    }
    const size_t offset = entry.position.index - base_index - 1;
    if (offset > raft.entries.size()) return make_gap_error();
    raft.entries.resize(offset);
    state.log_size_bytes += sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
    raft.entries.push_back(std::move(entry));
  }
  return absl::OkStatus();
}

absl::Status replay_log_record(std::string_view bytes, RecoveredState& state) {
  if (EffectLog::is_effect_record(bytes)) return replay_effects(bytes, state);
  return visit_log_records(bytes,
                           [&](LogRecord write) { return replay_write(std::move(write), state); });
}

}  // namespace hivegraph::kv
