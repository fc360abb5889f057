// The work of a run's passes at one shard's leader.
//
// The rows of a run are fixed once its last partition has finished, and of the links to one target
// the oldest stays. So every write of a pass follows from those rows alone, and can be repeated,
// reordered or delayed until the next fence. A row that calls for a write is deleted only after it.
#pragma once

#include "base/lifetime.h"
#include "graph/bulk/bulk_messages.h"
#include "graph/reactor_context.h"
#include "graph/shard/shard_state.h"
#include "graph/shard/split_policy.h"

namespace hivegraph::graph {

// A longer forward list is finished in pages of this size, with lookups in its index.
inline size_t get_max_short_list_size(const GraphOptions& options) {
  return size_t{64} * options.min_indexed_link_count;
}

// Returns the reply to a fence of `type`.
StepReply describe_shard(const ShardState& state, EdgeType type);

// Starts a RunPass, FinishLongList or LookUpIndex request, and replies later unless `lifetime`
// ends.
void start_shard_pass(ShardState& state, ReactorContext& context, SplitPolicy& split_policy,
                      const Lifetime& lifetime, const kv::Request& request);

}  // namespace hivegraph::graph
