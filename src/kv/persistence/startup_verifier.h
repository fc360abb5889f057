#pragma once

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Verifies the delta chunks and page tables that the replicas have now, and has the slice store
// mark the damaged ones. A follower reads neither until its next rewrite or scrub, so files that
// were lost while its node was down could otherwise go unnoticed until the other replicas are
// damaged too.
Task<> verify_recovered_slices(StoreContext& context, ReplicaSet& replicas);

}  // namespace hivegraph::kv
