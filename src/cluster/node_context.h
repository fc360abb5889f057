#pragma once

#include <atomic>
#include "cluster/client_load.h"
#include "cluster/disk_headroom.h"
#include "cluster/node_options.h"
#include "cluster/node_record.h"
#include "cluster/slowness.h"
#include "runtime/runtime.h"

namespace hivegraph::cluster {

enum class NodePhase : uint8_t { Starting, Running, Draining };

// A node's configuration and state. The components of this layer run on `reactor`, the node's
// first, and each receives the lower layers that it needs separately.
struct NodeContext {
  const NodeOptions& options;
  Runtime& runtime;
  Reactor& reactor;
  NodeRecord self;  // As configured; the state is always Active.
  NodePhase phase = NodePhase::Starting;
  std::atomic<bool> is_serving = false;
  std::atomic<bool> is_stopping = false;  // See Node::announce_shutdown().
  std::atomic<Slowness> slowness = Slowness::None;
  ClientLoad client_load{runtime.get_reactor_count()};
  DiskHeadroom disk_headroom;
  std::atomic<uint64_t> superseded_history_count = 0;  // See DataDirectory.
  uint64_t superseded_log_tail_count = 0;
  bool was_data_directory_empty = false;  // When this process started.
  // The store was restored, so its cache of the metadata can be newer than the metadata shard.
  bool has_restored_cache = false;
};

}  // namespace hivegraph::cluster
