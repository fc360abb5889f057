#pragma once

#include <absl/container/btree_map.h>

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Proves that a shard was created after a copied store was restored. The store cannot have
// forgotten a replica of such a shard, so that replica needs no quarantine.
//
// Every split that preceded the restore is at or below its parent's vote floor. Once the parent has
// applied those, a newer shard that starts inside its range comes from a later split.
class ShardLineage {
 public:
  ShardLineage(const ReplicaSet& replicas, absl::btree_map<ShardId, ShardDescriptor> ancestors,
               bool is_store_copy)
      : replicas_(replicas), ancestors_(std::move(ancestors)), is_store_copy_(is_store_copy) {}

  // Whether the store has ever been a copy, in which case new replicas are quarantined.
  bool is_store_copy() const { return is_store_copy_; }

  // Adds what `replica` proves to the `writes` that destroy it or replace it with a snapshot.
  void save_replica(Replica& replica, LocalWrites& writes);

  bool is_newer_than_restore(const ShardDescriptor& descriptor);

 private:
  void record_replica(Replica& replica);

  const ReplicaSet& replicas_;
  // The earliest descriptor of each shard that is known to have been current after the restore.
  absl::btree_map<ShardId, ShardDescriptor> ancestors_;
  const bool is_store_copy_;
};

}  // namespace hivegraph::kv
