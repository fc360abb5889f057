#include "kv/rebalancing/replica_collector.h"

#include "kv/rebalancing/leader.h"

namespace hivegraph::kv {
namespace {

constexpr Duration check_interval = 2s;
constexpr Duration describe_timeout = 2s;
constexpr Duration describe_retry_interval = 100ms;
constexpr Duration reconnect_timeout = 2s;

bool can_change_range(Replica* replica) {
  return replica != nullptr && !replica->is_damaged() && has_logged_range_change(*replica);
}

// Another history of the shard can have given the replica ID to another node.
bool has_member(const raft::Configuration& configuration, raft::Peer peer) {
  const raft::Member* member = configuration.find_member(peer.replica);
  return member != nullptr && member->peer == peer;
}

}  // namespace

Task<> ReplicaCollector::check_periodically() {
  for (size_t round = 0;; ++round) {
    co_await sleep_for(reactor_, check_interval);
    const std::vector<Replica*> replicas = replicas_.list_replicas();
    for (Replica* replica : replicas) {
      check_routes(*replica);
      if (replica->is_initialized() &&
          (replica == replicas[round % replicas.size()] || replica->is_obsolete() ||
           replica->get_raft().get_leader_node() == NodeId{} ||
           replica->get_state().merge_phase == MergePhase::Frozen)) {
        check_replica(*replica);
      }
    }
  }
}

void ReplicaCollector::check_routes(Replica& replica) {
  Leader* leader = replica.get_leader();
  if (!leader) return;
  // Another shard at the start key prevails if it has a leader, so that two never compete.
  const Route* route = router_.get_routes().find_route(replica.get_descriptor().range.start);
  if (route && route->descriptor.id != replica.get_name().shard) return check_replica(replica);
  leader->supersede_conflicting_routes();
}

// Only two histories have overlapping shards of one epoch. The serving leader must learn of the
// local route to supersede it, and a route table takes only a newer one.
void ReplicaCollector::publish_if_tied(ShardDescriptor local,
                                       const ShardDescriptor& blocked_shard) {
  if (blocked_shard.epoch != local.epoch || !blocked_shard.range.overlaps(local.range)) return;
  local.configuration.version = blocked_shard.configuration.version + 1;
  host_.publish_route({std::move(local)});
}

void ReplicaCollector::check_replica(Replica& replica) {
  const ShardId shard = replica.get_name().shard;
  if (!checked_shards_.insert(shard).second) return;
  router_.update_route(replica.get_route());
  spawn_task(destroy_if_obsolete(replica.get_name(), replica.get_descriptor()), [this, shard] {
    checked_shards_.erase(shard);
    blocked_shards_.erase(shard);
  });
}

void ReplicaCollector::check_blocking_replica(Replica& replica,
                                              const ShardDescriptor& blocked_shard) {
  blocked_shards_[replica.get_name().shard] = blocked_shard;
  router_.update_route({blocked_shard});
  check_routes(replica);
  check_replica(replica);
}

// The newer shard proves a committed split or merge. A replica that has not logged it can never
// lead again, and holds no entry that its group lacks. One that has logged it, or that its neighbor
// has to absorb, may hold the only usable copy of that entry.
void ReplicaCollector::unblock_snapshot(Replica& replica, const ShardDescriptor& blocked_shard) {
  const ShardDescriptor& local = replica.get_descriptor();
  Replica* preceding = replicas_.find_preceding_replica(local.range.start);
  if (local.epoch == unassigned_epoch || local.epoch >= blocked_shard.epoch ||
      !local.range.overlaps(blocked_shard.range)) {
    return;
  }
  if (!replica.is_fenced() && (can_change_range(&replica) || can_change_range(preceding))) {
    return;
  }
  if (replica.is_fenced() || blocked_shard.range.contains(local.range.start)) {
    replacer_.destroy_replica(replica, merged_shard_tombstone, {local.range});
  } else if (!replica.get_raft().get_hard_state().is_quarantined) {
    spawn_task(replacer_.reset_replica(replica));
  }
}

Task<> ReplicaCollector::destroy_if_obsolete(ReplicaName name, ShardDescriptor descriptor) {
  std::optional<ShardDescriptor> current = co_await read_descriptor(descriptor.range.start);
  // After a partition, a snapshot can arrive before the link to this shard's leader is up. Giving
  // way without that leader's answer would save the replica as a superseded history.
  const MonotonicTime deadline = reactor_.get_time() + reconnect_timeout;
  while (!current && blocked_shards_.contains(name.shard) && reactor_.get_time() < deadline) {
    co_await sleep_for(reactor_, describe_retry_interval);
    current = co_await read_descriptor(descriptor.range.start);
  }
  const auto find_unchanged_replica = [&] {
    Replica* replica = replicas_.find_replica(name.shard);
    const bool is_unchanged = replica && replica->get_name().replica == name.replica &&
                              replica->is_initialized() &&
                              replica->get_descriptor().epoch == descriptor.epoch;
    return is_unchanged ? replica : nullptr;
  };
  if (!current) {
    Replica* replica = find_unchanged_replica();
    const auto blocked = blocked_shards_.extract(name.shard);
    if (!replica) co_return;
    if (Leader* leader = replica->get_leader()) {
      leader->supersede_conflicting_routes();
    } else if (blocked) {
      publish_if_tied(descriptor, blocked.mapped());
    }
    if (blocked) unblock_snapshot(*replica, blocked.mapped());
    co_return;
  }
  const bool is_same_shard = current->id == name.shard;
  if (is_same_shard) {
    const raft::Configuration& configuration = current->configuration;
    // The reply can precede this replica's addition, but not if it has a greater epoch.
    const bool may_be_stale =
        configuration.last_replica_id < name.replica && current->epoch <= descriptor.epoch;
    if (has_member(configuration, {name.replica, node_}) || may_be_stale) co_return;
  } else if (current->epoch < descriptor.epoch ||
             co_await is_needed_for_merge(descriptor.range.start)) {
    co_return;
  }
  const KeyRange needed_range{co_await find_first_needed_key(descriptor, current),
                              descriptor.range.end};
  Replica* replica = find_unchanged_replica();
  if (!replica || (descriptor.epoch == unassigned_epoch &&
                   (!is_remnant(*replica) || needed_range == descriptor.range)))
    co_return;
  replacer_.destroy_replica(*replica, is_same_shard ? name.replica : merged_shard_tombstone,
                            {needed_range});
}

Task<std::string> ReplicaCollector::find_first_needed_key(const ShardDescriptor& local,
                                                          std::optional<ShardDescriptor> current) {
  std::string key = local.range.start;
  while (current && current->epoch >= local.epoch && current->range.contains(key) &&
         !current->configuration.find_member(node_)) {
    if (current->range.end >= local.range.end) co_return local.range.end;
    key = current->range.end;
    current = co_await read_descriptor(key);
  }
  co_return key;
}

Task<std::optional<ShardDescriptor>> ReplicaCollector::read_descriptor(std::string key) {
  const auto status = co_await await_callback<absl::StatusOr<ShardStatus>>([&](auto on_done) {
    send_admin_request(router_, key, {}, reactor_.get_time() + describe_timeout,
                       std::move(on_done));
  });
  if (!status.ok()) co_return std::nullopt;
  // A removed replica receives no Append that could reveal a conflict.
  const ShardDescriptor& descriptor = status->route.descriptor;
  Replica* replica = replicas_.find_replica(descriptor.id);
  if (replica && !has_member(descriptor.configuration, {replica->get_name().replica, node_})) {
    // A crash of a majority also leaves such entries, so they alone are kept. The next check goes
    // on.
    if (replica->get_raft().would_discard_unconfirmed_command(status->history) &&
        !replica->ensure_uncommitted_entries_saved()) {
      co_return std::nullopt;
    }
    replacer_.compare_history(*replica, status->history);
  }
  for (const auto& [shard, history] : status->merged_histories) {
    Replica* merged = replicas_.find_replica(shard);
    if (!merged) continue;
    replacer_.compare_history(*merged, history);
    if (merged->get_raft().would_discard_unconfirmed_command(history)) merged->mark_divergent();
  }
  co_return descriptor;
}

// The preceding local replica may still have to apply the merge, unless its range is current.
Task<bool> ReplicaCollector::is_needed_for_merge(std::string start_key) {
  const Replica* preceding = replicas_.find_preceding_replica(start_key);
  if (!preceding || (preceding->is_fenced() && !preceding->has_unapplied_commits())) {
    co_return false;
  }
  const ShardDescriptor local = preceding->get_descriptor();
  const std::optional<ShardDescriptor> current = co_await read_descriptor(local.range.start);
  co_return !current || current->id != local.id || current->epoch != local.epoch;
}

}  // namespace hivegraph::kv
