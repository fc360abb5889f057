// Reads a store that its node no longer runs on, as a source for a forced recovery.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kv/persistence/shard_logs.h"
#include "kv/replica/records.h"
#include "runtime/runtime.h"
#include "storage/log.h"

namespace hivegraph::kv {

// A replica that no longer applies entries.
struct RetiredReplica {
  ShardDescriptor descriptor;
  ReplicaRecord record;  // Initialized.
  std::string machine_state;
};

// Some or all replicas of one store, which can also be the current one.
struct RetiredStore {
  std::vector<RetiredReplica> replicas;
  ShardLogs logs;  // Can include shards that a replica has yet to split off.
  std::shared_ptr<storage::Engine> engine;
  // Holds the replicas' keys. If it is null, the engine does.
  std::shared_ptr<const storage::EngineSnapshot> snapshot;

  // Also adds its entries to `logs`.
  void add_replica(RetiredReplica replica);
  // Returns the replicas that overlap `range`, with their own entries and `other_entries`.
  RetiredStore select_replicas(const KeyRange& range,
                               std::span<const LoggedEntry> other_entries) const;
};

// Returns the checkpointed replicas, and all intact entries of the log. Blocks.
absl::StatusOr<RetiredStore> read_retired_replicas(Runtime& runtime,
                                                   const std::shared_ptr<storage::Engine>& engine,
                                                   const storage::LogOptions& log_options,
                                                   const std::string& change_directory);

}  // namespace hivegraph::kv
