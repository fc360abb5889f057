#pragma once

#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Answers a request of ReadKind::Digest later, unless the replica stops serving first.
void start_digest_scan(ShardState& state, const kv::Request& received);

}  // namespace hivegraph::graph
