#include "kv/persistence/cache_warmer.h"

#include <boost/container/static_vector.hpp>

#include "runtime/core_scheduler.h"

namespace hivegraph::kv {
namespace {

constexpr Duration busy_check_interval = 100ms;
constexpr Duration idle_check_interval = 1s;
constexpr Duration growth_check_interval = 2s;
constexpr int64_t min_bulk_growth_bytes = 64 * kibibyte;  // In that interval.
// Each scan seeks in every sorted run and starts its readahead anew.
constexpr size_t max_scan_size_bytes = 8 * mebibyte;
constexpr size_t max_size_divisor = 64;
constexpr size_t cache_bytes_per_worker = 32 * mebibyte;
constexpr size_t max_worker_count = 4;
constexpr size_t min_seek_distance_bytes = 128 * kibibyte;
constexpr size_t prefetch_group_size = 32;
constexpr Duration min_step_duration = 100us;
// At this rate loads take a large part of a core, and warming gets its greatest CPU share.
constexpr double max_backlog_loads_per_second = 8000;
// Beyond this multiple of the cache, most scanned rows would only be evicted again.
constexpr uint64_t max_led_size_ratio = 8;
constexpr Duration incoming_leader_timeout = 3s;
// No request waits for such a scan, but the cluster is unbalanced until it ends.
constexpr double leader_transfer_backlog = 0.7;

}  // namespace

CacheWarmer::CacheWarmer(StoreContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      executor_(context.runtime.create_executor("warming", max_worker_count,
                                                Runtime::JobPriority::Background)) {
  const auto is_key_served = [this, &context](std::string_view key) {
    const Route* route = context.router.get_routes().find_route(key);
    return !route || route->leader == NodeId{} || route->leader == context.get_node() ||
           incoming_leaders_.contains(route->descriptor.id);
  };
  context.cache.set_eviction_hints({context.options.get_key_group, is_key_served});
  if (context.options.on_cache_created)
    context.options.on_cache_created(context.reactor, context.cache);
  context.reactor.post([this] { spawn_task(check_replicas_periodically()); });
}

Task<> CacheWarmer::check_replicas_periodically() {
  while (true) {
    check_replicas();
    update_backlog();
    const bool is_busy =
        context_.cache.is_full() &&
        (context_.is_replaying() || context_.reactor.get_scheduler().has_interactive_load());
    co_await sleep_for(context_.reactor, is_busy ? busy_check_interval : idle_check_interval);
  }
}

void CacheWarmer::check_replicas() {
  const bool has_bulk_load_ended = detect_end_of_bulk_load() && context_.cache.is_full();
  // Without requests, all recent hits are those of the load.
  if (has_bulk_load_ended && !context_.reactor.get_scheduler().has_interactive_load())
    context_.cache.reset_eviction_statistics();
  absl::erase_if(incoming_leaders_,
                 [&](const auto& entry) { return entry.second < context_.reactor.get_time(); });
  uint64_t stored_size_bytes = 0;
  led_size_bytes_ = 0;
  for (Replica* replica : replicas_.list_replicas()) {
    stored_size_bytes += replica->get_size_bytes();
    if (replica->get_raft().is_leader()) {
      led_size_bytes_ += replica->get_size_bytes();
      const bool is_uncached = uncached_shards_.erase(replica->get_name().shard) > 0;
      if (is_uncached || has_bulk_load_ended) {
        queue_scan({.range = replica->get_descriptor().range, .is_awaited = is_uncached});
      }
    } else if (context_.cache.is_full() && is_served_remotely(*replica)) {
      uncached_shards_.insert(replica->get_name().shard);
    }
  }
  absl::erase_if(uncached_shards_, [&](ShardId shard) { return !replicas_.find_replica(shard); });
  context_.cache.set_stored_size(stored_size_bytes);
}

Task<> CacheWarmer::warm_shard(ShardId shard, Runtime::JobPriority priority) {
  mark_cold(shard);
  const bool is_paced = priority == Runtime::JobPriority::Background;
  Replica* replica = replicas_.find_replica(shard);
  Scan scan{.range = replica ? replica->get_descriptor().range : KeyRange{}, .is_paced = is_paced};
  for (; replica && scan.range.start < scan.range.end; replica = replicas_.find_replica(shard)) {
    const bool is_full = context_.cache.is_full();
    if (is_full && (is_paced || !context_.cache.has_free_space())) {
      uncached_shards_.insert(shard);
      break;
    }
    scan.skips_rarely_read_keys = is_full;
    scan.is_awaited = !is_paced || replica->get_raft().is_leader();
    co_await warm_first_rows(scan);
  }
  cold_shards_.erase(shard);
}

bool CacheWarmer::detect_end_of_bulk_load() {
  if (context_.reactor.get_time() < growth_check_time_ + growth_check_interval) return false;
  growth_check_time_ = context_.reactor.get_time();
  const storage::CacheStatistics& statistics = context_.cache.get_statistics();
  const int64_t previous_bytes = std::exchange(checked_bytes_, statistics.net_written_bytes);
  if (checked_bytes_ - previous_bytes > min_bulk_growth_bytes ||
      std::cmp_less(checked_bytes_ - loaded_bytes_, statistics.capacity_bytes / 4)) {
    return false;
  }
  loaded_bytes_ = checked_bytes_;
  return true;
}

bool CacheWarmer::is_served_remotely(Replica& replica) const {
  return !replica.get_raft().is_leader() && replica.get_raft().get_leader_node() != NodeId{} &&
         !incoming_leaders_.contains(replica.get_name().shard);
}

void CacheWarmer::prepare_for_leadership(ShardId shard) {
  const Replica* replica = replicas_.find_replica(shard);
  if (!replica || !replica->is_initialized()) return;
  incoming_leaders_[shard] = context_.reactor.get_time() + incoming_leader_timeout;
  const KeyRange& range = replica->get_descriptor().range;
  if (uncached_shards_.erase(shard) > 0) {
    queue_scan({.range = range, .is_awaited = false, .precedes_transfer = true});
  }
}

bool CacheWarmer::is_warm(ShardId shard) const {
  const Replica* replica = replicas_.find_replica(shard);
  if (!replica || !replica->is_initialized()) return true;
  const KeyRange& range = replica->get_descriptor().range;
  const auto overlaps_shard = [&](const Scan& scan) { return scan.range.overlaps(range); };
  return !is_cold(shard) && !uncached_shards_.contains(shard) &&
         std::ranges::none_of(queued_scans_, overlaps_shard) &&
         std::ranges::none_of(running_scans_, overlaps_shard);
}

void CacheWarmer::queue_scan(Scan scan) {
  if (std::ranges::count(queued_scans_, scan.range, &Scan::range) > 0) return;
  const auto position = scan.is_awaited ? std::ranges::find(queued_scans_, false, &Scan::is_awaited)
                                        : queued_scans_.end();
  queued_scans_.insert(position, std::move(scan));
  if (worker_count_ < get_max_worker_count()) spawn_task(run_queued_scans());
}

size_t CacheWarmer::get_max_worker_count() const {
  const size_t worker_count = context_.get_reactor_share(context_.options.cache_size_bytes) /
                              cache_bytes_per_worker /
                              (context_.cache.has_free_space() ? 1 : max_worker_count);
  return std::clamp<size_t>(worker_count, 1, max_worker_count);
}

Task<> CacheWarmer::run_queued_scans() {
  const auto should_warm = [this](std::string_view key) {
    const Route* route = context_.router.get_routes().find_route(key);
    const size_t capacity_bytes = context_.cache.get_statistics().capacity_bytes;
    Replica* replica = route ? replicas_.find_replica(route->descriptor.id) : nullptr;
    return replica && !is_served_remotely(*replica) &&
           (context_.cache.has_free_space() ||
            led_size_bytes_ / max_led_size_ratio < capacity_bytes);
  };
  ++worker_count_;
  while (!queued_scans_.empty() && worker_count_ <= get_max_worker_count()) {
    Scan scan = std::move(queued_scans_.front());
    queued_scans_.pop_front();
    if (!should_warm(scan.range.start)) continue;
    co_await warm_first_rows(scan);
    if (scan.range.start < scan.range.end) queued_scans_.push_front(std::move(scan));
  }
  --worker_count_;
}

Task<> CacheWarmer::warm_first_rows(Scan& scan) {
  CoreScheduler& scheduler = context_.reactor.get_scheduler();
  // A copy, because another thread advances `scan`.
  const auto running_scan = running_scans_.insert(running_scans_.end(), scan);
  update_backlog();
  const storage::CacheVersion version = context_.cache.get_version();
  ByteBuffer rows;
  Executor& executor = scan.is_paced ? executor_ : context_.scan_executor;
  const auto work_class = scan.is_paced ? std::optional(WorkClass::Warming) : std::nullopt;
  const absl::Status status =
      co_await context_.run_read_job(executor, work_class, [&] { return read_rows(scan, rows); });
  std::optional<std::string_view> outdated_key;
  for (ByteReader reader(rows.view()); status.ok() && !reader.empty() && !outdated_key;) {
    if (scan.is_paced) co_await scheduler.wait_for_turn(WorkClass::Warming);
    const MonotonicTime start_time = context_.reactor.get_time();
    co_await scheduler.run_step(WorkClass::Warming, [&] {
      // One step runs in each iteration. Its evictions, which follow it, take about as long again.
      const MonotonicTime now = context_.reactor.get_time();
      const auto duration = std::chrono::duration_cast<Duration>(
          (now - start_time) * scheduler.get_cpu_share(WorkClass::Warming, now) / 2);
      outdated_key = preload_rows(reader, std::max(duration, min_step_duration), version);
    });
  }
  // Skipping the key guarantees progress however frequent checkpoints are.
  if (outdated_key) scan.range.start = std::string(*outdated_key) + '\0';
  scan.size_divisor = std::clamp<size_t>(
      outdated_key ? scan.size_divisor * 2 : scan.size_divisor - 1, 1, max_size_divisor);
  running_scans_.erase(running_scan);
}

// Warming delays requests too, so it is only as urgent as the loads that it can end.
void CacheWarmer::update_backlog() {
  const MonotonicTime now = context_.reactor.get_time();
  if (const std::chrono::duration<double> elapsed = now - load_sample_time_;
      elapsed >= busy_check_interval) {
    const uint64_t load_count = context_.cache.get_statistics().load_count;
    loads_per_second_ =
        static_cast<double>(load_count - std::exchange(sampled_load_count_, load_count)) /
        elapsed.count();
    load_sample_time_ = now;
  }
  double backlog = 0;
  for (const Scan& scan : running_scans_) {
    if (scan.is_awaited)
      backlog = std::max(backlog, loads_per_second_ / max_backlog_loads_per_second);
    if (scan.precedes_transfer) backlog = std::max(backlog, leader_transfer_backlog);
  }
  // The log grows until the followers of a restarted node are warm.
  if (context_.is_replaying() && !cold_shards_.empty()) backlog = 1;
  context_.reactor.get_scheduler().set_backlog(WorkClass::Warming, backlog);
}

absl::Status CacheWarmer::read_rows(Scan& scan, ByteBuffer& rows) const {
  const StoreOptions& options = context_.options;
  const size_t max_size_bytes =
      std::min(context_.get_reactor_share(options.cache_size_bytes) / 48, max_scan_size_bytes) /
      scan.size_divisor;
  const auto skip_keys = scan.skips_rarely_read_keys ? options.skip_rarely_read_keys : nullptr;
  const KeyRange range{std::exchange(scan.range.start, scan.range.end), scan.range.end};
  rows.reserve(max_size_bytes + (max_size_bytes / 8));
  size_t visited_bytes = 0;
  size_t skipped_bytes = 0;  // Since the last row.
  const auto add_row = [&](std::string_view key, std::string_view value) {
    if (rows.size() > max_size_bytes || visited_bytes > max_scan_size_bytes / scan.size_divisor) {
      scan.range.start = key;
      return false;
    }
    visited_bytes += key.size() + value.size();
    // A split turns the first key of a shard into a header.
    const bool may_skip = !std::exchange(scan.is_at_shard_start, false) && skip_keys;
    if (std::optional<std::string> next_key = may_skip ? skip_keys(key) : std::nullopt) {
      skipped_bytes += key.size() + value.size();
      if (skipped_bytes < min_seek_distance_bytes) return true;
      scan.range.start = *std::move(next_key);
      return false;
    }
    skipped_bytes = 0;
    rows.append_string(key);
    rows.append_string(value);
    return true;
  };
  return context_.engine.create_snapshot()->scan(range, add_row);
}

std::optional<std::string_view> CacheWarmer::preload_rows(ByteReader& rows, Duration duration,
                                                          storage::CacheVersion version) {
  const Duration end_time = context_.reactor.read_thread_cpu_time() + duration;
  do {
    boost::container::static_vector<std::string_view, prefetch_group_size> keys;
    boost::container::static_vector<std::string_view, prefetch_group_size> values;
    while (!rows.empty() && keys.size() < prefetch_group_size) {
      keys.push_back(rows.read_string());
      values.push_back(rows.read_string());
    }
    context_.cache.prefetch({keys.data(), keys.size()});
    for (size_t index = 0; index < keys.size(); ++index) {
      if (!context_.cache.preload(keys[index], values[index], version)) return keys[index];
    }
  } while (!rows.empty() && context_.reactor.read_thread_cpu_time() < end_time);
  return std::nullopt;
}

}  // namespace hivegraph::kv
