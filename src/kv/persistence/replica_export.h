// Presents replicas of the current store as sources of a forced recovery or of remnants.
#pragma once

#include <vector>

#include "kv/persistence/retired_store.h"
#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// False also for a damaged replica whose history has given way to another.
bool is_recovery_source(const Replica& replica);

// Returns a store without replicas. It has the entries that the right halves of splits had logged
// before a restart, if those splits have not been replayed.
RetiredStore export_detached_logs(ReplicaSet& replicas);

// For an initialized replica.
void export_replica(Replica& replica, RetiredStore& store);

// See Store::export_replicas().
RetiredStore export_recovery_sources(ReplicaSet& replicas, const std::vector<KeyRange>& ranges);

}  // namespace hivegraph::kv
