#pragma once

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Proves that a shard was created after a copied store was restored. The store cannot have
// forgotten a replica of such a shard, so that replica needs no quarantine.
//
// Every split that preceded the restore is at or below its parent's vote floor. Once the parent has
// applied those, a newer shard that starts inside its range comes from a later split.
class ShardLineage {
 public:
  explicit ShardLineage(ReplicaSet& replicas) : replicas_(replicas) {}

  // Whether the store has ever been a copy, in which case new replicas are quarantined.
  bool is_store_copy() const { return replicas_.get_reactor_state().is_store_copy; }

  // Keeps what `replica` proves, before it is destroyed or replaced. ReactorState::ancestors has
  // the earliest descriptor of each shard that is known to have been current after the restore.
  void record_replica(Replica& replica);

  bool is_newer_than_restore(const ShardDescriptor& descriptor);

 private:
  ReplicaSet& replicas_;
};

}  // namespace hivegraph::kv
