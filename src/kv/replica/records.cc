#include "kv/replica/records.h"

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

absl::Cord encode_replica_state(const ReplicaRecord& record, absl::Cord machine_state) {
  machine_state.Prepend(encode(record));
  return machine_state;
}

slices::ShardImage create_row_image(const StoredReplica& replica) {
  const ReplicaRecord& record = replica.record;
  const KeyRange range = record.state ? record.state->descriptor.range : KeyRange{};
  slices::ShardImage image = slices::create_empty_image(record.name.shard, record.name.lane, range);
  if (record.state && replica.rows.range != KeyRange{}) {
    HIVEGRAPH_CHECK(replica.rows.range == range, "the rows of shard {} have another range",
                    record.name.shard);
    image.slices = replica.rows.slices;
    image.is_damaged = replica.rows.is_damaged;
  }
  return image;
}

slices::ShardImage create_shard_image(const StoredReplica& replica) {
  slices::ShardImage image = create_row_image(replica);
  image.state = encode_replica_state(replica.record, absl::Cord(replica.machine_state));
  return image;
}

absl::StatusOr<StoredReplica> decode_shard_image(slices::ShardImage image) {
  const std::string state(std::exchange(image.state, {}));
  ByteReader input(state);
  StoredReplica replica;
  read_encoded(input, replica.record);
  if (!input.ok()) {
    return absl::InternalError(fmt::format("the record of shard {} is malformed", image.id));
  }
  replica.machine_state = input.get_remaining();
  replica.rows = std::move(image);
  return replica;
}

ReplicaId Tombstones::raise(ShardId shard, ReplicaId replica) {
  ReplicaId& tombstone = replica_ids[shard];
  return tombstone = std::max(tombstone, replica);
}

bool Tombstones::covers(const ReplicaName& name) const {
  const auto tombstone = replica_ids.find(name.shard);
  return tombstone != replica_ids.end() && name.replica <= tombstone->second;
}

}  // namespace hivegraph::kv
