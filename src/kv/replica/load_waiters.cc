#include "kv/replica/load_waiters.h"

#include <absl/hash/hash.h>

#include "base/containers.h"

namespace hivegraph::kv {
namespace {

LoadId compute_load_id(std::string_view key) { return absl::HashOf(key) | 1; }

}  // namespace

LoadWaiters::LoadWaiters(storage::Cache& cache, Callback<ShardId, LoadId> resume)
    : cache_(cache), resume_(std::move(resume)) {
  cache.set_load_listener([this](std::string_view key) { resume_key_waiters(key); });
}

void LoadWaiters::add_waiter(std::string_view key, ShardId shard) {
  if (!cache_.is_loading(key)) {
    last_load_ = no_load;
    refused_shards_.insert(shard);
    return;
  }
  last_load_ = compute_load_id(key);
  auto& shards = shards_by_load_[last_load_];
  if (!contains(shards, shard)) shards.push_back(shard);
}

void LoadWaiters::resume_key_waiters(std::string_view key) {
  const auto waiters = shards_by_load_.extract(compute_load_id(key));
  if (waiters.empty()) return;
  for (const ShardId shard : waiters.mapped()) resume_(shard, waiters.key());
}

void LoadWaiters::resume_refused_waiters() {
  for (const ShardId shard : std::exchange(refused_shards_, {})) resume_(shard, no_load);
}

}  // namespace hivegraph::kv
