#include "kv/rebalancing/replica_replacer.h"

#include "base/logging.h"

namespace hivegraph::kv {

absl::Status put_rows(std::string_view rows, storage::BatchWriter& batch) {
  for (ByteReader reader(rows); !reader.empty();) {
    const std::string_view key = reader.read_string();
    RETURN_IF_ERROR(batch.put(key, reader.read_string()));
  }
  return absl::OkStatus();
}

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
  if (lineage_.is_store_copy()) lineage_.save_replica(replica, replacement.writes);
  replacement.deleted_ranges.push_back(replica.get_descriptor().range);
  replacement.may_have_dirty_keys |= replica.has_unsaved_state();
  if (replica.is_divergent()) {
    replacement.divergent_replicas.push_back(
        {replica.export_record(), std::string(replica.get_state_machine().save_state())});
  }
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
  if (context_.is_replaying() && replica.has_applied_entries()) return;
  Replacement replacement;
  remove_replica(replica, tombstone, replacement);
  spawn_task(commit_replacement(std::move(replacement)));
}

void ReplicaReplacer::discard_range(const KeyRange& range) {
  spawn_task(commit_replacement({.deleted_ranges = {range}, .may_have_dirty_keys = true}));
}

Task<> ReplicaReplacer::install_snapshot(Replica& replica, std::vector<Replica*> merged_replicas,
                                         SnapshotHeader header, std::string machine_state,
                                         ReplacementRows rows) {
  Replacement replacement{.deleted_ranges = {header.state.descriptor.range},
                          .rows = std::move(rows)};
  for (Replica* merged : merged_replicas)
    remove_replica(*merged, merged_shard_tombstone, replacement);
  const raft::TermHistory history{header.term_starts, header.position};
  if (replica.get_raft().conflicts_with_history(history)) replica.mark_divergent();
  retire_replica(replica, replacement);
  if (replica.get_raft().would_discard_unconfirmed_command(history)) {
    replacement.unconfirmed_record = replica.export_record();
  }

  ReplicaRecord record = replica.export_record();
  record.raft = {.hard_state = replica.get_raft().get_hard_state_for_snapshot(),
                 .term_starts = std::move(header.term_starts)};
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

  Replacement replacement;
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

Task<absl::Status> ReplicaReplacer::recover_local_replica(ForcedRecovery recovery) {
  Replica* replica = replicas_.find_replica(recovery.source.id);
  if (!context_.is_started() || !replica || !replica->is_initialized() || replica->is_suspended() ||
      replica->get_descriptor() != recovery.source || replica->has_unapplied_split()) {
    co_return absl::FailedPreconditionError("the replica has changed since it was selected");
  }
  Replacement replacement;
  remove_replica(*replica, replica->get_name().replica, replacement);
  replacement.deleted_ranges.clear();
  co_await install_recovered_replica(replica->export_record(),
                                     std::string(replica->get_state_machine().save_state()),
                                     recovery, std::move(replacement));
  co_return absl::OkStatus();
}

Task<absl::Status> ReplicaReplacer::recover_retired_replica(ForcedRecovery recovery,
                                                            const RetiredReplica& retired) {
  const KeyRange& range = retired.descriptor.range;
  Replacement replacement{.deleted_ranges = {range}, .rows = {context_.engine.create_batch()}};
  CO_RETURN_IF_ERROR(co_await run_job(context_.scan_executor, context_.reactor, [&] {
    return copy_retired_keys(retired, *replacement.rows.batch);
  }));
  if (!context_.is_started() || is_range_reserved(range) ||
      !replicas_.list_overlapping_replicas(range).empty()) {
    co_return absl::FailedPreconditionError("a replica of the current store overlaps it");
  }
  co_await install_recovered_replica(retired.record, retired.machine_state, recovery,
                                     std::move(replacement));
  co_return absl::OkStatus();
}

Task<> ReplicaReplacer::install_recovered_replica(ReplicaRecord source, std::string machine_state,
                                                  const ForcedRecovery& recovery,
                                                  Replacement replacement) {
  ReplicaRecord record = create_recovered_record(std::move(source), recovery, context_.reactor);
  replacement.writes.put_replica(record, absl::Cord(machine_state));
  co_await commit_replacement(std::move(replacement));
  for (const ShardDescriptor& shard : recovery.shards) context_.router.update_route({shard});
  add_replica(std::move(record), machine_state);
}

Task<> ReplicaReplacer::commit_replacement(Replacement replacement) {
  const auto reservation =
      reserved_ranges_.insert(reserved_ranges_.end(), replacement.deleted_ranges);
  // A later checkpoint must write neither the old replicas' keys nor their records.
  if (replacement.may_have_dirty_keys) co_await checkpointer_.wait_for_checkpoint(0s);
  for (const StoredReplica& replica : replacement.divergent_replicas) {
    co_await context_.run_storage_job(context_.scan_executor, [&] {
      return save_superseded_replica(replica, context_.engine, context_.options);
    });
  }
  if (replacement.unconfirmed_record) {
    co_await save_unconfirmed_entries(context_, *replacement.unconfirmed_record);
  }
  const std::vector<ShardId> old_shards = replacement.old_shards;
  co_await await_callback([&](auto on_committed) {
    replacement.on_committed = std::move(on_committed);
    queued_replacements_.push_back(std::move(replacement));
    if (!is_committing_) spawn_task(commit_queued_replacements());
  });
  for (const ShardId shard : old_shards) replicas_.erase_replica(shard);
  reserved_ranges_.erase(reservation);
}

Task<> ReplicaReplacer::commit_queued_replacements() {
  is_committing_ = true;
  while (!queued_replacements_.empty()) {
    std::vector<Replacement> group;
    auto batch = std::move(queued_replacements_.front().rows.batch);
    do {
      group.push_back(std::move(queued_replacements_.front()));
      queued_replacements_.pop_front();
      for (const ShardId shard : group.back().old_shards) {
        replicas_.find_replica(shard)->discard_changes();
      }
    } while (!batch && !queued_replacements_.empty() && !queued_replacements_.front().rows.batch);
    if (!batch) batch = context_.engine.create_batch();
    co_await context_.run_storage_job(context_.commit_executor, [&group, batch = std::move(batch)] {
      return write_replacements(group, *batch);
    });
    for (Replacement& replacement : group) replacement.on_committed();
  }
  is_committing_ = false;
}

absl::Status ReplicaReplacer::write_replacements(std::span<Replacement> replacements,
                                                 storage::BatchWriter& batch) {
  LocalWrites writes;
  std::vector<std::string_view> row_lists;
  for (Replacement& replacement : replacements) {
    for (const KeyRange& range : replacement.deleted_ranges) {
      RETURN_IF_ERROR(batch.delete_range(range));
    }
    writes.add_writes(std::move(replacement.writes));
    row_lists.push_back(replacement.rows.rows);
  }
  // The reservations keep their ranges disjoint.
  std::ranges::sort(row_lists, {},
                    [](std::string_view rows) { return ByteReader(rows).read_string(); });
  for (const std::string_view rows : row_lists) RETURN_IF_ERROR(put_rows(rows, batch));
  return writes.commit(batch);
}

}  // namespace hivegraph::kv
