#pragma once

#include "kv/persistence/checkpointer.h"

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

// The operations that read a shard's keys in order, which only the engine can do.
class ShardScanner {
 public:
  ShardScanner(StoreContext& context, Checkpointer& checkpointer)
      : context_(context), checkpointer_(checkpointer) {}

  // The result is valid if the replica has served throughout, and nullopt if it is damaged.
  Task<std::optional<ScanResult>> scan_keys(ShardId shard, ScanOptions options);
  Task<ShardMeasurement> measure_shard(ShardId shard, Duration max_delay);
  // Returns a checksum of `range` as it is now, or nullopt if a checkpoint cannot start at once
  // or the keys are damaged.
  Task<std::optional<uint64_t>> compute_checksum(KeyRange range);

 private:
  StoreContext& context_;
  Checkpointer& checkpointer_;
};

}  // namespace hivegraph::kv
