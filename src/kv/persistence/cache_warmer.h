#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <list>

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Fills the cache by scanning shards, which takes a fraction of the processor time of loading the
// same keys on demand. If the reactor's replicas fit in the cache, all of their keys are warmed.
// Otherwise a shard is warmed without its rarely read keys: before a planned leader transfer, after
// an election and after a bulk load. See journal/failover.md and journal/cache-policy.md.
class CacheWarmer {
 public:
  CacheWarmer(StoreContext& context, ReplicaSet& replicas);

  // For a replica that was recovered or installed from a snapshot.
  void mark_cold(ShardId shard) { cold_shards_.insert(shard); }
  bool is_cold(ShardId shard) const { return cold_shards_.contains(shard); }
  // The shard is cold until this returns. With Foreground, the work is not paced, and a follower's
  // shard is warmed like a leader's.
  Task<> warm_shard(ShardId shard, Runtime::JobPriority priority);
  // Defers the warming of a new replica until it is about to lead.
  void mark_uncached(ShardId shard) { uncached_shards_.insert(shard); }
  // Treats the follower like a leader for the next few seconds.
  void prepare_for_leadership(ShardId shard);
  // Whether no scan remains before the replica can lead without additional loads.
  bool is_warm(ShardId shard) const;

 private:
  struct Scan {
    KeyRange range;  // What remains to be read.
    bool skips_rarely_read_keys = true;
    bool is_paced = true;
    bool is_awaited = true;  // Requests miss the cache until it ends.
    bool precedes_transfer = false;
    bool is_at_shard_start = true;
    // A checkpoint invalidates the rows that are not yet cached, so each one shortens the reads.
    size_t size_divisor = 1;
  };

  Task<> check_replicas_periodically();
  void check_replicas();
  // Whether the data has stopped growing, after enough growth to have displaced much of the cache.
  bool detect_end_of_bulk_load();
  // Concurrent scans overlap their waits for the disk, but their buffers displace cached values.
  size_t get_max_worker_count() const;
  // Whether another node leads the shard, and is not about to transfer it to this one.
  bool is_served_remotely(Replica& replica) const;
  void queue_scan(Scan scan);
  Task<> run_queued_scans();
  // Caches the first rows of `scan.range`, and advances its start.
  Task<> warm_first_rows(Scan& scan);
  void update_backlog();
  absl::Status read_rows(Scan& scan, ByteBuffer& rows) const;
  // Consumes `rows` for about `duration`. Returns the first key that `version` is too old for.
  std::optional<std::string_view> preload_rows(ByteReader& rows, Duration duration,
                                               storage::CacheVersion version);

  StoreContext& context_;
  ReplicaSet& replicas_;
  Executor& executor_;  // Its own, because other background scans can queue for many seconds.
  absl::btree_set<ShardId> cold_shards_;
  absl::btree_set<ShardId> uncached_shards_;  // Followed while the data exceeds the cache.
  absl::btree_map<ShardId, MonotonicTime> incoming_leaders_;  // With their expiry times.
  std::list<Scan> queued_scans_;  // Awaited ones first. A shard can split before its turn.
  std::list<Scan> running_scans_;
  size_t worker_count_ = 0;
  double loads_per_second_ = 0;
  uint64_t sampled_load_count_ = 0;
  MonotonicTime load_sample_time_;
  uint64_t led_size_bytes_ = 0;
  // CacheStatistics::net_written_bytes after the last bulk load, and at `growth_check_time_`.
  int64_t loaded_bytes_ = 0;
  int64_t checked_bytes_ = 0;
  MonotonicTime growth_check_time_;
};

}  // namespace hivegraph::kv
