#include "kv/persistence/cache_warmer.h"

#include "kv/persistence/shard_scanner.h"

namespace hivegraph::kv {
namespace {

// Each scan seeks in every sorted run and starts its readahead anew.
constexpr size_t max_scan_size_bytes = 4 * mebibyte;
constexpr size_t bytes_per_iteration = 32 * kibibyte;
constexpr size_t urgent_bytes_per_iteration = mebibyte;
// Sending and storing a snapshot costs about this many times as much as warming its rows.
constexpr size_t snapshot_cost_ratio = 2;

}  // namespace

size_t CacheWarmer::get_cache_size_bytes() const {
  return context_.get_reactor_share(context_.options.cache_size_bytes);
}

Task<> CacheWarmer::warm_shard(ShardId shard, Runtime::JobPriority priority) {
  mark_cold(shard);
  const Replica* replica = replicas_.find_replica(shard);
  KeyRange range = replica ? replica->get_descriptor().range : KeyRange{};
  while (range.start != range.end && replicas_.find_replica(shard) &&
         context_.cache.get_statistics().used_bytes < get_cache_size_bytes() / 4 * 3) {
    range.start = co_await preload_rows(range, priority);
  }
  cold_shards_.erase(shard);
}

Task<std::string> CacheWarmer::preload_rows(KeyRange range, Runtime::JobPriority priority) {
  const bool is_urgent = priority == Runtime::JobPriority::Foreground;
  const storage::CacheVersion version = context_.cache.get_version();
  const size_t size_bytes = std::min((get_cache_size_bytes() / 128) + 1, max_scan_size_bytes);
  ByteBuffer rows;
  Executor& executor = is_urgent ? context_.scan_executor : context_.bulk_executor;
  const absl::Status status = co_await context_.run_read_job(executor, /*is_paced=*/true, [&] {
    return read_first_rows(*context_.engine.create_snapshot(), size_bytes, range, rows);
  });
  if (!status.ok()) co_return range.end;
  size_t preloaded_bytes = 0;
  for (ByteReader reader(rows.view()); !reader.empty();) {
    const std::string_view key = reader.read_string();
    const std::string_view value = reader.read_string();
    if (!context_.cache.preload(key, value, version)) {
      // Skipping the key guarantees progress however frequent checkpoints are.
      co_return std::string(key) + '\0';
    }
    preloaded_bytes += key.size() + value.size();
    if (preloaded_bytes < (is_urgent ? urgent_bytes_per_iteration : bytes_per_iteration)) continue;
    // A reactor without busy leaders warms as fast as it can, so that it can take some.
    if (!is_urgent && context_.transfer_pacer.is_busy()) {
      co_await context_.transfer_pacer.reserve_bytes(preloaded_bytes / snapshot_cost_ratio);
    }
    preloaded_bytes = 0;
    co_await switch_to(context_.reactor);
  }
  co_return range.start;
}

}  // namespace hivegraph::kv
