#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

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
  return added;
}

void ReplicaSet::erase_replica(ShardId shard) {
  Replica* replica = find_replica(shard);
  if (!replica) return;
  replica->suspend();
  if (replica->is_initialized()) replicas_by_start_.erase(replica->get_descriptor().range.start);
  replicas_by_hash_.erase(shard);
  replicas_.erase(shard);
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

void ReplicaSet::erase_merged_replica(ShardId shard) {
  erase_replica(shard);
  tombstones_.raise(shard, merged_shard_tombstone);
  merged_shards_.push_back(shard);
}

void ReplicaSet::save_changes(LocalWrites& writes, const storage::DirtySet& dirty_set) {
  for (const auto& [shard, replica] : replicas_) replica->save_changes(writes, dirty_set);
  for (const ShardId shard : std::exchange(merged_shards_, {})) {
    writes.remove_replica(shard, merged_shard_tombstone);
  }
}

ReplicaId Tombstones::raise(ShardId shard, ReplicaId replica) {
  ReplicaId& tombstone = replica_ids_[shard];
  return tombstone = std::max(tombstone, replica);
}

bool Tombstones::covers(const ReplicaName& name) const {
  const auto tombstone = replica_ids_.find(name.shard);
  return tombstone != replica_ids_.end() && name.replica <= tombstone->second;
}

}  // namespace hivegraph::kv
