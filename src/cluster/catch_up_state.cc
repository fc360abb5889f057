#include "cluster/catch_up_state.h"

#include "base/containers.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {

CatchUpState assess_catch_up(const ClusterStatus& status, NodeId node,
                             const CatchUpState& previous) {
  const auto self = std::ranges::find(status.nodes, node,
                                      [](const NodeStatus& other) { return other.record.id; });
  if (self == status.nodes.end()) return {.has_unchecked_shard = true};
  const auto is_predecessor = [&](NodeId voter) {
    const NodeRecord* record = status.view.find_node(voter);
    return record && record->is_replaced && self->record.replaces(*record);
  };
  const auto is_removed = [&](NodeId voter) {
    const NodeRecord* record = status.view.find_node(voter);
    return record && record->state == NodeState::Removed;
  };
  CatchUpState state{.replaying_replica_count = self->replaying_replica_count};
  for (const ShardReport& shard : status.shards) {
    const ShardId id = shard.status.route.descriptor.id;
    const std::vector<NodeId> voters = list_voters(shard.status.route.descriptor);
    bool is_lagging = false;
    if (std::ranges::any_of(voters, is_predecessor)) {
      // Without another voter there is nothing to copy, and no replica that a restart could cost.
      is_lagging = shard.is_available || !std::ranges::all_of(voters, is_removed);
    } else if (contains(voters, node)) {
      is_lagging = shard.is_available ? contains(shard.status.lagging_nodes, node)
                                      : previous.lagging_shards.contains(id);
    } else {
      continue;
    }
    if (is_lagging) state.lagging_shards.insert(id);
    state.has_unchecked_shard |= !shard.is_available;
  }
  return state;
}

}  // namespace hivegraph::cluster
