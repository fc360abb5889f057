#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "kv/replica/replica.h"

namespace hivegraph::kv {

// A change of a reactor's replicas that no log record describes. It becomes durable atomically.
struct ReplicaReplacement {
  struct OldReplica {
    ShardId shard{};
    ReplicaId tombstone{};  // Zero if the replica is not destroyed for good.
  };

  // These must be suspended. They include each existing replica whose ID a new one has, or whose
  // range it overlaps.
  std::vector<OldReplica> old_replicas;
  // Their rows must be in synced files of this node's directory, or come from its replicas.
  std::vector<StoredReplica> new_replicas;
};

// Owns the replicas of one reactor, and keeps one shard of the slice store for each. The ranges of
// the initialized ones never overlap.
class ReplicaSet {
 public:
  ReplicaSet(StoreContext& context, ReplicaHost& host, ReactorState reactor_state)
      : context_(context), host_(host), reactor_state_(std::move(reactor_state)) {}

  // For a replica that is uninitialized or already durable. See also Checkpointer.
  Replica& create_replica(StoredReplica stored);
  // For one that has its rows.
  Replica& add_replica(std::unique_ptr<Replica> replica);
  // Also removes the rows, unless they are detached. Does nothing if there is no such replica.
  void erase_replica(ShardId shard);

  // Makes every later checkpoint save the new replicas in place of the old ones. Suspended replicas
  // hold the IDs of both until finish_replacement(), which requires such a checkpoint.
  void begin_replacement(ReplicaReplacement& replacement);
  std::vector<Replica*> finish_replacement(ReplicaReplacement replacement);

  Replica* find_replica(ShardId shard) const {
    const auto entry = replicas_by_hash_.find(shard);
    return entry == replicas_by_hash_.end() ? nullptr : entry->second;
  }
  size_t get_replica_count() const { return replicas_by_hash_.size(); }
  // Whether so many replicas alternate that prefetching their state pays.
  bool exceeds_cpu_cache() const { return replicas_by_hash_.size() > 32; }
  Replica* find_preceding_replica(const std::string& end_key) const;
  std::vector<Replica*> list_overlapping_replicas(const KeyRange& range) const;
  std::vector<Replica*> list_replicas() const;
  // Returns the first initialized replica whose range starts after `key`, or null.
  Replica* find_next_replica(const std::string& key) const;

  // Each checkpoint saves it.
  ReactorState& get_reactor_state() { return reactor_state_; }
  const ReactorState& get_reactor_state() const { return reactor_state_; }
  Tombstones& get_tombstones() { return reactor_state_.tombstones; }

 private:
  Replica& start_replica(StoredReplica stored, slices::ShardRows& rows);

  StoreContext& context_;
  ReplicaHost& host_;
  absl::btree_map<ShardId, std::unique_ptr<Replica>> replicas_;  // Its order is deterministic.
  absl::flat_hash_map<ShardId, Replica*> replicas_by_hash_;
  absl::btree_map<std::string, Replica*> replicas_by_start_;
  ReactorState reactor_state_;
};

}  // namespace hivegraph::kv
