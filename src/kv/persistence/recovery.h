#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "kv/persistence/shard_scanner.h"

namespace hivegraph::kv {

// The replicas of a node as its disk holds them.
struct RecoveredState {
  absl::btree_map<ShardId, StoredReplica> replicas;
  Tombstones tombstones;
  bool has_copy_flag = false;
  absl::btree_map<ShardId, ShardDescriptor> ancestors;     // See ShardLineage.
  absl::flat_hash_map<ShardId, std::string> effect_items;  // See EffectLog.
  size_t log_size_bytes = 0;  // The memory of the entries and effects that came from the log.
};

// Moves the contents of the change files in `directory` into the engine. It holds about
// `memory_bytes` of them at a time, or one group if that is more. If `lost_shards` is not null,
// it receives the shards that need a damaged file, in place of an error. Blocks.
absl::Status ingest_change_files(Runtime& runtime, storage::Engine& engine,
                                 const std::string& directory, size_t memory_bytes = 8 * mebibyte,
                                 std::vector<ShardId>* lost_shards = nullptr);

// Call it after ingest_change_files(). Blocks.
absl::StatusOr<RecoveredState> read_checkpoints(storage::Engine& engine);

// Returns DataLoss if an earlier write of the replica is missing.
absl::Status replay_write(LogRecord write, RecoveredState& state);

// Adds the Raft writes or effects of one record of the shared log, except those that a checkpoint
// includes.
absl::Status replay_log_record(std::string_view bytes, RecoveredState& state);

}  // namespace hivegraph::kv
