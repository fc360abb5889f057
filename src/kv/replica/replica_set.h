#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "kv/replica/replica.h"

namespace hivegraph::kv {

// The destroyed replicas, which must never be created again because they have forgotten their
// votes.
class Tombstones {
 public:
  // Marks the shard's replicas up to `replica` as destroyed, and returns the greatest such ID.
  ReplicaId raise(ShardId shard, ReplicaId replica);
  bool covers(const ReplicaName& name) const;

 private:
  absl::flat_hash_map<ShardId, ReplicaId> replica_ids_;
};

// Owns the replicas of one reactor. The ranges of the initialized ones never overlap.
class ReplicaSet {
 public:
  explicit ReplicaSet(Tombstones tombstones) : tombstones_(std::move(tombstones)) {}

  Replica& add_replica(std::unique_ptr<Replica> replica);
  void erase_replica(ShardId shard);  // Does nothing if there is none.
  void erase_merged_replica(ShardId shard);

  Replica* find_replica(ShardId shard) const {
    const auto entry = replicas_by_hash_.find(shard);
    return entry == replicas_by_hash_.end() ? nullptr : entry->second;
  }
  void prefetch_lookup(ShardId shard) const { replicas_by_hash_.prefetch(shard); }
  // Whether so many replicas alternate that prefetching their state pays.
  bool exceeds_cpu_cache() const { return replicas_by_hash_.size() > 32; }
  Replica* find_preceding_replica(const std::string& end_key) const;
  std::vector<Replica*> list_overlapping_replicas(const KeyRange& range) const;
  std::vector<Replica*> list_replicas() const;
  // Returns the first initialized replica whose range starts after `key`, or null.
  Replica* find_next_replica(const std::string& key) const;

  Tombstones& get_tombstones() { return tombstones_; }

  // Adds the changed replicas, and the removal of the merged ones, to a checkpoint.
  void save_changes(LocalWrites& writes, const storage::DirtySet& dirty_set);

 private:
  absl::btree_map<ShardId, std::unique_ptr<Replica>> replicas_;  // Its order is deterministic.
  absl::flat_hash_map<ShardId, Replica*> replicas_by_hash_;
  absl::btree_map<std::string, Replica*> replicas_by_start_;
  Tombstones tombstones_;
  std::vector<ShardId> merged_shards_;  // Since the last checkpoint.
};

}  // namespace hivegraph::kv
