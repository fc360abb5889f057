#pragma once

#include <absl/container/btree_map.h>

#include "kv/replica_set.h"

namespace hivegraph::kv {

// Proves that a shard was created after a copied store was restored. The store cannot have
// forgotten a replica of such a shard, so that replica needs no quarantine.
//
// Every split that preceded the restore is at or below its parent's vote floor. Once the parent has
// applied those, a newer shard that starts inside its range comes from a later split.
class ShardLineage {
 public:
  explicit ShardLineage(const ReplicaSet& replicas) : replicas_(replicas) {}

  // Keeps what `replica` proves, before it is destroyed or a snapshot replaces it.
  void record_replica(Replica& replica);

  bool is_newer_than_restore(const ShardDescriptor& descriptor);

 private:
  const ReplicaSet& replicas_;
  // The earliest descriptor of each shard that is known to have been current after the restore.
  absl::btree_map<ShardId, ShardDescriptor> ancestors_;
};

}  // namespace hivegraph::kv
