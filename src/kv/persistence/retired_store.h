// Reads a store that its node no longer runs on, as a source for a forced recovery.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kv/replica/records.h"
#include "runtime/runtime.h"
#include "storage/log.h"

namespace hivegraph::kv {

struct RetiredReplica {
  ShardDescriptor descriptor;
  ReplicaRecord record;  // Initialized, and without an unapplied split or merge.
  std::string machine_state;
  std::shared_ptr<storage::Engine> engine;  // Holds its keys.
};

// Returns the checkpointed replicas with the entries that precede the first damage in the log.
// Blocks.
absl::StatusOr<std::vector<RetiredReplica>> read_retired_replicas(
    Runtime& runtime, const std::shared_ptr<storage::Engine>& engine,
    const storage::LogOptions& log_options, const std::string& change_directory);

// Adds the keys of `replica` to `batch`. Blocks.
absl::Status copy_retired_keys(const RetiredReplica& replica, storage::BatchWriter& batch);

}  // namespace hivegraph::kv
