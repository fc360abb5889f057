// The outcome of an expired write whose reverse link is in a range with an unrepaired loss. Such a
// write can have been acknowledged. See journal/refusal-until-repair.md.
#pragma once

#include "graph/shard/shard_state.h"
#include "kv/routing/router.h"

namespace hivegraph::graph {

// Whether the range of `intent` has had a loss since the write began. The intent is then no
// evidence. It follows the reverse link, which keeps a copy of a whole cluster consistent.
bool precedes_own_loss(const ShardState& state, const Intent& intent);

// For the index entry of a split list. Returns false if an intact forward link shows that the
// write was never prepared, and so never committed. With `requires_proof`, a link with a loss
// that lacks the write counts so too. It waits for that link's own intent.
void check_forward_link(kv::Router& router, const Intent& intent, bool requires_proof,
                        MonotonicTime deadline, Callback<absl::StatusOr<bool>> on_done);

}  // namespace hivegraph::graph
