// Reads a store that its node no longer runs on, as a source for a forced recovery.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "kv/persistence/shard_logs.h"
#include "kv/replica/records.h"
#include "kv/replica/retained_log.h"
#include "runtime/runtime.h"
#include "storage/log.h"

namespace hivegraph::kv {

// A replica that no longer applies entries.
struct RetiredReplica {
  ShardDescriptor descriptor;
  ReplicaRecord record;  // Initialized.
  std::string machine_state;
  raft::Position committed;  // Set by RetiredStore::add_replica().
};

// The blocks of a RetainedLog, which stay readable if it is discarded.
struct ExportedLog {
  ShardId shard{};
  storage::Spool* spool = nullptr;  // Only its reactor may use it.
  std::vector<storage::Spool::Block> blocks;
};

// Some or all replicas of one store, which can also be the current one.
struct RetiredStore {
  std::vector<RetiredReplica> replicas;
  ShardLogs logs;  // Can include shards that a replica has yet to split off.
  std::shared_ptr<storage::Engine> engine;
  // Holds the replicas' keys. If it is null, the engine does.
  std::shared_ptr<const storage::EngineSnapshot> snapshot;
  // Only Store::export_replicas() sets these two.
  std::vector<ExportedLog> retained_logs;
  std::set<ShardId> divergent_shards;  // Their logged history has given way to another.

  // Also adds its entries to `logs`.
  void add_replica(RetiredReplica replica);
  // Returns the replicas that overlap `range`, with the entries of their records and
  // `other_entries`.
  RetiredStore select_replicas(const KeyRange& range, std::vector<LoggedEntry> other_entries) const;
};

// Like storage::Log::salvage_records(), for a log that is not open.
absl::Status salvage_retired_log(FileSystem& file_system, const storage::LogOptions& options,
                                 storage::ReplayFunction replay);

// Returns the checkpointed replicas, whose records have no entries. `logs` has only the entries of
// the checkpoint; salvage_retired_log() reads the later ones. Blocks.
absl::StatusOr<RetiredStore> read_retired_replicas(Runtime& runtime,
                                                   const std::shared_ptr<storage::Engine>& engine,
                                                   const storage::LogOptions& log_options,
                                                   const std::string& change_directory);

}  // namespace hivegraph::kv
