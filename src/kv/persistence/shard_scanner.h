#pragma once

#include <deque>

#include "kv/persistence/checkpointer.h"
#include "kv/persistence/scan_queue.h"
#include "storage/range_reader.h"

namespace hivegraph::kv {

// A replica as an engine snapshot holds it.
struct StoredReplica {
  ReplicaRecord record;
  std::string machine_state;
};

// Leaves `record.state` absent if the engine has no initialized replica of `shard`. Blocks.
absl::StatusOr<StoredReplica> read_stored_replica(const storage::EngineSnapshot& snapshot,
                                                  ShardId shard);

// Replaces `rows` with about `size_bytes` of the first keys and values of `range`, each with a
// length prefix, and removes them from `range`.
absl::Status read_first_rows(const storage::EngineSnapshot& snapshot, size_t size_bytes,
                             KeyRange& range, ByteBuffer& rows);

// A replica's records and keys as of one point in its log.
struct ReplicaSnapshot : StoredReplica {
  std::shared_ptr<const storage::EngineSnapshot> rows;  // Valid within the shard's range.
};

// The operations that read a shard's keys in order. They merge the cache with the engine. Each uses
// its `replica`, which must be initialized, only until it first suspends.
class ShardScanner {
 public:
  ShardScanner(StoreContext& context, ReplicaSet& replicas, Checkpointer& checkpointer);

  // The result is valid if the replica has served throughout, and nullopt if it is damaged or gone,
  // or after a refusal has been sent.
  Task<std::optional<ScanResult>> scan_keys(Replica& replica, ScanOptions options);
  Task<ShardMeasurement> measure_shard(ShardId shard, Duration delay);
  // Returns a checksum of the keys as they are now, or nullopt if the replica is damaged or gets
  // split, merged or replaced.
  Task<std::optional<uint64_t>> compute_checksum(Replica& replica);
  // Returns the replica as it is now. If its unsaved values are too large to copy, it returns the
  // replica as of a new checkpoint. `record.state` is absent if the replica gets split, merged or
  // replaced.
  Task<ReplicaSnapshot> create_snapshot(Replica& replica);

 private:
  using SnapshotPointer = storage::RangeReader::SnapshotPointer;

  Task<std::optional<ScanResult>> run_admitted_scan(Replica& replica, ScanOptions options);
  // Whether the replica that had this descriptor and cache generation still owns all of its keys.
  bool is_replica_unchanged(const ShardDescriptor& descriptor,
                            storage::CacheGeneration generation) const;
  // Passes each key of the replica in `digests`, with the digest of its value, to `visit` on
  // another thread. Returns false if the replica is damaged or gets split, merged or replaced.
  Task<bool> scan_digests(Replica& replica, WorkClass work_class, Task<SnapshotPointer> digests,
                          absl::FunctionRef<void(std::string_view, uint64_t)> visit);
  // Lets the measurements that wait share one sweep of the cache.
  Task<> run_measurement_batches();
  Task<SnapshotPointer> add_to_batch(KeyRange range);

  StoreContext& context_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  storage::RangeReader reader_;
  ScanQueue scan_queue_;
  bool is_measuring_ = false;
  std::deque<Callback<>> queued_measurements_;
  std::vector<KeyRange> batch_ranges_;
  std::vector<Callback<SnapshotPointer>> batch_waiters_;
};

}  // namespace hivegraph::kv
