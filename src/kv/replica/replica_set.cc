#include "kv/replica/replica_set.h"

#include "kv/replica/forced_recovery.h"
#include "slices/slice_store.h"

namespace hivegraph::kv {

Replica& ReplicaSet::create_replica(StoredReplica stored) {
  // The replica sets its state before its first checkpoint. At a start, that state would now hold a
  // copy of the whole recovered log.
  slices::ShardRows& rows = context_.slice_store.install_slices(create_row_image(stored));
  return start_replica(std::move(stored), rows);
}

Replica& ReplicaSet::start_replica(StoredReplica stored, slices::ShardRows& rows) {
  // State or entries from a retired store can be ahead of every running node's cluster time, and
  // the shard rejects each write whose expiry precedes its shard time.
  context_.endpoint.observe_cluster_time(get_max_cluster_time(stored.record));
  Replica& replica = add_replica(std::make_unique<Replica>(
      context_, host_, std::move(stored.record), stored.machine_state, rows));
  // An election would change the position by which a recovery ranks a remnant.
  if (replica.is_initialized() && replica.get_descriptor().epoch == unassigned_epoch) {
    replica.fence_if_superseded();
  }
  return replica;
}

Replica& ReplicaSet::add_replica(std::unique_ptr<Replica> replica) {
  Replica& added = *replica;
  const ShardId shard = added.get_name().shard;
  HIVEGRAPH_CHECK(replicas_.emplace(shard, std::move(replica)).second, "shard {} exists", shard);
  replicas_by_hash_.emplace(shard, &added);
  if (added.is_initialized()) {
    const KeyRange& range = added.get_descriptor().range;
    HIVEGRAPH_CHECK(list_overlapping_replicas(range).empty(), "shard {} overlaps another", shard);
    replicas_by_start_.emplace(range.start, &added);
  }
  added.schedule_processing();
  // The store reports no damage that it found before the replica existed.
  if (context_.is_started()) added.check_rows();
  return added;
}

void ReplicaSet::erase_replica(ShardId shard) {
  Replica* replica = find_replica(shard);
  if (!replica) return;
  replica->suspend();
  if (replica->is_initialized()) replicas_by_start_.erase(replica->get_descriptor().range.start);
  const bool has_rows = replica->find_rows() != nullptr;
  replicas_by_hash_.erase(shard);
  replicas_.erase(shard);
  if (has_rows) context_.slice_store.remove_shard(shard);
}

void ReplicaSet::begin_replacement(ReplicaReplacement& replacement) {
  for (const StoredReplica& stored : replacement.new_replicas) {
    const ReplicaName& name = stored.record.name;
    if (find_replica(name.shard)) continue;
    create_replica({.record = {name}}).suspend();
    replacement.old_replicas.push_back({name.shard});
  }
  for (const auto& [shard, tombstone] : replacement.old_replicas) {
    Replica* replica = find_replica(shard);
    HIVEGRAPH_CHECK(replica && replica->is_suspended() && replica->find_rows(),
                    "shard {} cannot be replaced", shard);
    replica->detach_rows();
    context_.slice_store.remove_shard(shard);
    if (tombstone != ReplicaId{}) get_tombstones().raise(shard, tombstone);
  }
  for (StoredReplica& stored : replacement.new_replicas) {
    const ShardId shard = stored.record.name.shard;
    HIVEGRAPH_CHECK(!context_.slice_store.find_shard(shard), "shard {} is not replaced", shard);
    context_.slice_store.install_slices(create_shard_image(stored));
    stored.rows = {};
  }
}

std::vector<Replica*> ReplicaSet::finish_replacement(ReplicaReplacement replacement) {
  for (const auto& [shard, tombstone] : replacement.old_replicas) erase_replica(shard);
  std::vector<Replica*> replicas;
  for (StoredReplica& stored : replacement.new_replicas) {
    slices::ShardRows& rows = *context_.slice_store.find_shard(stored.record.name.shard);
    replicas.push_back(&start_replica(std::move(stored), rows));
  }
  return replicas;
}

Replica* ReplicaSet::find_preceding_replica(const std::string& end_key) const {
  const auto following = replicas_by_start_.lower_bound(end_key);
  if (following == replicas_by_start_.begin()) return nullptr;
  Replica* replica = std::prev(following)->second;
  return replica->get_descriptor().range.end == end_key ? replica : nullptr;
}

std::vector<Replica*> ReplicaSet::list_overlapping_replicas(const KeyRange& range) const {
  std::vector<Replica*> replicas;
  for (auto entry = std::make_reverse_iterator(replicas_by_start_.lower_bound(range.end));
       entry != replicas_by_start_.rend() && entry->second->get_descriptor().range.overlaps(range);
       ++entry) {
    replicas.push_back(entry->second);
  }
  return replicas;
}

std::vector<Replica*> ReplicaSet::list_replicas() const {
  std::vector<Replica*> replicas;
  replicas.reserve(replicas_.size());
  for (const auto& [shard, replica] : replicas_) replicas.push_back(replica.get());
  return replicas;
}

Replica* ReplicaSet::find_next_replica(const std::string& key) const {
  const auto entry = replicas_by_start_.upper_bound(key);
  return entry == replicas_by_start_.end() ? nullptr : entry->second;
}

}  // namespace hivegraph::kv
