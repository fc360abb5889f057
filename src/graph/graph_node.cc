#include "graph/graph_node.h"

#include "graph/service/reactor_service.h"
#include "graph/shard/graph_state_machine.h"
#include "kv/key_value_state_machine.h"

namespace hivegraph::graph {

struct GraphNode::ReactorState {
  // Shared, because the state machines can outlive this object.
  std::shared_ptr<ReactorMemory> memory = std::make_shared<ReactorMemory>();
  std::unique_ptr<ReactorContext> context;
  std::unique_ptr<LeaderContext> leader_context;
  std::unique_ptr<GraphService> service;
};

GraphNode::GraphNode(size_t reactor_count, const GraphOptions& options)
    : options_(options), reactors_(reactor_count) {
  HIVEGRAPH_CHECK(options.min_indexed_link_count >= 4 && options.min_indexed_link_count <= 32768,
                  "min_indexed_link_count must be in [4, 32768], got {}",
                  options.min_indexed_link_count);
  HIVEGRAPH_CHECK(options.read_sampling_period > 0 && options.fetches_per_second_per_relay > 0,
                  "read_sampling_period and fetches_per_second_per_relay must be positive");
}

GraphNode::~GraphNode() = default;

kv::StateMachineFactory GraphNode::get_state_machine_factory() {
  return [this](kv::Shard& shard) {
    const ReactorState& state = reactors_.at(shard.get_reactor().get_index());
    return std::make_unique<GraphStateMachine>(shard, options_, state.leader_context, state.memory);
  };
}

kv::StateMachineFactory GraphNode::get_key_value_factory() {
  return [this](kv::Shard& shard) {
    const ReactorState& state = reactors_.at(shard.get_reactor().get_index());
    return kv::create_recording_state_machine(
        shard, std::make_unique<ShardChanges>(
                   shard, state.leader_context,
                   std::shared_ptr<ChangeTotals>(state.memory, &state.memory->changes)));
  };
}

GraphService& GraphNode::create_service(Reactor& reactor, kv::Router& router,
                                        rpc::Endpoint& endpoint) {
  ReactorState& state = reactors_.at(reactor.get_index());
  state.context =
      std::make_unique<ReactorContext>(options_, reactors_.size(), reactor, router, endpoint);
  state.leader_context = std::make_unique<LeaderContext>(*state.context, *state.memory);
  state.service = create_reactor_service(*state.context);
  return *state.service;
}

GraphService& GraphNode::get_service(size_t reactor_index) {
  return *reactors_.at(reactor_index).service;
}

std::vector<std::string> get_initial_split_keys(size_t shard_count) {
  std::vector<std::string> keys;
  for (size_t index = 1; index < shard_count; ++index) {
    const Section section(get_partition_start(index, shard_count), EdgeType{}, SectionKind::Index);
    keys.emplace_back(section.get_start_key());
  }
  return keys;
}

std::string get_spread_group(const KeyRange& range) {
  if (find_stored_partition(range.start)) return "changes";
  if (range.start.size() != position_key_size_bytes) return {};
  return range.start.substr(0, section_key_size_bytes);
}

}  // namespace hivegraph::graph
