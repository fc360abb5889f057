// The newest links of many lists. See journal/list-queries.md.
#pragma once

#include "graph/graph_service.h"
#include "graph/service/query_limiter.h"
#include "kv/routing/router.h"

namespace hivegraph::graph {

// See GraphService::merge_lists. Each shard merges a batch of its lists, and the oldest link that
// can still enter the page bounds all later batches. Memory is linear in the sum of the vertex
// count and the limit.
void read_merge_page(kv::Router& router, QueryLimiter& limiter, const MergeRequest& request,
                     MonotonicTime deadline, ResultCallback<MergePage> on_done);

}  // namespace hivegraph::graph
