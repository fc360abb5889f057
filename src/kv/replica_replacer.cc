#include "kv/replica_replacer.h"

#include "base/logging.h"

namespace hivegraph::kv {
namespace {

// Exceeds whatever the lost majority can have reached without this replica.
constexpr uint32_t recovery_increment = 100'000;

}  // namespace

bool ReplicaReplacer::is_range_reserved(const KeyRange& range) const {
  return std::ranges::any_of(reserved_ranges_, [&](const std::vector<KeyRange>& ranges) {
    return std::ranges::any_of(ranges,
                               [&](const KeyRange& other) { return other.overlaps(range); });
  });
}

void ReplicaReplacer::retire_replica(Replica& replica, Replacement& replacement) {
  replica.suspend();
  replacement.old_shards.push_back(replica.get_name().shard);
  if (!replica.is_initialized()) return;
  if (context_.is_copy) lineage_.save_replica(replica, replacement.writes);
  replacement.deleted_ranges.push_back(replica.get_descriptor().range);
  replacement.may_have_dirty_keys = true;
}

void ReplicaReplacer::remove_replica(Replica& replica, ReplicaId tombstone,
                                     Replacement& replacement) {
  const ShardId shard = replica.get_name().shard;
  log_debug("shard {}: destroying replica {}", shard, replica.get_name().replica);
  retire_replica(replica, replacement);
  replacement.writes.remove_replica(shard, replicas_.get_tombstones().raise(shard, tombstone));
}

void ReplicaReplacer::destroy_replica(Replica& replica, ReplicaId tombstone) {
  if (replica.is_suspended() || replica.has_unapplied_split()) return;
  replica.mark_obsolete();
  // A checkpoint would make the whole replay urgent, and copy this replica's unapplied entries.
  if (context_.is_replaying && replica.has_applied_entries()) return;
  Replacement replacement{.batch = context_.engine.create_batch()};
  remove_replica(replica, tombstone, replacement);
  // No partial checkpoint precedes the end of the replay, so the engine holds all of this replica.
  if (context_.is_replaying) replacement.may_have_dirty_keys = false;
  spawn_task(commit_replacement(std::move(replacement)));
}

void ReplicaReplacer::discard_range(const KeyRange& range) {
  spawn_task(commit_replacement({.deleted_ranges = {range},
                                 .may_have_dirty_keys = true,
                                 .batch = context_.engine.create_batch()}));
}

Task<> ReplicaReplacer::install_snapshot(Replica& replica, std::vector<Replica*> merged_replicas,
                                         SnapshotHeader header, std::string machine_state,
                                         std::shared_ptr<storage::BatchWriter> batch) {
  Replacement replacement{.deleted_ranges = {header.state.descriptor.range},
                          .batch = std::move(batch)};
  for (Replica* merged : merged_replicas)
    remove_replica(*merged, merged_shard_tombstone, replacement);
  retire_replica(replica, replacement);

  ReplicaRecord record = replica.export_record();
  record.raft = {.hard_state = replica.get_raft().get_hard_state_for_snapshot()};
  record.set_state(std::move(header.state), header.position);
  replacement.writes.put_replica(record, absl::Cord(machine_state));
  co_await commit_replacement(std::move(replacement));

  log_debug("shard {}: installed a snapshot at index {}", record.name.shard, header.position.index);
  ++context_.statistics.installed_snapshot_count;
  add_replica(std::move(record), machine_state);
}

// A replica must not log entries before its initial state is durable, so this is an installation
// too.
Task<> ReplicaReplacer::install_initial_replicas(std::vector<ShardDescriptor> descriptors) {
  // This also waits until the store runs, and for an earlier call to commit.
  do {
    co_await checkpointer_.wait_for_checkpoint(0s);
  } while (!reserved_ranges_.empty());

  Replacement replacement{.batch = context_.engine.create_batch()};
  std::vector<ReplicaRecord> records;
  for (const ShardDescriptor& descriptor : descriptors) {
    const ReplicaName name{descriptor.id,
                           descriptor.configuration.find_member(context_.get_node())->peer.replica,
                           descriptor.lane};
    Replica* existing = replicas_.find_replica(name.shard);
    if (replicas_.get_tombstones().covers(name) ||
        !replicas_.list_overlapping_replicas(descriptor.range).empty() ||
        (existing && existing->get_name().replica != name.replica)) {
      continue;
    }
    ReplicaRecord& record = records.emplace_back(host_.get_uninitialized_record(name));
    retire_replica(existing ? *existing : add_replica(record, ""), replacement);
    record.set_state({descriptor}, raft::initial_position);
    replacement.deleted_ranges.push_back(descriptor.range);
    replacement.writes.put_replica(record, {});
  }
  if (records.empty()) co_return;
  co_await commit_replacement(std::move(replacement));
  for (ReplicaRecord& record : records) {
    const bool is_first_member =
        record.raft.configuration.members.front().peer.replica == record.name.replica;
    Replica& replica = add_replica(std::move(record), "");
    if (is_first_member) replica.get_raft().campaign();
  }
}

Replica& ReplicaReplacer::add_replica(ReplicaRecord record, std::string_view machine_state) {
  return replicas_.add_replica(std::make_unique<Replica>(
      context_, host_, std::move(record), machine_state, context_.cache.advance_generation()));
}

Task<> ReplicaReplacer::force_single_voter(Replica& replica) {
  replica.suspend();
  ReplicaRecord record = replica.export_record();
  ShardState state = replica.get_state();
  const raft::Configuration& latest = replica.get_raft().get_configuration();
  state.descriptor.configuration = {
      .version = latest.version + recovery_increment,
      .members = {{.peer = {record.name.replica, context_.get_node()}}},
      .last_replica_id = ReplicaId{format_as(latest.last_replica_id) + recovery_increment}};
  record.set_state(std::move(state), record.raft.base);
  record.raft.hard_state = {.term = record.raft.hard_state.term + recovery_increment};
  for (raft::Entry& entry : record.raft.entries) {
    if (entry.kind == raft::EntryKind::Configuration) entry = {.position = entry.position};
  }
  const absl::Cord machine_state = replica.get_state_machine().save_state();

  Replacement replacement{.old_shards = {record.name.shard},
                          .may_have_dirty_keys = true,
                          .batch = context_.engine.create_batch()};
  replacement.writes.put_replica(record, machine_state);
  co_await commit_replacement(std::move(replacement));
  add_replica(std::move(record), std::string(machine_state));
}

Task<> ReplicaReplacer::commit_replacement(Replacement replacement) {
  const auto reservation =
      reserved_ranges_.insert(reserved_ranges_.end(), replacement.deleted_ranges);
  // A later checkpoint must write neither the old replicas' keys nor their records.
  if (replacement.may_have_dirty_keys) co_await checkpointer_.wait_for_checkpoint(0s);
  for (const ShardId shard : replacement.old_shards)
    replicas_.find_replica(shard)->discard_changes();

  co_await context_.run_storage_job(context_.commit_executor,
                                    [&, batch = std::move(replacement.batch)] {
                                      for (const KeyRange& range : replacement.deleted_ranges) {
                                        RETURN_IF_ERROR(batch->delete_range(range));
                                      }
                                      return replacement.writes.commit(*batch);
                                    });
  for (const ShardId shard : replacement.old_shards) replicas_.erase_replica(shard);
  reserved_ranges_.erase(reservation);
}

}  // namespace hivegraph::kv
