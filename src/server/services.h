#pragma once

#include "cluster/node.h"
#include "graph/graph_service.h"
#include "kv/key_value_service.h"
#include "server/authenticator.h"

namespace hivegraph::server {

class Monitor;

// What the command handlers of one reactor use.
struct Services {
  Reactor& reactor;
  cluster::Node& node;
  graph::GraphService& graph;
  kv::KeyValueService key_values;
  Authenticator& authenticator;
  Monitor* monitor;  // Null in the simulator, which sends no INFO.

  const cluster::ClusterView& get_view() const { return node.get_view(reactor.get_index()); }
  cluster::Administration& get_administration() const {
    return node.get_administration(reactor.get_index());
  }
};

}  // namespace hivegraph::server
