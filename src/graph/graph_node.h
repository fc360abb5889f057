#pragma once

#include <memory>
#include <string>
#include <vector>

#include "graph/graph_options.h"
#include "graph/graph_service.h"
#include "kv/routing/router.h"
#include "kv/state_machine.h"

namespace hivegraph::graph {

// The graph layer of one node. Construct it before the key-value layer, which needs its state
// machine factory, and destroy it after the runtime has stopped and before the runtime is
// destroyed. It may be destroyed before or after the key-value layer.
class GraphNode {
 public:
  GraphNode(size_t reactor_count, const GraphOptions& options);
  ~GraphNode();

  const GraphOptions& get_options() const { return options_; }

  // For the key space `key_space_prefix`.
  kv::StateMachineFactory get_state_machine_factory();

  // For the key space kv::user_key_prefix, whose shards take part in the change stream.
  kv::StateMachineFactory get_key_value_factory();

  // Call it once for each reactor, before a replica of that reactor serves.
  GraphService& create_service(Reactor& reactor, kv::Router& router, rpc::Endpoint& endpoint);
  GraphService& get_service(size_t reactor_index);

 private:
  struct ReactorState;

  GraphOptions options_;
  std::vector<ReactorState> reactors_;
};

// Returns the `shard_count` - 1 keys that divide the graph key space evenly, in ascending order.
std::vector<std::string> get_initial_split_keys(size_t shard_count);

// Identifies the list or edge index inside which `range` starts, so that its sub-partitions can be
// placed on different nodes. The partitions of the change stream are such a group too. Returns an
// empty string if `range` starts between lists.
std::string get_spread_group(const KeyRange& range);

}  // namespace hivegraph::graph
