#pragma once

#include <deque>

#include "kv/persistence/scan_queue.h"
#include "kv/replica/replica_set.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {

// The operations that read a shard's rows in order, in short steps of its reactor. Each uses its
// `replica`, which must be initialized, only until it first suspends.
class ShardScanner {
 public:
  ShardScanner(StoreContext& context, ReplicaSet& replicas);

  // The result is valid if the replica has served throughout, and nullopt if it is damaged or gone,
  // or after a refusal has been sent.
  Task<std::optional<ScanResult>> scan_keys(Replica& replica, ScanOptions options);
  // Returns a checksum of the rows as they are now, or nullopt if they are damaged. It does not
  // depend on their pages and deltas, which differ between replicas.
  Task<std::optional<uint64_t>> compute_checksum(Replica& replica);

 private:
  // Returns null unless an undamaged leader of `shard` holds `range`.
  slices::ShardRows* find_leader_rows(ShardId shard, const KeyRange& range) const;
  Task<std::optional<ScanResult>> run_admitted_scan(ShardId shard, const ScanOptions& options);
  Task<absl::StatusOr<uint64_t>> hash_rows(const slices::ShardImage& image);

  StoreContext& context_;
  ReplicaSet& replicas_;
  ScanQueue scan_queue_;
  // A running checksum holds a slice's deltas in memory, so only the first of these runs.
  std::deque<Callback<>> queued_checksums_;
};

}  // namespace hivegraph::kv
