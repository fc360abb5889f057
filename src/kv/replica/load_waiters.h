#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <set>

#include "kv/descriptor.h"
#include "runtime/reactor.h"
#include "storage/cache.h"

namespace hivegraph::kv {

// A hash of the key of a load. A collision only repeats blocked work early.
using LoadId = uint64_t;
inline constexpr LoadId no_load = 0;

// Records which replicas have missed the cache on which keys, so that a load resumes only those.
class LoadWaiters {
 public:
  // `resume` receives `no_load` for a replica whose load the cache has refused, once another load
  // has ended.
  LoadWaiters(Reactor& reactor, storage::Cache& cache, Callback<ShardId, LoadId> resume);
  LoadWaiters(const LoadWaiters&) = delete;

  // Call it after Cache::find() has returned nullopt for `key`.
  void add_waiter(std::string_view key, ShardId shard);
  // Returns the load of the last add_waiter() since the previous call, if it has started.
  LoadId take_last_load() { return std::exchange(last_load_, no_load); }
  // Whether the end of `load` will resume `shard`.
  bool has_waiter(LoadId load, ShardId shard) const;

  // Call it after each batch of loads.
  void resume_refused_waiters();

 private:
  struct Waiters {
    MonotonicTime start_time;
    absl::InlinedVector<ShardId, 1> shards;
  };

  void resume_key_waiters(std::string_view key);

  Reactor& reactor_;
  const storage::Cache& cache_;
  Callback<ShardId, LoadId> resume_;
  absl::flat_hash_map<LoadId, Waiters> waiters_by_load_;
  std::set<ShardId> refused_shards_;
  LoadId last_load_ = no_load;
};

}  // namespace hivegraph::kv
