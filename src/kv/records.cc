#include "kv/records.h"

#include "base/codec.h"

namespace hivegraph::kv {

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
  if (!reader.ok() || !reader.empty()) return std::nullopt;
  return std::pair(kind, shard);
}

void LocalWrites::put_replica(const ReplicaRecord& record, absl::Cord machine_state) {
  values_[make_local_key(LocalKeyKind::Replica, record.name.shard)] = encode(record);
  values_[make_local_key(LocalKeyKind::StateMachine, record.name.shard)] = std::move(machine_state);
}

void LocalWrites::remove_replica(ShardId shard, ReplicaId tombstone) {
  values_[make_local_key(LocalKeyKind::Replica, shard)].Clear();
  values_[make_local_key(LocalKeyKind::StateMachine, shard)].Clear();
  values_[make_local_key(LocalKeyKind::Tombstone, shard)] = encode(tombstone);
}

void LocalWrites::set_copy_flag(bool is_set) {
  values_[make_local_key(LocalKeyKind::CopyFlag, ShardId{})] = is_set ? encode(true) : "";
}

absl::Status LocalWrites::commit(storage::BatchWriter& batch) {
  for (const auto& [key, value] : values_) RETURN_IF_ERROR(batch.put(key, std::string(value)));
  return batch.commit();
}

}  // namespace hivegraph::kv
