#include "kv/rebalancing/replica_collector.h"

namespace hivegraph::kv {
namespace {

constexpr Duration check_interval = 2s;
constexpr Duration describe_timeout = 2s;

}  // namespace

Task<> ReplicaCollector::check_periodically() {
  co_await sleep_for(reactor_, 1ms);  // The replicas first compute their backlogs.
  // A node that has been down for long must not replay the replicas that others have rebuilt.
  for (Replica* replica : replicas_.list_replicas()) {
    if (replica->is_initialized() && replica->has_long_replay()) check_replica(*replica);
  }
  for (size_t round = 0;; ++round) {
    co_await sleep_for(reactor_, check_interval);
    const std::vector<Replica*> replicas = replicas_.list_replicas();
    for (Replica* replica : replicas) {
      if (replica->is_initialized() &&
          (replica == replicas[round % replicas.size()] || replica->is_obsolete() ||
           replica->get_raft().get_leader_node() == NodeId{} ||
           replica->get_state().merge_phase == MergePhase::Frozen)) {
        check_replica(*replica);
      }
    }
  }
}

void ReplicaCollector::check_replica(Replica& replica) {
  const ShardId shard = replica.get_name().shard;
  if (!checked_shards_.insert(shard).second) return;
  router_.update_route(replica.get_route());
  spawn_task(destroy_if_obsolete(replica.get_name(), replica.get_descriptor()),
             [this, shard] { checked_shards_.erase(shard); });
}

Task<> ReplicaCollector::destroy_if_obsolete(ReplicaName name, ShardDescriptor descriptor) {
  const std::optional<ShardDescriptor> current = co_await read_descriptor(descriptor.range.start);
  if (!current) co_return;
  const bool is_same_shard = current->id == name.shard;
  if (is_same_shard) {
    const raft::Configuration& configuration = current->configuration;
    if (configuration.find_member(name.replica) || configuration.last_replica_id < name.replica) {
      co_return;
    }
  } else if (current->epoch <= descriptor.epoch ||
             co_await is_needed_for_merge(descriptor.range.start)) {
    co_return;
  }
  Replica* replica = replicas_.find_replica(name.shard);
  if (replica && replica->get_name().replica == name.replica) {
    replacer_.destroy_replica(*replica, is_same_shard ? name.replica : merged_shard_tombstone);
  }
}

Task<std::optional<ShardDescriptor>> ReplicaCollector::read_descriptor(std::string key) {
  const auto status = co_await await_callback<absl::StatusOr<ShardStatus>>([&](auto on_done) {
    send_admin_request(router_, key, {}, reactor_.get_time() + describe_timeout,
                       std::move(on_done));
  });
  co_return status.ok() ? std::optional(status->route.descriptor) : std::nullopt;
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
