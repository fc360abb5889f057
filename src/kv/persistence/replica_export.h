// Presents replicas of the current store as sources of a forced recovery or of remnants.
#pragma once

#include <vector>

#include "kv/persistence/checkpointer.h"
#include "kv/persistence/retired_store.h"

namespace hivegraph::kv {

// False also for a damaged replica whose history has given way to another.
bool is_recovery_source(const Replica& replica);

// Returns a store without replicas. It has the entries that the right halves of splits had logged
// before a restart, if those splits have not been replayed. `engine` must outlive it.
RetiredStore export_detached_logs(storage::Engine& engine, ReplicaSet& replicas);

// For an initialized replica. The engine has its keys only after a checkpoint.
void export_replica(Replica& replica, RetiredStore& store);

// See Store::export_replicas() and Store::create_replica_snapshot().
RetiredStore export_recovery_sources(storage::Engine& engine, ReplicaSet& replicas,
                                     const std::vector<KeyRange>& ranges);
Task<RetiredStore> export_with_snapshot(storage::Engine& engine, ReplicaSet& replicas,
                                        Checkpointer& checkpointer, KeyRange range);

}  // namespace hivegraph::kv
