#pragma once

#include <memory>
#include <string>

#include "graph/bulk/bulk_run.h"
#include "graph/reactor_context.h"
#include "runtime/task.h"

namespace hivegraph::graph {

// Whether the cluster has work to do in `state`.
bool needs_driver(RunState state);

// Does the work of the run's state in all shards, and returns the update that ends this step. After
// a failure, that starts the state again. It gives up soon after `is_current` has expired.
Task<RunUpdate> drive_run_step(ReactorContext& context, EdgeType type, BulkRun run,
                               std::weak_ptr<void> is_current);

// Ends the closed `fence` of the shard of `key` if no driver will: a recovery or a restore has then
// rolled back that shard or the record. It makes one attempt.
Task<> reconcile_fence(ReactorContext& context, std::string key, EdgeType type, BulkFence fence);

}  // namespace hivegraph::graph
