#pragma once

#include <absl/container/flat_hash_set.h>

#include "kv/rebalancing/replica_replacer.h"

namespace hivegraph::kv {

// Destroys the replicas that missed their removal from a group or the merge of their shard. Only a
// confirmed leader's descriptor counts as proof, because a destroyed voter has lost its log.
class ReplicaCollector {
 public:
  ReplicaCollector(Reactor& reactor, Router& router, ReplicaSet& replicas,
                   ReplicaReplacer& replacer)
      : reactor_(reactor), router_(router), replicas_(replicas), replacer_(replacer) {}

  // Checks the replicas that are frozen, obsolete or leaderless periodically, and the others in
  // turn.
  Task<> check_periodically();
  // For an initialized replica.
  void check_replica(Replica& replica);

 private:
  Task<> destroy_if_obsolete(ReplicaName name, ShardDescriptor descriptor);
  Task<std::optional<ShardDescriptor>> read_descriptor(std::string key);
  Task<bool> is_needed_for_merge(std::string start_key);

  Reactor& reactor_;
  Router& router_;
  ReplicaSet& replicas_;
  ReplicaReplacer& replacer_;
  absl::flat_hash_set<ShardId> checked_shards_;  // With a check in progress.
};

}  // namespace hivegraph::kv
