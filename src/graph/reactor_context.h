#pragma once

#include "graph/graph_options.h"
#include "graph/graph_service.h"
#include "kv/routing/router.h"

namespace hivegraph::graph {

// What the service and the shard leaders of one reactor share.
struct ReactorContext {
  GraphOptions options;
  size_t reactor_count;
  Reactor& reactor;
  kv::Router& router;
  rpc::Endpoint& endpoint;
  GraphStatistics statistics;
};

}  // namespace hivegraph::graph
