// Reads a store that its node no longer runs on, as a source for a forced recovery.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "kv/replica/records.h"
#include "runtime/runtime.h"
#include "storage/log.h"

namespace hivegraph::kv {

// A replica that no longer applies entries.
struct RetiredReplica {
  ShardDescriptor descriptor;
  ReplicaRecord record;  // Initialized, and without an unapplied split or merge.
  std::string machine_state;
  std::shared_ptr<storage::Engine> engine;  // Holds its keys.
  // The intact entries that follow the first of its log records that is damaged.
  std::map<raft::Index, raft::Entry> detached_entries;
};

// Returns the checkpointed replicas with their intact entries in the log. Blocks.
absl::StatusOr<std::vector<RetiredReplica>> read_retired_replicas(
    Runtime& runtime, const std::shared_ptr<storage::Engine>& engine,
    const storage::LogOptions& log_options, const std::string& change_directory);

}  // namespace hivegraph::kv
