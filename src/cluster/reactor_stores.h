#pragma once

#include <functional>
#include <vector>
#include "kv/node_store.h"
#include "runtime/task.h"

namespace hivegraph::cluster {

// The stores of all reactors, as the node's first reactor uses them.
struct ReactorStores {
  Runtime& runtime;
  kv::NodeStore& node_store;

  kv::Router& get_router() { return node_store.get_store(0).get_router(); }
  // Runs `visit` on each reactor in turn.
  Task<> visit_stores(std::function<void(kv::Store&)> visit);
  Task<std::vector<kv::ShardStatus>> list_local_replicas();
};

}  // namespace hivegraph::cluster
