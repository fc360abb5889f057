#pragma once

#include <memory>

#include "cluster/administration.h"
#include "cluster/client_load.h"
#include "cluster/cluster_view.h"
#include "cluster/node_options.h"
#include "kv/node_store.h"
#include "rpc/transport.h"
#include "runtime/runtime.h"

namespace hivegraph::cluster {

// One node of a cluster: its store, peer transport, membership and placement. The result of a call
// that takes a `reactor_index` belongs to that reactor.
class Node {
 public:
  virtual ~Node() = default;

  virtual NodeId get_id() const = 0;

  virtual kv::Store& get_store(size_t reactor_index) = 0;
  kv::Router& get_router(size_t reactor_index) { return get_store(reactor_index).get_router(); }
  virtual rpc::Endpoint& get_endpoint(size_t reactor_index) = 0;
  virtual Administration& get_administration(size_t reactor_index) = 0;

  // Takes no lock. The result is valid until the calling callback returns to its reactor.
  virtual const ClusterView& get_view(size_t reactor_index) const = 0;

  // Whether the node is a member of a cluster, has started its replicas and is not shutting down.
  // Thread-safe. Requests may be routed as soon as the view has a cluster ID.
  virtual bool is_serving() const = 0;
  virtual Slowness get_slowness() const = 0;
  virtual ClientLoad& get_client_load() = 0;
  virtual uint64_t get_superseded_history_count() const = 0;  // See DataDirectory. Thread-safe.

  // Thread-safe.
  virtual rpc::TransportStatistics get_transport_statistics() const = 0;

  // The node keeps serving, but `status` and `ok-to-stop` no longer count on it. Thread-safe.
  virtual void announce_shutdown() = 0;
  // Hands over every leadership, then stops the runtime with an OK status. Thread-safe.
  virtual void shut_down() = 0;
};

// Opens the data directory and assembles a node, which starts when `runtime` runs. Blocks. Destroy
// the node after the runtime has stopped and before the runtime is destroyed.
//
// An empty or damaged store is replaced by an empty one with a new identity, and the replicas of an
// outdated one are quarantined. Either can need a restart: if this function returns Aborted or the
// runtime stops with it, create a new runtime and call this function again.
absl::StatusOr<std::unique_ptr<Node>> open_node(Runtime& runtime, NodeOptions options);

}  // namespace hivegraph::cluster
