#include "kv/cache_warmer.h"

#include "kv/shard_scanner.h"

namespace hivegraph::kv {
namespace {

// Each scan seeks in every sorted run and starts its readahead anew.
constexpr size_t max_scan_size_bytes = 4 * mebibyte;
constexpr size_t max_preloaded_bytes_per_iteration = 32 * kibibyte;
// Sending and storing a snapshot costs about this many times as much as warming its rows.
constexpr size_t snapshot_cost_ratio = 2;

}  // namespace

size_t CacheWarmer::get_cache_size_bytes() const {
  return context_.get_reactor_share(context_.options.cache_size_bytes);
}

Task<> CacheWarmer::warm_cold_shards() {
  const auto get_priority = [this](ShardId shard) {
    Replica* replica = replicas_.find_replica(shard);
    return std::pair(replica && replica->get_raft().is_leader(),
                     replica ? replica->get_unapplied_size_bytes() : 0);
  };
  while (has_cold_shards()) co_await warm_shard(std::ranges::max(cold_shards_, {}, get_priority));
}

Task<> CacheWarmer::warm_shard(ShardId shard) {
  mark_cold(shard);
  const Replica* replica = replicas_.find_replica(shard);
  KeyRange range = replica ? replica->get_descriptor().range : KeyRange{};
  while (range.start != range.end &&
         context_.cache.get_statistics().used_bytes < get_cache_size_bytes() / 4 * 3) {
    range.start = co_await preload_rows(range);
  }
  cold_shards_.erase(shard);
}

Task<std::string> CacheWarmer::preload_rows(KeyRange range) {
  const storage::CacheVersion version = context_.cache.get_version();
  const size_t size_bytes = std::min((get_cache_size_bytes() / 128) + 1, max_scan_size_bytes);
  ByteBuffer rows;
  co_await context_.run_storage_job(context_.bulk_executor, [&] {
    return read_first_rows(*context_.engine.create_snapshot(), size_bytes, range, rows);
  });
  size_t preloaded_bytes = 0;
  for (ByteReader reader(rows.view()); !reader.empty();) {
    const std::string_view key = reader.read_string();
    const std::string_view value = reader.read_string();
    if (!context_.cache.preload(key, value, version)) {
      // Skipping the key guarantees progress however frequent checkpoints are.
      co_return std::string(key) + '\0';
    }
    preloaded_bytes += key.size() + value.size();
    if (preloaded_bytes < max_preloaded_bytes_per_iteration) continue;
    // A reactor without busy leaders warms as fast as it can, so that it can take some.
    if (context_.transfer_pacer.is_busy()) {
      co_await context_.transfer_pacer.reserve_bytes(preloaded_bytes / snapshot_cost_ratio);
    }
    preloaded_bytes = 0;
    co_await switch_to(context_.reactor);
  }
  co_return range.start;
}

}  // namespace hivegraph::kv
