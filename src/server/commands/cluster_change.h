#pragma once

#include "kv/node_store.h"
#include "server/frontend/request.h"
#include "server/services.h"

namespace hivegraph::server {

// A cluster change carries no expiry, so it must not start while the node checks for a suspension.
// On false the handler must return, and it runs again unless its deadline has passed by then.
inline bool require_cluster_time(Request& request) {
  constexpr Duration poll_interval = 10ms;
  Services& services = request.get_services();
  if (services.node.get_store(services.reactor.get_index()).check_cluster_time()) return true;
  request.retain_arguments();
  run_after(services.reactor, poll_interval, [&request] { request.run_handler(); });
  return false;
}

}  // namespace hivegraph::server
