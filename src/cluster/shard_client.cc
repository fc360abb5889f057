#include "cluster/shard_client.h"
#include "base/containers.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {

namespace {

constexpr Duration operation_timeout = 10s;
constexpr Duration merge_retry_interval = 50ms;
constexpr int max_merge_attempt_count = 10;

}  // namespace

ResultTask<kv::ShardStatus> ShardClient::run_shard_operation(kv::ShardDescriptor shard,
                                                             kv::AdminRequest request) {
  request.epoch = shard.epoch;
  Duration timeout = operation_timeout;
  if (request.operation == kv::AdminOperation::ChangeReplicas ||
      request.operation == kv::AdminOperation::TransferLeader ||
      request.operation == kv::AdminOperation::CompareReplicas) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await describe_shard(shard.range.start));
    timeout = get_replica_change_timeout(status.size_bytes);
  }
  const MonotonicTime deadline = reactor_.get_time() + timeout;
  co_return co_await await_callback<absl::StatusOr<kv::ShardStatus>>([&](auto on_done) {
    kv::send_admin_request(router_, shard.range.start, request, deadline, std::move(on_done));
  });
}

StatusTask get_outcome(ResultTask<kv::ShardStatus> operation) {
  co_return (co_await operation).status();
}

ResultTask<kv::ShardStatus> ShardClient::describe_shard(std::string key) {
  return run_shard_operation({.range = {.start = std::move(key)}}, {});
}

StatusTask ShardClient::compare_checksums(kv::ShardDescriptor shard) {
  return get_outcome(
      run_shard_operation(std::move(shard), {.operation = kv::AdminOperation::CompareReplicas}));
}

StatusTask ShardClient::change_voters(kv::ShardDescriptor shard, std::vector<NodeId> voters) {
  kv::AdminRequest request{.operation = kv::AdminOperation::ChangeReplicas,
                           .nodes = std::move(voters),
                           .expected_voters = kv::list_voter_replicas(shard.configuration)};
  return get_outcome(run_shard_operation(std::move(shard), std::move(request)));
}

StatusTask ShardClient::transfer_leadership(kv::ShardDescriptor shard, NodeId target,
                                            bool warms_target) {
  return get_outcome(
      run_shard_operation(std::move(shard), {.operation = kv::AdminOperation::TransferLeader,
                                             .nodes = {target},
                                             .warms_target = warms_target}));
}

StatusTask ShardClient::split_at_key(kv::ShardDescriptor shard, std::string split_key) {
  return get_outcome(run_shard_operation(std::move(shard), {.operation = kv::AdminOperation::Split,
                                                            .split_key = std::move(split_key)}));
}

StatusTask ShardClient::merge_following_shard(kv::ShardDescriptor left) {
  // The following shard's new replicas learn shortly after a move that it has completed.
  for (int attempt_count = 1;; ++attempt_count) {
    const absl::Status status =
        co_await get_outcome(run_shard_operation(left, {.operation = kv::AdminOperation::Merge}));
    const bool may_retry = absl::IsAborted(status) || absl::IsFailedPrecondition(status);
    if (!may_retry || attempt_count == max_merge_attempt_count) co_return status;
    co_await sleep_for(reactor_, merge_retry_interval);
  }
}

}  // namespace hivegraph::cluster
