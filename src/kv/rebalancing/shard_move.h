// The operations that change which nodes hold or lead a shard.
#pragma once

#include <vector>

#include "kv/rebalancing/operation_runner.h"

namespace hivegraph::kv {

bool has_learner(const raft::Configuration& configuration);

// Returns once `node` has cached what it would serve as the leader, does not answer, or times out.
// It changes nothing, so it can run beside an operation.
Task<> warm_successor(OperationRunner& runner, NodeId node);

// Makes `nodes` the voters. New ones catch up as learners first. See AdminRequest::expected_voters.
Task<absl::Status> change_replicas(OperationRunner& runner, std::vector<NodeId> nodes,
                                   std::vector<ReplicaId> expected_voters);

Task<absl::Status> remove_learners(OperationRunner& runner, std::vector<NodeId> retained_nodes);

// Returns only if `node` leads already or the transfer has failed.
Task<absl::Status> transfer_leadership(OperationRunner& runner, NodeId node);

// Returns a random other voter that is not down or lagging and has refused no transfer, or zero.
NodeId choose_successor(OperationRunner& runner);

// Starts a transfer to the successor, whatever other operation is in progress.
void hand_over_leadership(OperationRunner& runner);

}  // namespace hivegraph::kv
