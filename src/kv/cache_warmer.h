#pragma once

#include <absl/container/btree_set.h>

#include "kv/replica_set.h"

namespace hivegraph::kv {

// Fills the cache with the keys of replicas that were recovered or installed from a snapshot. Its
// background scans take a fraction of the processor time of loading the same keys on demand. It
// evicts nothing. See journal/failover.md.
class CacheWarmer {
 public:
  CacheWarmer(StoreContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void mark_cold(ShardId shard) { cold_shards_.insert(shard); }
  bool is_cold(ShardId shard) const { return cold_shards_.contains(shard); }
  bool has_cold_shards() const { return !cold_shards_.empty(); }

  // Warms the cold shards in turn: leaders first, and then those with the most to apply.
  Task<> warm_cold_shards();
  // The shard is cold until this returns, which it does early if the cache is nearly full.
  Task<> warm_shard(ShardId shard);

 private:
  size_t get_cache_size_bytes() const;
  // Caches the first rows of `range`, and returns the key from which to continue.
  Task<std::string> preload_rows(KeyRange range);

  StoreContext& context_;
  ReplicaSet& replicas_;
  absl::btree_set<ShardId> cold_shards_;
};

}  // namespace hivegraph::kv
