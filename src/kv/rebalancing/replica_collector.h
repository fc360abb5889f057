#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "kv/rebalancing/replica_replacer.h"

namespace hivegraph::kv {

// Destroys the replicas that missed their removal from a group or the merge of their shard. Only a
// confirmed leader's descriptor counts as proof, because a destroyed voter has lost its log. Keys
// stay as a remnant until such a leader shows that their shard does without this node.
class ReplicaCollector {
 public:
  ReplicaCollector(Reactor& reactor, Router& router, ReplicaHost& host, ReplicaSet& replicas,
                   ReplicaReplacer& replacer, NodeId node)
      : reactor_(reactor),
        router_(router),
        host_(host),
        replicas_(replicas),
        replacer_(replacer),
        node_(node) {}

  // Checks the replicas that are frozen, obsolete or leaderless periodically, and the others in
  // turn.
  Task<> check_periodically();
  // For an initialized replica.
  void check_replica(Replica& replica);
  // For one that overlaps a snapshot of `blocked_shard`. If it is older and no leader answers for
  // it, it becomes a remnant: that answer can depend on the snapshot.
  void check_blocking_replica(Replica& replica, const ShardDescriptor& blocked_shard);

 private:
  // See Leader::supersede_conflicting_routes().
  void check_routes(Replica& replica);
  void publish_if_tied(ShardDescriptor local, const ShardDescriptor& blocked_shard);
  Task<> destroy_if_obsolete(ReplicaName name, ShardDescriptor descriptor);
  void unblock_snapshot(Replica& replica, const ShardDescriptor& blocked_shard);
  // Returns the first key of `local` from which on its keys must be kept. `current` owns its start.
  Task<std::string> find_first_needed_key(const ShardDescriptor& local,
                                          std::optional<ShardDescriptor> current);
  Task<std::optional<ShardDescriptor>> read_descriptor(std::string key);
  Task<bool> is_needed_for_merge(std::string start_key);

  Reactor& reactor_;
  Router& router_;
  ReplicaHost& host_;
  ReplicaSet& replicas_;
  ReplicaReplacer& replacer_;
  const NodeId node_;
  absl::flat_hash_set<ShardId> checked_shards_;                   // With a check in progress.
  absl::flat_hash_map<ShardId, ShardDescriptor> blocked_shards_;  // By the shard that blocks each.
};

}  // namespace hivegraph::kv
