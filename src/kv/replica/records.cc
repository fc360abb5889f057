#include "kv/replica/records.h"

#include "base/codec.h"
#include "storage/patch.h"

namespace hivegraph::kv {
namespace {

// A compaction holds one block of each input in memory, so a large state is stored in parts. Their
// keys end with the part's index. Their number is fixed, so every write replaces all of them.
void put_machine_state(ShardId shard, absl::Cord state, std::map<std::string, absl::Cord>& values) {
  constexpr size_t part_count = 16;  // Part of the store format.
  const size_t part_size_bytes = std::max(16 * kibibyte, (state.size() / part_count) + 1);
  for (size_t index = 0; index < part_count; ++index) {
    values[make_local_key(LocalKeyKind::StateMachine, shard) + static_cast<char>(index)] =
        state.Subcord(0, part_size_bytes);
    state.RemovePrefix(std::min(state.size(), part_size_bytes));
  }
}

}  // namespace

void ReplicaRecord::set_state(ShardState new_state, raft::Position position) {
  if (raft.hard_state.term < position.term) {
    raft.hard_state.term = position.term;
    raft.hard_state.vote = ReplicaId{};
  }
  raft.base = position;
  raft.configuration = new_state.descriptor.configuration;
  raft.commit_index = std::max(raft.commit_index, position.index);
  state = std::move(new_state);
}

std::string make_local_key(LocalKeyKind kind, ShardId shard) {
  return std::string{local_key_prefix, static_cast<char>(kind)}.append(view_bytes(shard));
}

std::optional<std::pair<LocalKeyKind, ShardId>> parse_local_key(std::string_view key) {
  ByteReader reader(key.substr(1));
  const auto kind = reader.read_value<LocalKeyKind>();
  const auto shard = reader.read_value<ShardId>();
  if (kind == LocalKeyKind::StateMachine) reader.read_value<char>();  // The index of the part.
  if (!reader.ok() || !reader.empty()) return std::nullopt;
  return std::pair(kind, shard);
}

std::string get_change_file_path(const std::string& parent_directory, size_t reactor_index) {
  return fmt::format("{}/{}", parent_directory, reactor_index);
}

void LocalWrites::put_record(const ReplicaRecord& record) {
  values_[make_local_key(LocalKeyKind::Replica, record.name.shard)] = encode(record);
}

void LocalWrites::put_replica(const ReplicaRecord& record, absl::Cord machine_state) {
  put_record(record);
  put_machine_state(record.name.shard, std::move(machine_state), values_);
}

void LocalWrites::remove_replica(ShardId shard, ReplicaId tombstone) {
  values_[make_local_key(LocalKeyKind::Replica, shard)].Clear();
  put_machine_state(shard, {}, values_);
  values_[make_local_key(LocalKeyKind::Tombstone, shard)] = encode(tombstone);
}

void LocalWrites::set_copy_flag() {
  values_[make_local_key(LocalKeyKind::CopyFlag, ShardId{})] = encode(true);
}

void LocalWrites::put_ancestor(const ShardDescriptor& descriptor) {
  values_[make_local_key(LocalKeyKind::Ancestor, descriptor.id)] = encode(descriptor);
}

void LocalWrites::remove_ancestor(ShardId shard) {
  values_[make_local_key(LocalKeyKind::Ancestor, shard)].Clear();
}

void LocalWrites::put_change_extents(size_t reactor_index,
                                     const std::vector<storage::ChangeExtent>& extents) {
  values_[make_local_key(LocalKeyKind::ChangeExtents, ShardId{reactor_index})] =
      extents.empty() ? "" : encode(extents);
}

void LocalWrites::put_value(std::string_view local_key, std::string_view value) {
  values_[std::string(local_key)] = std::string(value);
}

void LocalWrites::add_writes(LocalWrites later) {
  for (auto& [key, value] : later.values_) values_[key] = std::move(value);
}

absl::Cord LocalWrites::extract_machine_states() {
  absl::Cord changes;
  std::erase_if(values_, [&](const auto& row) {
    const auto& [key, value] = row;
    if (value.empty() || LocalKeyKind{key[1]} != LocalKeyKind::StateMachine) return false;
    const auto parsed_key = parse_local_key(key);
    if (!parsed_key || !dependent_shards_.contains(parsed_key->second)) return false;
    storage::append_replacement(key, value, changes);
    return true;
  });
  return changes;
}

absl::Status LocalWrites::commit(storage::BatchWriter& batch) {
  for (const char prefix : {local_key_prefix, record_copy_prefix}) {
    for (const auto& [key, value] : values_) {
      RETURN_IF_ERROR(batch.put(prefix + key.substr(1), std::string(value)));
    }
  }
  return batch.commit();
}

}  // namespace hivegraph::kv
