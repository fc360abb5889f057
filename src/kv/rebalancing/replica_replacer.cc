#include "kv/rebalancing/replica_replacer.h"

#include "base/logging.h"
#include "kv/persistence/replica_export.h"
#include "kv/rebalancing/free_space.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {
namespace {

// Superseded replicas are saved as whole rows, which are larger than their pages.
uint64_t estimate_saved_bytes(const slices::ShardImage& image) {
  constexpr uint64_t row_overhead_bytes = 40;
  uint64_t size_bytes = 0;
  for (const std::vector<slices::SliceImage>& slices : image.slices) {
    for (const slices::SliceImage& slice : slices) {
      size_bytes += slice.base_row_bytes + slice.put_bytes +
                    (row_overhead_bytes * (slice.base_row_count + slice.put_count));
    }
  }
  return size_bytes;
}

// A failed write would stop the node, and leave its disk too full for a start.
Task<> save_when_space_allows(StoreContext& context, const StoredReplica& replica) {
  constexpr Duration retry_interval = 10s;
  // Each thread of the executor can be saving a replica.
  const uint64_t size_bytes =
      estimate_saved_bytes(replica.rows) * context.runtime.get_reactor_count();
  for (bool has_warned = false;; has_warned = true) {
    bool has_space = false;
    co_await context.run_storage_job(context.scan_executor, [&] {
      has_space = has_free_space(context, size_bytes, /*reserve_divisor=*/1);
      return has_space ? save_superseded_replica(replica, context.directory, context.options)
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
  RetiredStore& store = replacement.remnant_source.emplace(export_detached_logs(replicas_));
  replacement.kept_ranges = ranges;
  for (Replica* replica : sources) export_replica(*replica, store);
}

StoredReplica ReplicaReplacer::create_remnant(ExtractedPart part) const {
  const ShardDescriptor& source = part.state.descriptor;
  ShardDescriptor descriptor{make_shard_id(context_.reactor.generate_random()), source.range,
                             unassigned_epoch, source.lane,
                             make_single_voter_configuration(context_.get_node())};
  log_debug("shard {}: keeping keys as remnant {}", source.id, descriptor.id);
  return create_part_replica(std::move(part), std::move(descriptor));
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

void ReplicaReplacer::remove_replica(Replica& replica, ReplicaId tombstone,
                                     Replacement& replacement) {
  const ShardId shard = replica.get_name().shard;
  if (tombstone != ReplicaId{}) {
    log_debug("shard {}: destroying replica {}", shard, replica.get_name().replica);
  }
  replica.suspend();
  replacement.old_replicas.push_back({shard, tombstone});
  if (!replica.is_initialized()) return;
  if (lineage_.is_store_copy()) lineage_.record_replica(replica);
  // The replica from which a remnant was cut has passed this check.
  const bool is_verified =
      verified_shards_.erase(shard) > 0 || replica.get_descriptor().epoch == unassigned_epoch;
  if (!is_verified || replica.is_divergent() || is_superseded_by_recovery(replica.get_state())) {
    replacement.divergent_replicas.push_back(replica.export_replica());
  }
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
  remove_replica(replica, /*tombstone=*/{}, replacement);
  ReplicaRecord record = replica.export_record();
  record.state.reset();
  record.raft = {.hard_state = replica.get_raft().get_hard_state_for_snapshot()};
  raft::Position& vote_floor = record.raft.hard_state.vote_floor;
  vote_floor = std::max(vote_floor, replica.get_raft().get_last_position());
  replacement.new_replicas.push_back({std::move(record)});
  co_await commit_replacement(std::move(replacement));
}

void ReplicaReplacer::destroy_replica(Replica& replica, ReplicaId tombstone,
                                      const std::vector<KeyRange>& kept_ranges) {
  if (replica.is_suspended() || replica.has_unapplied_split()) return;
  replica.mark_obsolete();
  Replacement replacement;
  keep_ranges({&replica}, kept_ranges, replacement);
  remove_replica(replica, tombstone, replacement);
  spawn_task(commit_replacement(std::move(replacement)), [](const auto& /*remnants*/) {});
}

Task<> ReplicaReplacer::install_snapshot(Replica& replica, std::vector<Replica*> merged_replicas,
                                         SnapshotHeader header, slices::ShardImage image) {
  Replacement replacement;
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
  remove_replica(replica, /*tombstone=*/{}, replacement);
  if (replica.get_raft().would_discard_unconfirmed_command(history)) {
    replacement.unconfirmed_record = replica.export_record();
  }

  ReplicaRecord record = replica.export_record();
  const bool is_restarted = replica.get_raft().is_restarted();
  record.raft = {.hard_state = replica.get_raft().get_hard_state_for_snapshot(),
                 .term_starts = std::move(header.term_starts)};
  record.set_state(std::move(header.state), header.position);
  std::string machine_state(std::exchange(image.state, {}));
  replacement.new_replicas.push_back(
      {std::move(record), std::move(machine_state), std::move(image)});
  Replica& installed = *(co_await commit_replacement(std::move(replacement))).front();

  log_debug("shard {}: installed a snapshot at index {}", installed.get_name().shard,
            header.position.index);
  ++context_.statistics.installed_snapshot_count;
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
    ReplicaRecord record = host_.get_uninitialized_record(name);
    if (existing) remove_replica(*existing, /*tombstone=*/{}, replacement);
    record.set_state({descriptor}, raft::initial_position);
    replacement.new_replicas.push_back({std::move(record)});
  }
  if (replacement.new_replicas.empty()) co_return;
  for (Replica* replica : co_await commit_replacement(std::move(replacement))) {
    raft::Raft& raft = replica->get_raft();
    if (raft.get_configuration().members.front().peer.replica == replica->get_name().replica) {
      raft.campaign();
    }
  }
}

Task<std::vector<Replica*>> ReplicaReplacer::commit_replacement(Replacement replacement) {
  std::vector<KeyRange> ranges;
  for (const auto& [shard, tombstone] : replacement.old_replicas) {
    const Replica& replica = *replicas_.find_replica(shard);
    if (replica.is_initialized()) ranges.push_back(replica.get_descriptor().range);
  }
  for (const StoredReplica& replica : replacement.new_replicas) {
    if (replica.record.state) ranges.push_back(replica.record.state->descriptor.range);
  }
  const auto reservation = reserved_ranges_.insert(reserved_ranges_.end(), std::move(ranges));

  for (const StoredReplica& replica : std::exchange(replacement.divergent_replicas, {})) {
    co_await save_when_space_allows(context_, replica);
  }
  if (replacement.unconfirmed_record) {
    co_await save_unconfirmed_entries(context_, *replacement.unconfirmed_record);
  }
  if (const auto source = std::exchange(replacement.remnant_source, std::nullopt)) {
    const ReplicaExtractor extractor(context_.reactor, context_.scan_executor, context_.options,
                                     context_.directory, *source);
    auto parts = co_await extractor.extract_parts(replacement.kept_ranges);
    if (!parts.ok()) {
      // It stops the node, and does not return.
      co_await context_.run_storage_job(context_.scan_executor, [&] { return parts.status(); });
    }
    for (ExtractedPart& part : *parts) {
      replacement.new_replicas.push_back(create_remnant(std::move(part)));
    }
  }
  std::vector<Replica*> replicas = co_await checkpointer_.replace_replicas(std::move(replacement));
  reserved_ranges_.erase(reservation);
  co_return replicas;
}

}  // namespace hivegraph::kv
