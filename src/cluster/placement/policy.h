// Decides, without I/O, how one node changes the shards that it leads. See journal/placement.md.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/placement/node_load.h"
#include "kv/shard_admin.h"

namespace hivegraph::cluster {

// In ascending order of the urgency to move replicas away.
enum class NodeHealth : uint8_t {
  Healthy,
  Suspect,  // Starting, stopping or unreachable for a short time. Keeps its replicas, gets none.
  Leaving,
  Dead,
};

struct PlacementNode {
  std::string failure_domain;
  NodeHealth health = NodeHealth::Suspect;
  NodeLoad load;
};

struct PlacementShard {
  kv::ShardStatus status;
  ShardWeight weight;
  // The directory has the descriptor. Otherwise further moves could make the shard unreachable.
  bool is_published = true;
  // A sub-partition whose snapshot could still carry the recent write state of its parent.
  bool is_recently_split = false;
};

struct PlacementInput {
  NodeId self{};
  uint32_t replication_factor = 3;
  size_t cluster_reactor_count = 1;  // Of the active nodes.
  bool is_balancing_enabled = true;
  size_t max_action_count = 0;
  double max_leader_cost = 0;  // The sum of get_leader_cost() over `shards` that a slow node keeps.
  absl::btree_map<NodeId, PlacementNode> nodes;  // Every voter, and the candidate targets.
  std::vector<PlacementShard> shards;            // Led by `self`, with no change in progress.
};

enum class ActionKind : uint8_t {
  RepairReplica,  // A zero source adds a replica, and a zero target removes one.
  BalanceReplica,
  RestoreLeader,  // To the first voter.
  BalanceLeader,
  BalanceSpreadLeaders,  // Evens out the totals of all spread groups, and leaves its own as even.
  EvacuateLeader,        // From a slow node.
  Split,
};

struct PlacementAction {
  ActionKind kind{};
  size_t shard_index = 0;  // In PlacementInput::shards.
  NodeId source{};
  NodeId target{};

  bool is_leader_transfer() const {
    return kind == ActionKind::RestoreLeader || kind == ActionKind::BalanceLeader ||
           kind == ActionKind::BalanceSpreadLeaders || kind == ActionKind::EvacuateLeader;
  }
  bool operator==(const PlacementAction&) const = default;
};

struct PlacementPlan {
  std::vector<PlacementAction> actions;  // At most one for each shard.
  bool needs_more_candidates = false;    // A repair has no target among the nodes.
};

// How much work its leadership gives a node. Even an idle shard counts.
inline double get_leader_cost(const kv::ShardStatus& shard) {
  return 1 + shard.requests_per_second;
}

// Also applies the planned actions to the loads in `input`.
PlacementPlan plan_placement(PlacementInput& input);

// Whether `left` is small enough that the status of the following shard is worth fetching.
bool is_merge_candidate(const PlacementShard& left, const ShardWeight& right_weight,
                        size_t cluster_reactor_count);
bool should_merge(const kv::ShardStatus& left, const kv::ShardStatus& right);

}  // namespace hivegraph::cluster
