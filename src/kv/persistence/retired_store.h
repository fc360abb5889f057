// Replicas that no longer run, as the source of a forced recovery or of remnants.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "kv/persistence/shard_logs.h"
#include "kv/replica/records.h"
#include "kv/replica/retained_log.h"
#include "runtime/task.h"
#include "slices/image_reader.h"
#include "storage/log.h"

namespace hivegraph::kv {

// A replica that no longer applies entries. It is initialized, and its record has no entries.
struct RetiredReplica : StoredReplica {
  ShardDescriptor descriptor;
  raft::Position last_position;  // Of its log.
  raft::Position committed;
  // The keys for which `rows` has lost rows. They were damaged, and have been left out of a copy.
  slices::ByFamily<slices::KeyRanges> lost_ranges;
};

// The blocks of a RetainedLog, which stay readable if it is discarded.
struct ExportedLog {
  ShardId shard{};
  storage::Spool* spool = nullptr;  // Only its reactor may use it.
  std::vector<storage::Spool::Block> blocks;
};

// Returns the entry of `shard` at `first`, and any number of the following ones of its term.
using EntryReader = std::function<Task<absl::StatusOr<std::vector<raft::Entry>>>(
    ShardId shard, raft::Position first)>;

// Some or all replicas of one store, which can also be the current one.
struct RetiredStore {
  std::vector<RetiredReplica> replicas;
  ShardLogs logs;  // Can include shards that a replica has yet to split off.
  // Holds the files of the replicas. If it is null, the directory of the current store does.
  std::shared_ptr<slices::SliceDirectory> directory;
  EntryReader read_outlined_entries;  // Required if `logs` has such entries.
  // Only Store::export_replicas() sets these two.
  std::vector<ExportedLog> retained_logs;
  std::set<ShardId> divergent_shards;  // Their logged history has given way to another.

  // Moves its entries to `logs`.
  void add_replica(StoredReplica replica);
  // Returns the replicas that overlap `range`, without any entries.
  RetiredStore select_replicas(const KeyRange& range) const;
};

// Like storage::Log::salvage_records(), for a log that is not open.
absl::Status salvage_retired_log(FileSystem& file_system, const storage::LogOptions& options,
                                 storage::ReplayFunction replay);

// Returns the replicas of the readable manifests in `slice_path`, and changes no file. `logs` has
// only the entries of the manifests; salvage_retired_log() reads the later ones. Blocks.
absl::StatusOr<RetiredStore> read_retired_replicas(Runtime& runtime, Executor& executor,
                                                   const std::string& slice_path,
                                                   const storage::LogOptions& log_options);

}  // namespace hivegraph::kv
