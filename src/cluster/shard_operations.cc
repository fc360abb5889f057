#include "cluster/shard_operations.h"

#include "cluster/node_context.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration operation_timeout = 10s;
constexpr Duration merge_retry_interval = 50ms;
constexpr int max_merge_attempt_count = 10;

ResultTask<kv::ShardStatus> run_shard_operation(NodeContext& context, kv::ShardDescriptor shard,
                                                kv::AdminRequest request) {
  request.epoch = shard.epoch;
  Duration timeout = operation_timeout;
  if (request.operation == kv::AdminOperation::ChangeReplicas ||
      request.operation == kv::AdminOperation::CompareReplicas) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await describe_shard(context, shard.range.start));
    timeout = get_replica_change_timeout(status.size_bytes);
  }
  const MonotonicTime deadline = context.reactor.get_time() + timeout;
  co_return co_await await_callback<absl::StatusOr<kv::ShardStatus>>([&](auto on_done) {
    kv::send_admin_request(context.get_router(), shard.range.start, request, deadline,
                           std::move(on_done));
  });
}

StatusTask get_outcome(ResultTask<kv::ShardStatus> operation) {
  co_return (co_await operation).status();
}

}  // namespace

std::vector<NodeId> list_voters(const kv::ShardDescriptor& shard) {
  std::vector<NodeId> voters;
  voters.reserve(shard.configuration.members.size());
  for (const raft::Member& member : shard.configuration.members) {
    if (member.role != raft::MemberRole::Learner) voters.push_back(member.peer.node);
  }
  return voters;
}

std::vector<NodeId> replace_voter(const kv::ShardDescriptor& shard, NodeId source, NodeId target) {
  std::vector<NodeId> voters = list_voters(shard);
  std::erase(voters, source);
  if (target != NodeId{}) voters.push_back(target);
  return voters;
}

bool has_majority(const kv::ShardDescriptor& shard, absl::FunctionRef<bool(NodeId)> is_selected) {
  const auto has_majority_with = [&](raft::MemberRole joint_role) {
    int margin = 0;
    for (const raft::Member& member : shard.configuration.members) {
      if (member.role != raft::MemberRole::Voter && member.role != joint_role) continue;
      margin += is_selected(member.peer.node) ? 1 : -1;
    }
    return margin > 0;
  };
  return has_majority_with(raft::MemberRole::IncomingVoter) &&
         has_majority_with(raft::MemberRole::OutgoingVoter);
}

ResultTask<kv::ShardStatus> describe_shard(NodeContext& context, std::string key) {
  return run_shard_operation(context, {.range = {.start = std::move(key)}}, {});
}

StatusTask compare_checksums(NodeContext& context, kv::ShardDescriptor shard) {
  return get_outcome(run_shard_operation(context, std::move(shard),
                                         {.operation = kv::AdminOperation::CompareReplicas}));
}

StatusTask change_voters(NodeContext& context, kv::ShardDescriptor shard,
                         std::vector<NodeId> voters) {
  return get_outcome(run_shard_operation(
      context, std::move(shard),
      {.operation = kv::AdminOperation::ChangeReplicas, .nodes = std::move(voters)}));
}

StatusTask transfer_leadership(NodeContext& context, kv::ShardDescriptor shard, NodeId target) {
  return get_outcome(
      run_shard_operation(context, std::move(shard),
                          {.operation = kv::AdminOperation::TransferLeader, .nodes = {target}}));
}

StatusTask split_at_key(NodeContext& context, kv::ShardDescriptor shard, std::string split_key) {
  return get_outcome(run_shard_operation(
      context, std::move(shard),
      {.operation = kv::AdminOperation::Split, .split_key = std::move(split_key)}));
}

StatusTask align_and_merge(NodeContext& context, kv::ShardDescriptor left,
                           kv::ShardDescriptor right) {
  if (!std::ranges::is_permutation(list_voters(left), list_voters(right))) {
    CO_RETURN_IF_ERROR(co_await change_voters(context, right, list_voters(left)));
  }
  // The new replicas of `right` learn shortly after the move that it has completed.
  for (int attempt_count = 1;; ++attempt_count) {
    const absl::Status status = co_await get_outcome(
        run_shard_operation(context, left, {.operation = kv::AdminOperation::Merge}));
    if (!absl::IsFailedPrecondition(status) || attempt_count == max_merge_attempt_count) {
      co_return status;
    }
    co_await sleep_for(context.reactor, merge_retry_interval);
  }
}

}  // namespace hivegraph::cluster
