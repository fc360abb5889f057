#include "kv/rebalancing/replica_replacer.h"

#include "base/codec.h"
#include "base/containers.h"
#include "base/logging.h"
#include "kv/persistence/intact_rows.h"
#include "kv/persistence/replica_export.h"
#include "kv/rebalancing/free_space.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {
namespace {

StoredReplica create_part_replica(ExtractedParts::Part part, ShardDescriptor descriptor) {
  ReplicaRecord record{
      .name = {descriptor.id, descriptor.configuration.last_replica_id, descriptor.lane}};
  part.state.descriptor = std::move(descriptor);
  const raft::Position position = std::max(part.state.source_position, raft::initial_position);
  record.set_state(std::move(part.state), position);
  record.raft.hard_state.loss_term = position.term;
  return {std::move(record), std::move(part.machine_state)};
}

absl::Status create_new_damage_error() {
  return absl::AbortedError("it has damage that was unknown, so the next attempt selects again");
}

absl::Status create_remnant_error() {
  return absl::AbortedError("its intact ranges are now remnants, which the next attempt uses");
}

// A failed write would stop the node, and leave its disk too full for a start.
Task<> save_when_space_allows(StoreContext& context, const StoredReplica& replica) {
  constexpr Duration retry_interval = 10s;
  // Each thread of the executor can be saving a replica.
  const uint64_t size_bytes =
      std::max<int64_t>(replica.record.state.value_or(ShardState{}).size_bytes, 0) *
      context.runtime.get_reactor_count();
  for (bool has_warned = false;; has_warned = true) {
    bool has_space = false;
    co_await context.run_storage_job(context.scan_executor, [&] {
      has_space = has_free_space(context, size_bytes, /*reserve_divisor=*/1);
      return has_space ? save_superseded_replica(replica, context.engine, context.options)
                       : absl::OkStatus();
    });
    if (has_space) co_return;
    if (!has_warned) {
      log_error(
          "shard {}: saving its superseded replica needs {} free bytes beside the disk reserve",
          replica.record.name.shard, size_bytes);
    }
    co_await sleep_for(context.reactor, retry_interval);
  }
}

}  // namespace

bool has_logged_range_change(Replica& replica) {
  const raft::Raft& raft = replica.get_raft();
  for (raft::Index index = replica.get_applying_index(); index <= raft.get_last_index(); ++index) {
    if (is_range_change(raft.get_entry(index))) return true;
  }
  return false;
}

bool has_logged_removal(Replica& replica) {
  const raft::Raft& raft = replica.get_raft();
  const raft::Member* member = raft.get_configuration().find_member(replica.get_name().replica);
  return (!member || member->role == raft::MemberRole::OutgoingVoter) &&
         !has_logged_range_change(replica);
}

bool is_remnant(const Replica& replica) {
  return replica.is_initialized() && replica.get_descriptor().epoch == unassigned_epoch &&
         !replica.has_unapplied_commits();
}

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

void ReplicaReplacer::keep_ranges(std::vector<Replica*> sources,
                                  const std::vector<KeyRange>& ranges, Replacement& replacement) {
  std::erase_if(sources, [](const Replica* replica) {
    return !replica->is_initialized() || replica->is_divergent();
  });
  if (std::ranges::all_of(sources, [&](const Replica* replica) {
        return storage::intersect_ranges(ranges, {replica->get_descriptor().range}).empty();
      })) {
    return;
  }
  RetiredStore& store =
      replacement.remnant_source.emplace(export_detached_logs(context_.engine, replicas_));
  replacement.kept_ranges = ranges;
  for (Replica* replica : sources) {
    export_replica(*replica, store);
    replacement.may_have_dirty_keys |= replica->has_applied_entries();
  }
}

StoredReplica ReplicaReplacer::create_remnant(const ExtractedParts::Part& part) const {
  const ShardDescriptor& source = part.state.descriptor;
  const ShardId shard = make_shard_id(context_.reactor.generate_random());
  log_debug("shard {}: keeping keys as remnant {}", source.id, shard);
  return create_part_replica(part, {shard, source.range, unassigned_epoch, source.lane,
                                    make_single_voter_configuration(context_.get_node())});
}

Task<std::vector<StoredReplica>> ReplicaReplacer::extract_remnants(const RetiredStore& source,
                                                                   Replacement& replacement) {
  const ReplicaExtractor extractor(context_.reactor, context_.load_executor, context_.options,
                                   source);
  absl::StatusOr<ExtractedParts> parts =
      co_await extractor.extract_parts(replacement.kept_ranges, replacement.supplied_rows);
  co_await context_.run_storage_job(context_.load_executor, [&] { return parts.status(); });
  replacement.remnants = *std::move(parts);
  if (!replacement.rows.batch) replacement.rows.batch = context_.engine.create_batch();

  std::vector<StoredReplica> remnants;
  std::vector<KeyRange> unchanged_ranges;
  for (const ExtractedParts::Part& part : replacement.remnants.parts) {
    remnants.push_back(create_remnant(part));
    replacement.writes.put_replica(remnants.back().record,
                                   absl::Cord(remnants.back().machine_state));
    unchanged_ranges.push_back(part.state.descriptor.range);
  }
  // Only a deletion ends the engine's damage.
  for (const KeyRange& range : replacement.remnants.rows.replaced_ranges) {
    storage::subtract_range(unchanged_ranges, range);
  }
  for (const KeyRange& range : unchanged_ranges) {
    storage::subtract_range(replacement.deleted_ranges, range);
  }
  co_return remnants;
}

// The lost majority can have raised its epoch since, but by far less than a recovery does.
bool ReplicaReplacer::is_superseded_by_recovery(const ShardState& state) const {
  const ShardDescriptor& descriptor = state.descriptor;
  const uint64_t epoch = std::max(descriptor.epoch, state.source_epoch);
  const auto is_recovered = [&](const SharedRoute& route) {
    return route && route->descriptor.id != descriptor.id &&
           route->descriptor.epoch >= epoch + (recovery_epoch_increment / 2);
  };
  return std::ranges::any_of(context_.router.get_routes().list_overlapping_routes(descriptor.range),
                             is_recovered);
}

void ReplicaReplacer::compare_history(Replica& replica, const raft::TermHistory& history) {
  if (!replica.is_initialized() || replica.is_suspended()) return;
  const raft::Raft& raft = replica.get_raft();
  const raft::Position committed = raft.get_committed_history().last_position;
  if (raft.conflicts_with_history(history)) {
    replica.mark_divergent();
  } else if (committed.term <= history.last_position.term &&
             !history.has_forgotten_term(committed)) {
    verified_shards_.insert(replica.get_name().shard);
  }
}

void ReplicaReplacer::retire_replica(Replica& replica, Replacement& replacement) {
  replica.suspend();
  replacement.old_shards.push_back(replica.get_name().shard);
  if (!replica.is_initialized()) return;
  if (lineage_.is_store_copy()) lineage_.save_replica(replica, replacement.writes);
  replacement.deleted_ranges.push_back(replica.get_descriptor().range);
  replacement.may_have_dirty_keys |= replica.has_unsaved_state();
  // The replica from which a remnant was cut has passed this check.
  const bool is_verified = verified_shards_.erase(replica.get_name().shard) > 0 ||
                           replica.get_descriptor().epoch == unassigned_epoch;
  if (!is_verified || replica.is_divergent() || is_superseded_by_recovery(replica.get_state())) {
    // A checkpoint that has taken the replica's changes may not have committed yet.
    replacement.may_have_dirty_keys |= replica.has_applied_entries();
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
  if (!replica.is_initialized() || has_logged_removal(replica)) {
    compare_history(replica, replica.get_raft().get_committed_history());
    return destroy_replica(replica, tombstone, {});
  }
  destroy_replica(replica, tombstone, {replica.get_descriptor().range});
}

Task<> ReplicaReplacer::reset_replica(Replica& replica) {
  if (replica.is_suspended()) co_return;
  Replacement replacement;
  keep_ranges({&replica}, {replica.get_descriptor().range}, replacement);
  retire_replica(replica, replacement);
  ReplicaRecord record = replica.export_record();
  record.state.reset();
  record.raft = {.hard_state = replica.get_raft().get_hard_state_for_snapshot()};
  raft::Position& vote_floor = record.raft.hard_state.vote_floor;
  vote_floor = std::max(vote_floor, replica.get_raft().get_last_position());
  replacement.writes.put_replica(record, {});
  co_await commit_replacement(std::move(replacement));
  add_replica(std::move(record));
}

void ReplicaReplacer::destroy_replica(Replica& replica, ReplicaId tombstone,
                                      const std::vector<KeyRange>& kept_ranges) {
  if (replica.is_suspended() || replica.has_unapplied_split()) return;
  replica.mark_obsolete();
  // A checkpoint would make the whole replay urgent, and copy this replica's unapplied entries.
  if (context_.is_replaying() && replica.has_applied_entries()) return;
  Replacement replacement;
  keep_ranges({&replica}, kept_ranges, replacement);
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
  const KeyRange later_keys{header.state.descriptor.range.end, std::string(1, local_key_prefix)};
  const raft::TermHistory history{header.term_starts, header.position};
  compare_history(replica, history);
  std::vector<Replica*> old_replicas = merged_replicas;
  old_replicas.push_back(&replica);
  keep_ranges(std::move(old_replicas), {later_keys}, replacement);
  for (Replica* merged : merged_replicas) {
    for (const auto& [shard, history] : header.state.merged_histories) {
      if (shard == merged->get_name().shard &&
          !merged->get_raft().would_discard_unconfirmed_command(history)) {
        compare_history(*merged, history);
      }
    }
    remove_replica(*merged, merged_shard_tombstone, replacement);
  }
  retire_replica(replica, replacement);
  if (replica.get_raft().would_discard_unconfirmed_command(history)) {
    replacement.unconfirmed_record = replica.export_record();
  }

  ReplicaRecord record = replica.export_record();
  const bool is_restarted = replica.get_raft().is_restarted();
  record.raft = {.hard_state = replica.get_raft().get_hard_state_for_snapshot(),
                 .term_starts = std::move(header.term_starts)};
  record.set_state(std::move(header.state), header.position);
  replacement.writes.put_replica(record, absl::Cord(machine_state));
  co_await commit_replacement(std::move(replacement));

  log_debug("shard {}: installed a snapshot at index {}", record.name.shard, header.position.index);
  ++context_.statistics.installed_snapshot_count;
  Replica& installed = add_replica(std::move(record), machine_state);
  // The snapshot can precede entries that a rolled-back disk had acknowledged.
  if (is_restarted) installed.get_raft().mark_restarted();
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
  // State or entries from a retired store can be ahead of every running node's cluster time, and
  // the shard rejects each write whose expiry precedes its shard time.
  context_.endpoint.observe_cluster_time(get_max_cluster_time(record));
  Replica& replica = replicas_.add_replica(std::make_unique<Replica>(
      context_, host_, std::move(record), machine_state, context_.cache.advance_generation()));
  // An election would change the position by which a recovery ranks it.
  if (is_remnant(replica)) replica.fence_if_superseded();
  return replica;
}

Task<absl::Status> ReplicaReplacer::recover_local_replica(ForcedRecovery recovery) {
  // The other survivors are removed once this one serves, so its damage must be known before.
  const KeyRange& range = recovery.replayed_range;
  CO_RETURN_IF_ERROR(co_await run_job(context_.bulk_executor, context_.reactor,
                                      [&] { return find_damage(context_.engine, range); }));
  Replica* replica = replicas_.find_replica(recovery.source.id);
  const std::vector<Replica*> sources = replicas_.list_overlapping_replicas(range);
  const auto is_usable = [](const Replica* source) {
    return is_recovery_source(*source) && !source->has_unapplied_split();
  };
  if (!context_.is_started() || !contains(sources, replica) ||
      !std::ranges::all_of(sources, is_usable) || replica->get_descriptor() != recovery.source) {
    co_return absl::FailedPreconditionError("the replica has changed since it was selected");
  }
  if (!recovery.is_damage_known &&
      !storage::intersect_ranges({range}, context_.engine.get_damaged_ranges()).empty()) {
    co_return create_new_damage_error();
  }
  RetiredStore store = export_detached_logs(context_.engine, replicas_);
  for (Replica* source : sources) export_replica(*source, store);
  // Saving entries in a replica's record takes several times their size in memory.
  constexpr size_t max_saved_log_bytes = 8 * mebibyte;
  size_t log_size_bytes = 0;
  for (LoggedEntry& entry : recovery.entries) {
    log_size_bytes += entry.get_size_bytes();
    store.logs.add_entry(std::move(entry));
  }
  const ReplicaExtractor extractor(context_.reactor, context_.load_executor, context_.options,
                                   store);
  const ReplayPlan plan = plan_replay(extractor.list_origins(), store.logs);
  const auto changes_range = [](const ReplayStep& step) {
    return step.kind != ReplayStep::Kind::Apply;
  };
  if (recovery.is_damage_known || sources.size() > 1 || log_size_bytes > max_saved_log_bytes ||
      std::ranges::any_of(plan.steps, changes_range)) {
    // The entries after a stop can hold acknowledged writes, so they must stay in `superseded/`.
    if (std::ranges::find(plan.steps, ReplayStep::Kind::Stop, &ReplayStep::kind) !=
        plan.steps.end()) {
      for (Replica* source : sources) source->mark_divergent();
    }
    co_await convert_to_remnants(sources, std::move(store), std::move(recovery));
    co_return create_remnant_error();
  }
  ReplicaRecord& record = store.replicas.front().record;
  record.raft.entries.clear();
  for (const ReplayStep& step : plan.steps) {
    for (const raft::Entry* entry : step.entries) record.raft.entries.push_back(*entry);
  }
  Replacement replacement;
  remove_replica(*replica, replica->get_name().replica, replacement);
  replacement.divergent_replicas.clear();
  replacement.deleted_ranges.clear();
  co_await install_recovered_replica(std::move(record),
                                     std::move(store.replicas.front().machine_state), recovery,
                                     std::move(replacement));
  co_return absl::OkStatus();
}

Task<> ReplicaReplacer::convert_to_remnants(std::vector<Replica*> sources, RetiredStore store,
                                            ForcedRecovery recovery) {
  Replacement replacement{.remnant_source = std::move(store),
                          .supplied_rows = std::move(recovery.supplied_rows),
                          .kept_ranges = {{"", std::string(1, local_key_prefix)}}};
  for (Replica* replica : sources) {
    replacement.may_have_dirty_keys |= replica->has_applied_entries();
    // Its damaged lists can have intact rows that no other replica holds.
    if (recovery.is_damage_known) replica->mark_divergent();
    remove_replica(*replica, replica->get_name().replica, replacement);
  }
  co_await commit_replacement(std::move(replacement));
}

Task<absl::Status> ReplicaReplacer::recover_retired_replica(ForcedRecovery recovery,
                                                            const RetiredStore& retired) {
  const ReplicaExtractor extractor(context_.reactor, context_.scan_executor, context_.options,
                                   retired);
  CO_RETURN_IF_ERROR(co_await extractor.find_damage(recovery.replayed_range));
  if (!recovery.is_damage_known &&
      !storage::intersect_ranges({recovery.replayed_range}, retired.engine->get_damaged_ranges())
           .empty()) {
    co_return create_new_damage_error();
  }
  std::vector<KeyRange> ranges;
  ranges.reserve(recovery.shards.size());
  for (const ShardDescriptor& shard : recovery.shards) ranges.push_back(shard.range);
  CO_ASSIGN_OR_RETURN(const ExtractedParts extracted,
                      co_await extractor.extract_parts(ranges, recovery.supplied_rows));
  if (extracted.parts.empty()) co_return absl::AbortedError("none of the lost keys is intact");
  Replacement replacement{.rows = {context_.engine.create_batch()}};
  for (const ExtractedParts::Part& part : extracted.parts) {
    replacement.deleted_ranges.push_back(part.state.descriptor.range);
  }
  const bool is_complete = replacement.deleted_ranges == ranges;
  CO_RETURN_IF_ERROR(co_await run_job(context_.scan_executor, context_.reactor, [&] {
    return extracted.put_all_rows(*replacement.rows.batch);
  }));
  for (const KeyRange& range : replacement.deleted_ranges) {
    if (!context_.is_started() || is_range_reserved(range) ||
        !replicas_.list_overlapping_replicas(range).empty()) {
      co_return absl::FailedPreconditionError("a replica of the current store overlaps it");
    }
  }
  std::vector<StoredReplica> recovered;
  for (const ExtractedParts::Part& part : extracted.parts) {
    recovered.push_back(is_complete ? create_part_replica(part, recovery.shards[recovered.size()])
                                    : create_remnant(part));
    replacement.writes.put_replica(recovered.back().record,
                                   absl::Cord(recovered.back().machine_state));
  }
  co_await commit_replacement(std::move(replacement));
  if (!is_complete) recovery.shards.clear();
  for (const ShardDescriptor& shard : recovery.shards) context_.router.update_route({shard});
  for (StoredReplica& replica : recovered)
    add_replica(std::move(replica.record), replica.machine_state);
  co_return is_complete ? absl::OkStatus() : create_remnant_error();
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
    co_await save_when_space_allows(context_, replica);
  }
  if (replacement.unconfirmed_record) {
    co_await save_unconfirmed_entries(context_, *replacement.unconfirmed_record);
  }
  std::vector<StoredReplica> remnants;
  if (replacement.remnant_source)
    remnants = co_await extract_remnants(*replacement.remnant_source, replacement);
  const std::vector<ShardId> old_shards = replacement.old_shards;
  co_await await_callback([&](auto on_committed) {
    replacement.on_committed = std::move(on_committed);
    queued_replacements_.push_back(std::move(replacement));
    if (!is_committing_) spawn_task(commit_queued_replacements());
  });
  for (const ShardId shard : old_shards) replicas_.erase_replica(shard);
  for (StoredReplica& remnant : remnants)
    add_replica(std::move(remnant.record), remnant.machine_state);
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
  for (const Replacement& replacement : replacements) {
    RETURN_IF_ERROR(replacement.remnants.put_changed_rows(batch));
  }
  return writes.commit(batch);
}

}  // namespace hivegraph::kv
