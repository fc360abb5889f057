#include "kv/replica/forced_recovery.h"

#include "base/codec.h"
#include "kv/replica/entry_format.h"

namespace hivegraph::kv {
namespace {

// Returns the recovered shards, with a shard of `unassigned_epoch` in each gap.
std::vector<ShardDescriptor> cover_source_range(const ForcedRecovery& recovery, Reactor& reactor) {
  std::vector<ShardDescriptor> parts;
  const auto fill_gap = [&](const std::string& end) {
    const std::string start = parts.empty() ? recovery.source.range.start : parts.back().range.end;
    if (start == end) return;
    parts.push_back({make_shard_id(reactor.generate_random()), {start, end}, unassigned_epoch});
  };
  for (const ShardDescriptor& shard : recovery.shards) {
    fill_gap(shard.range.start);
    parts.push_back(shard);
  }
  fill_gap(recovery.source.range.end);
  return parts;
}

void append_committed_control(ReplicaRecord& record, const ControlCommand& command) {
  raft::PersistentState& raft = record.raft;
  raft.commit_index = raft.base.index + raft.entries.size() + 1;
  raft.entries.push_back(
      {.position = {raft.hard_state.term, raft.commit_index},
       .kind = raft::EntryKind::Command,
       .payload = format_entry_payload({ClusterTime(), PayloadKind::Control, encode(command)})});
}

// Sets the source epoch and position in `state`, for a part of the initialized replica `source`.
void record_source(const ReplicaRecord& source, ShardState& state) {
  const ShardState origin = source.state.value_or(ShardState{});
  const bool is_remnant = origin.descriptor.epoch == unassigned_epoch;
  state.source_epoch = is_remnant ? origin.source_epoch : origin.descriptor.epoch;
  state.source_shard = is_remnant ? origin.source_shard : origin.descriptor.id;
  state.source_position = is_remnant ? origin.source_position : get_last_position(source);
}

}  // namespace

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

ReplicaRecord create_recovered_record(ReplicaRecord source, const ForcedRecovery& recovery,
                                      Reactor& reactor) {
  HIVEGRAPH_CHECK(source.state.has_value(), "shard {} is uninitialized", source.name.shard);
  const std::vector<ShardDescriptor> parts = cover_source_range(recovery, reactor);
  const raft::Configuration& configuration = recovery.shards.front().configuration;
  ShardState state = *source.state;
  record_source(source, state);
  const raft::Term term = get_last_position(source).term + 1;
  ReplicaRecord record{
      .name = {parts.front().id, configuration.members.front().peer.replica, source.name.lane},
      .raft = {.hard_state = {.term = term, .loss_term = term},
               .entries = std::move(source.raft.entries)}};
  state.descriptor.id = record.name.shard;
  state.descriptor.epoch = unassigned_epoch;
  state.descriptor.configuration = configuration;
  state.merge_phase = MergePhase::None;
  state.recent_split_positions.clear();
  record.set_state(std::move(state), source.raft.base);

  for (raft::Entry& entry : record.raft.entries) {
    if (entry.kind == raft::EntryKind::Configuration || is_control_entry(entry)) {
      entry = {.position = entry.position};
    }
  }
  for (size_t index = parts.size() - 1; index > 0; --index) {
    append_committed_control(record, {.kind = ControlKind::Split,
                                      .split_key = parts[index].range.start,
                                      .right_shard = parts[index].id,
                                      .assigned_epoch = parts[index].epoch});
  }
  append_committed_control(
      record, {.kind = ControlKind::AssignEpoch, .assigned_epoch = parts.front().epoch});
  return record;
}

raft::Position get_last_position(const ReplicaRecord& record) {
  return record.raft.entries.empty() ? record.raft.base : record.raft.entries.back().position;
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
