#pragma once

#include "cluster/node_context.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

// Makes the stores avoid leadership while the node is stopping or slow. Call it from any thread
// after either has changed.
inline void publish_candidacy(NodeContext& context, ReactorStores& stores) {
  for (size_t index = 0; index < context.runtime.get_reactor_count(); ++index) {
    context.runtime.get_reactor(index).post(
        [&context, &store = stores.node_store.get_store(index)] {
          store.set_leadership_avoided(context.is_stopping || context.slowness != Slowness::None);
        });
  }
}

}  // namespace hivegraph::cluster
