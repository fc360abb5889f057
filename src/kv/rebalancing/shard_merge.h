// Merges two adjacent shards whose replicas share nodes and reactors, by two-phase commit:
//
// 1. The left shard logs BeginMerge and waits until all its replicas hold it.
// 2. The right shard logs Freeze, stops serving, and answers once all its replicas hold that entry.
// 3. The left shard logs CommitMerge. Each left replica that applies it brings the right replica
//    of its reactor up to the Freeze entry and absorbs it.
//
// If step 1 or 2 fails, or a new leader finds the merge undecided, the left shard logs AbortMerge
// and unfreezes the right one. The right shard never decides by itself.
#pragma once

#include "kv/rebalancing/operation_runner.h"

namespace hivegraph::kv {

// Operations of the left shard.
Task<absl::Status> merge_following_shard(OperationRunner& runner);
Task<absl::Status> abort_merge(OperationRunner& runner);

// Operations of the right shard. `nodes` are those of the left shard, sorted.
Task<absl::Status> freeze_shard(OperationRunner& runner, std::vector<NodeId> nodes);
Task<absl::Status> unfreeze_shard(OperationRunner& runner);

}  // namespace hivegraph::kv
