#include "cluster/placement/action_executor.h"

#include "base/logging.h"
#include "cluster/placement/load_tracker.h"
#include "cluster/placement/reserved_moves.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

// From this NodeCondition::pressure on, a cold leader serves a shard better than the slow one.
constexpr double min_urgent_pressure = 3;

// The source of a repair can be dead, and its load does not matter.
bool reserves_source(const PlacementAction& action) {
  return action.kind != ActionKind::RepairReplica;
}

StatusTask reserve_nodes(PeerClient& peer_client, PlacementAction action,
                         const kv::ShardStatus& status, ShardWeight weight, LeaderOffer offer) {
  if (action.target == NodeId{}) co_return absl::OkStatus();
  const bool is_transfer = action.is_leader_transfer();
  const ShardId shard = status.route.descriptor.id;
  const Reservation addition{.shard = shard,
                             .weight = weight,
                             .role = {.is_voter = true, .is_leader = is_transfer},
                             .needs_snapshot = !is_transfer,
                             .size_bytes = status.size_bytes,
                             .leader_offer = is_transfer ? offer : LeaderOffer{},
                             .is_repair = action.kind == ActionKind::RepairReplica};
  CO_ASSIGN_OR_RETURN(const GroupLoad target,
                      co_await peer_client.call_peer(action.target, reserve_method, addition));
  if (!reserves_source(action)) co_return absl::OkStatus();
  const Reservation removal{shard, weight, {.is_voter = is_transfer}};
  CO_ASSIGN_OR_RETURN(const GroupLoad source,
                      co_await peer_client.call_peer(action.source, reserve_method, removal));
  const double gain =
      is_transfer
          ? compute_gain(source.leaders, target.leaders, weight.lane, weight.get_leader_weight())
          : compute_gain(source.replicas, target.replicas, weight.lane, weight.replica_weight);
  const bool is_balancing =
      action.kind == ActionKind::BalanceLeader || action.kind == ActionKind::BalanceReplica;
  if (gain > 0 || !is_balancing) co_return absl::OkStatus();
  co_return absl::ResourceExhaustedError("another action has corrected the imbalance");
}

StatusTask change_shard(ShardClient& shard_client, PlacementAction action,
                        kv::ShardDescriptor shard, bool warms_target) {
  if (action.is_leader_transfer()) {
    log_debug("transferring the leadership of shard {} to node {}", shard.id, action.target);
    return shard_client.transfer_leadership(shard, action.target, warms_target);
  }
  log_info("{} shard {}: moving a replica from node {} to node {}",
           action.kind == ActionKind::RepairReplica ? "repairing" : "balancing", shard.id,
           action.source, action.target);
  return shard_client.change_voters(shard, replace_voter(shard, action.source, action.target));
}

}  // namespace

StatusTask execute_action(PeerClient& peer_client, ShardClient& shard_client,
                          PlacementAction action, PlacementShard shard, LeaderOffer offer) {
  const kv::ShardDescriptor& descriptor = shard.status.route.descriptor;
  if (action.kind == ActionKind::Split) {
    co_return co_await shard_client.split_at_key(descriptor, compute_middle_key(descriptor.range));
  }
  absl::Status status =
      co_await reserve_nodes(peer_client, action, shard.status, shard.weight, offer);
  const bool is_urgent = offer.is_evacuation && offer.source_pressure >= min_urgent_pressure;
  if (status.ok())
    status = co_await change_shard(shard_client, action, descriptor, /*warms_target=*/!is_urgent);
  for (const NodeId node : {action.target, reserves_source(action) ? action.source : NodeId{}}) {
    if (node == NodeId{}) continue;
    spawn_and_ignore_result(
        peer_client.call_peer(node, release_method, {descriptor.id, status.ok()}));
  }
  co_return status;
}

StatusTask try_merge(PeerClient& peer_client, ShardClient& shard_client, kv::ShardStatus left) {
  const kv::ShardDescriptor& descriptor = left.route.descriptor;
  CO_ASSIGN_OR_RETURN(const kv::ShardStatus right,
                      co_await shard_client.describe_shard(descriptor.range.end));
  if (!should_merge(left, right)) {
    co_return absl::FailedPreconditionError("the following shard is too large or busy");
  }
  log_info("merging shard {} into shard {}", right.route.descriptor.id, descriptor.id);
  co_return co_await align_and_merge(peer_client, shard_client, descriptor, right.route.descriptor);
}

}  // namespace hivegraph::cluster
