#include "kv/replica/forced_recovery.h"

#include "base/codec.h"
#include "kv/replica/entry_format.h"

namespace hivegraph::kv {

bool is_range_change(const raft::Entry& entry) {
  if (!is_control_entry(entry)) return false;
  const ControlKind kind =
      decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body).kind;
  return kind == ControlKind::Split || kind == ControlKind::CommitMerge;
}

raft::Configuration make_single_voter_configuration(NodeId node) {
  constexpr ReplicaId replica{1};
  return {.version = 1, .members = {{.peer = {replica, node}}}, .last_replica_id = replica};
}

StoredReplica create_part_replica(ExtractedPart part, ShardDescriptor descriptor) {
  ReplicaRecord record{
      .name = {descriptor.id, descriptor.configuration.last_replica_id, descriptor.lane}};
  part.state.descriptor = std::move(descriptor);
  const raft::Position position = std::max(part.state.source_position, raft::initial_position);
  record.set_state(std::move(part.state), position);
  record.raft.hard_state.loss_term = position.term;
  return {std::move(record), std::move(part.machine_state), std::move(part.rows)};
}

ClusterTime get_max_cluster_time(const ReplicaRecord& record) {
  ClusterTime max_time = record.state ? record.state->shard_time : ClusterTime();
  for (const raft::Entry& entry : record.raft.entries) {
    if (entry.kind != raft::EntryKind::Command) continue;
    max_time = std::max(max_time, parse_entry_payload(*entry.payload).stamp);
  }
  return max_time;
}

}  // namespace hivegraph::kv
