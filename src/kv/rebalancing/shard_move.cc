#include "kv/rebalancing/shard_move.h"

#include "base/codec.h"
#include "base/containers.h"
#include "kv/replica/transfer_protocol.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {
namespace {

// It starts again if a transfer is still in progress.
constexpr Duration catch_up_timeout = 2min;
constexpr Duration transfer_catch_up_timeout = 1s;
constexpr raft::Index max_transfer_lag_entry_count = 16;
// Placement starts no other action for the shard meanwhile, so it then gets a partly cold leader.
constexpr Duration warming_timeout = 20s;
constexpr Duration warming_poll_interval = 20ms;
constexpr Duration warming_call_timeout = 1s;

// Starts or continues the prefetch on `node`. Returns true also if `node` does not answer.
Task<bool> poll_warming(OperationRunner& runner, NodeId node) {
  return runner.await_result<bool>([&runner, node](Callback<bool> on_result) {
    StoreContext& context = runner.get_context();
    const ReplicaName& name = runner.get_replica().get_name();
    context.endpoint.call({node, name.lane}, message_types::warming_request,
                          encode(WarmingRequest{name.shard}), warming_call_timeout,
                          rpc::Channel::Bulk,
                          [on_result = std::move(on_result)](const auto& response) mutable {
                            on_result(!response.ok() || decode_trusted<bool>(*response));
                          });
  });
}

// Returns the first member among `nodes` that does not lag, or zero. Placement prefers that leader.
NodeId find_first_current_member(OperationRunner& runner, const std::vector<NodeId>& nodes) {
  const std::vector<NodeId> lagging_nodes = runner.list_lagging_nodes();
  for (const raft::Member& member : runner.get_replica().get_raft().get_configuration().members) {
    const NodeId node = member.peer.node;
    if (contains(nodes, node) && !contains(lagging_nodes, node)) return node;
  }
  return NodeId{};
}

Task<bool> wait_for_configuration(OperationRunner& runner) {
  return runner.wait_until([&replica = runner.get_replica()] {
    return !replica.get_raft().is_configuration_changing() &&
           replica.get_raft().get_configuration() == replica.get_descriptor().configuration;
  });
}

Task<absl::Status> wait_for_learners(OperationRunner& runner) {
  const raft::Raft& raft = runner.get_replica().get_raft();
  const raft::Index start_index = raft.get_commit_index();
  const auto is_transferring = [&log = runner.get_replica().get_retained_log()] {
    return log && log->transfer_count > 0;
  };
  absl::Status status;
  const auto has_result = [&] {
    status = absl::OkStatus();
    for (const auto& [peer, role] : raft.get_configuration().members) {
      if (role != raft::MemberRole::Learner) continue;
      if (runner.get_context().endpoint.is_peer_down(peer.node) && !is_transferring()) {
        status = absl::FailedPreconditionError(fmt::format("node {} is down", peer.node));
        return true;
      }
      // A quarantined voter could not take part in the joint quorum.
      if (raft.get_counted_index(peer.replica) < start_index ||
          contains(runner.list_lagging_nodes(), peer.node)) {
        status = absl::FailedPreconditionError("a new replica did not catch up");
      }
    }
    return status.ok();
  };
  while (!co_await runner.wait_until(has_result, catch_up_timeout) && is_transferring()) {
  }
  co_return status;
}

std::vector<NodeId> select_non_voters(const raft::Configuration& configuration,
                                      std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId node) {
    const raft::Member* member = configuration.find_member(node);
    return member && member->role != raft::MemberRole::Learner;
  });
  return nodes;
}

Task<absl::Status> validate_new_members(OperationRunner& runner, std::vector<NodeId> new_nodes) {
  const ValidateMembers& validate = runner.get_context().validate_members;
  if (!validate || new_nodes.empty()) co_return absl::OkStatus();
  co_return co_await runner.await_result<absl::Status>([&](Callback<absl::Status> on_done) {
    spawn_task(validate(runner.get_replica().get_descriptor(), new_nodes), std::move(on_done));
  });
}

}  // namespace

Task<> warm_successor(OperationRunner& runner, NodeId node) {
  const StoreContext& context = runner.get_context();
  // After a cold start, waiting would only prolong the imbalance and warm the shard twice.
  if (node == context.get_node() || !runner.get_replica().find_rows()->is_warm()) co_return;
  const MonotonicTime deadline = context.reactor.get_time() + warming_timeout;
  while (!co_await poll_warming(runner, node) && context.reactor.get_time() < deadline) {
    co_await runner.sleep_for(warming_poll_interval);
  }
}

bool has_learner(const raft::Configuration& configuration) {
  return std::ranges::count(configuration.members, raft::MemberRole::Learner, &raft::Member::role) >
         0;
}

Task<absl::Status> change_replicas(OperationRunner& runner, std::vector<NodeId> nodes,
                                   std::vector<ReplicaId> expected_voters) {
  std::ranges::sort(nodes);
  if (nodes.empty() || std::ranges::adjacent_find(nodes) != nodes.end()) {
    co_return absl::InvalidArgumentError("nodes must be a non-empty list without duplicates");
  }
  raft::Raft& raft = runner.get_replica().get_raft();
  const std::vector<ReplicaId> voters = list_voter_replicas(raft.get_configuration());
  const std::vector<NodeId> new_nodes = select_non_voters(raft.get_configuration(), nodes);
  const bool is_complete = new_nodes.empty() && voters.size() == nodes.size();
  if (!is_complete && !expected_voters.empty() && voters != expected_voters) {
    co_return absl::FailedPreconditionError(
        fmt::format("another move has changed the replicas of shard {}",
                    runner.get_replica().get_name().shard));
  }
  CO_RETURN_IF_ERROR(co_await validate_new_members(runner, new_nodes));
  CO_RETURN_IF_ERROR(co_await remove_learners(runner, nodes));
  for (const NodeId node : nodes) {
    if (raft.get_configuration().find_member(node)) continue;
    CO_RETURN_IF_ERROR(raft.add_learner(node));
    co_await wait_for_configuration(runner);
  }
  if (raft.get_configuration().members.size() == nodes.size() &&
      !has_learner(raft.get_configuration())) {
    co_return absl::OkStatus();
  }
  CO_RETURN_IF_ERROR(co_await wait_for_learners(runner));
  const bool remains_voter = contains(nodes, runner.get_context().get_node());
  const NodeId successor = remains_voter ? NodeId{} : find_first_current_member(runner, nodes);
  if (successor != NodeId{}) {
    co_await warm_successor(runner, successor);
    CO_RETURN_IF_ERROR(co_await wait_for_learners(runner));
  }
  CO_RETURN_IF_ERROR(co_await validate_new_members(runner, new_nodes));
  CO_RETURN_IF_ERROR(co_await wait_for_learners(runner));

  // The end of a learner's quarantine discards all acknowledgments for one round trip.
  ptrdiff_t lagging_count = 0;
  const auto has_current_majority = [&] {
    lagging_count = std::ranges::count_if(runner.list_lagging_nodes(),
                                          [&](NodeId node) { return contains(nodes, node); });
    return 2 * lagging_count < std::ssize(nodes);
  };
  if (!co_await runner.wait_until(has_current_majority, transfer_catch_up_timeout)) {
    co_return absl::FailedPreconditionError(
        fmt::format("{} of the {} nodes are down or lagging", lagging_count, nodes.size()));
  }
  CO_RETURN_IF_ERROR(raft.change_voters(nodes, successor));
  co_await wait_for_configuration(runner);
  co_return absl::OkStatus();
}

Task<absl::Status> remove_learners(OperationRunner& runner, std::vector<NodeId> retained_nodes) {
  raft::Raft& raft = runner.get_replica().get_raft();
  const auto members = raft.get_configuration().members;
  for (const auto& [peer, role] : members) {
    if (role != raft::MemberRole::Learner || contains(retained_nodes, peer.node)) continue;
    CO_RETURN_IF_ERROR(raft.remove_learner(peer.node));
    co_await wait_for_configuration(runner);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> transfer_leadership(OperationRunner& runner, NodeId node) {
  if (node == runner.get_context().get_node()) co_return absl::OkStatus();
  if (contains(runner.list_lagging_nodes(), node)) {
    co_return absl::FailedPreconditionError(fmt::format("node {} is down or lagging", node));
  }
  raft::Raft& raft = runner.get_replica().get_raft();
  // The shard pauses until the target holds the whole log, so it serves while that catches up.
  co_await runner.wait_until(
      [&] {
        const raft::Member* target = raft.get_configuration().find_member(node);
        return !target ||
               raft.get_match_index(target->peer.replica) + max_transfer_lag_entry_count >=
                   raft.get_commit_index();
      },
      transfer_catch_up_timeout);
  CO_RETURN_IF_ERROR(raft.transfer_leadership(node));
  co_await runner.wait_until([&] { return !raft.is_transferring_leadership(); });
  co_return absl::FailedPreconditionError(fmt::format("node {} did not take over", node));
}

NodeId choose_successor(OperationRunner& runner) {
  const raft::Raft& raft = runner.get_replica().get_raft();
  const std::vector<NodeId> lagging_nodes = runner.list_lagging_nodes();
  std::vector<NodeId> candidates;
  for (const auto& [peer, role] : raft.get_configuration().members) {
    if ((role == raft::MemberRole::Voter || role == raft::MemberRole::IncomingVoter) &&
        peer.node != runner.get_context().get_node() && !contains(lagging_nodes, peer.node) &&
        !raft.has_refused_transfer(peer.node)) {
      candidates.push_back(peer.node);
    }
  }
  if (candidates.empty()) return NodeId{};
  return candidates[runner.get_context().reactor.generate_random() % candidates.size()];
}

void hand_over_leadership(OperationRunner& runner) {
  raft::Raft& raft = runner.get_replica().get_raft();
  if (raft.is_transferring_leadership()) return;
  const NodeId successor = choose_successor(runner);
  if (successor != NodeId{}) raft.transfer_leadership(successor).IgnoreError();
}

}  // namespace hivegraph::kv
