#pragma once

#include "graph/graph_options.h"
#include "kv/store_options.h"

namespace hivegraph::legacy {

// Lets a store keep the graph and KV key spaces in its write-back cache, and apply the commands
// that store versions 1 to 6 logged for them.
void add_store_formats(const graph::GraphOptions& graph_options, kv::StoreOptions& options);

}  // namespace hivegraph::legacy
