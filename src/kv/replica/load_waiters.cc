#include "kv/replica/load_waiters.h"

#include <absl/hash/hash.h>

#include "base/containers.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::kv {
namespace {

LoadId compute_load_id(std::string_view key) { return absl::HashOf(key) | 1; }

}  // namespace

LoadWaiters::LoadWaiters(Reactor& reactor, storage::Cache& cache, Callback<ShardId, LoadId> resume)
    : reactor_(reactor), cache_(cache), resume_(std::move(resume)) {
  cache.set_load_listener([this](std::string_view key) { resume_key_waiters(key); });
}

void LoadWaiters::add_waiter(std::string_view key, ShardId shard) {
  if (!cache_.is_loading(key)) {
    last_load_ = no_load;
    refused_shards_.insert(shard);
    return;
  }
  last_load_ = compute_load_id(key);
  auto& [start_time, shards] = waiters_by_load_[last_load_];
  if (shards.empty()) start_time = reactor_.get_time();
  if (!contains(shards, shard)) shards.push_back(shard);
}

bool LoadWaiters::has_waiter(LoadId load, ShardId shard) const {
  const auto waiters = waiters_by_load_.find(load);
  return waiters != waiters_by_load_.end() && contains(waiters->second.shards, shard);
}

void LoadWaiters::resume_key_waiters(std::string_view key) {
  const auto waiters = waiters_by_load_.extract(compute_load_id(key));
  if (waiters.empty()) return;
  reactor_.get_scheduler().record_read_wait(reactor_.get_time() - waiters.mapped().start_time);
  for (const ShardId shard : waiters.mapped().shards) resume_(shard, waiters.key());
}

void LoadWaiters::resume_refused_waiters() {
  for (const ShardId shard : std::exchange(refused_shards_, {})) resume_(shard, no_load);
}

}  // namespace hivegraph::kv
