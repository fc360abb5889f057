#pragma once

#include <absl/container/btree_set.h>

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Fills the cache with the keys of replicas that were recovered or installed from a snapshot. Its
// scans take a fraction of the processor time of loading the same keys on demand. It
// evicts nothing. See journal/failover.md.
class CacheWarmer {
 public:
  CacheWarmer(StoreContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void mark_cold(ShardId shard) { cold_shards_.insert(shard); }
  bool is_cold(ShardId shard) const { return cold_shards_.contains(shard); }

  // The shard is cold until this returns, which it does early if the cache is nearly full.
  Task<> warm_shard(ShardId shard, Runtime::JobPriority priority);

 private:
  size_t get_cache_size_bytes() const;
  // Caches the first rows of `range`, and returns the key from which to continue.
  Task<std::string> preload_rows(KeyRange range, Runtime::JobPriority priority);

  StoreContext& context_;
  ReplicaSet& replicas_;
  absl::btree_set<ShardId> cold_shards_;
};

}  // namespace hivegraph::kv
