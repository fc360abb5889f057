#include "cluster/shard_client.h"
#include "base/containers.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {

namespace {

constexpr Duration operation_timeout = 10s;
constexpr Duration merge_retry_interval = 50ms;
constexpr Duration outcome_poll_interval = 50ms;
constexpr int max_merge_attempt_count = 10;

// Whether `current` shows the effect of `request` on `original`.
bool shows_change(const kv::Route& current, const kv::ShardDescriptor& original,
                  const kv::AdminRequest& request) {
  const kv::ShardDescriptor& shard = current.descriptor;
  if (!request.split_key.empty()) {
    return shard.id != original.id && shard.range.start == request.split_key;
  }
  if (shard.id != original.id) return false;
  switch (request.operation) {
    case kv::AdminOperation::Split:
      return shard.range.end < original.range.end;
    case kv::AdminOperation::Merge:
      return shard.range.end > original.range.end;
    case kv::AdminOperation::ChangeReplicas:
      return !shard.configuration.is_joint() &&
             std::ranges::is_permutation(list_voters(shard), request.nodes);
    case kv::AdminOperation::TransferLeader:
      return current.leader == request.nodes.front();
    default:
      return false;
  }
}

}  // namespace

ResultTask<kv::ShardStatus> ShardClient::send_request(std::string key, kv::AdminRequest request,
                                                      MonotonicTime deadline) {
  co_return co_await await_callback<absl::StatusOr<kv::ShardStatus>>([&](auto on_done) {
    kv::send_admin_request(router_, key, request, deadline, std::move(on_done));
  });
}

StatusTask ShardClient::run_shard_operation(kv::ShardDescriptor shard, kv::AdminRequest request) {
  using enum kv::AdminOperation;
  request.epoch = shard.epoch;
  CO_ASSIGN_OR_RETURN(const auto initial, co_await describe_shard(shard.range.start));
  const bool copies_no_data = request.operation == Split || request.operation == Merge;
  const MonotonicTime deadline =
      reactor_.get_time() +
      (copies_no_data ? operation_timeout : get_replica_change_timeout(initial.size_bytes));
  const absl::Status status =
      (co_await send_request(shard.range.start, request, deadline)).status();
  const bool is_outcome_known = !absl::IsUnknown(status) && !absl::IsUnavailable(status);
  if (is_outcome_known || request.operation == CompareReplicas) co_return status;

  const std::string key = request.split_key.empty() ? shard.range.start : request.split_key;
  while (reactor_.get_time() < deadline) {
    const absl::StatusOr<kv::ShardStatus> current = co_await send_request(key, {}, deadline);
    if (current.ok() && shows_change(current->route, shard, request)) co_return absl::OkStatus();
    if (!current.ok() || !current->is_changing) break;
    co_await sleep_for(reactor_, outcome_poll_interval);
  }
  co_return absl::UnknownError(status.message());
}

ResultTask<kv::ShardStatus> ShardClient::describe_shard(std::string key) {
  co_return co_await send_request(std::move(key), {}, reactor_.get_time() + operation_timeout);
}

StatusTask ShardClient::compare_checksums(kv::ShardDescriptor shard) {
  return run_shard_operation(std::move(shard), {.operation = kv::AdminOperation::CompareReplicas});
}

StatusTask ShardClient::change_voters(kv::ShardDescriptor shard, std::vector<NodeId> voters) {
  kv::AdminRequest request{.operation = kv::AdminOperation::ChangeReplicas,
                           .nodes = std::move(voters),
                           .expected_voters = kv::list_voter_replicas(shard.configuration)};
  return run_shard_operation(std::move(shard), std::move(request));
}

StatusTask ShardClient::transfer_leadership(kv::ShardDescriptor shard, NodeId target,
                                            bool warms_target) {
  return run_shard_operation(std::move(shard), {.operation = kv::AdminOperation::TransferLeader,
                                                .nodes = {target},
                                                .warms_target = warms_target});
}

StatusTask ShardClient::split_at_key(kv::ShardDescriptor shard, std::string split_key) {
  return run_shard_operation(std::move(shard), {.operation = kv::AdminOperation::Split,
                                                .split_key = std::move(split_key)});
}

StatusTask ShardClient::merge_following_shard(kv::ShardDescriptor left) {
  bool may_have_applied = false;
  // The following shard's new replicas learn shortly after a move that it has completed.
  for (int attempt_count = 1;; ++attempt_count) {
    const absl::Status status =
        co_await run_shard_operation(left, {.operation = kv::AdminOperation::Merge});
    if (status.ok()) co_return status;
    may_have_applied |= absl::IsUnknown(status);
    const bool may_retry =
        absl::IsAborted(status) || absl::IsFailedPrecondition(status) || absl::IsUnknown(status);
    if (!may_retry || attempt_count == max_merge_attempt_count) {
      co_return may_have_applied ? absl::UnknownError(status.message()) : status;
    }
    co_await sleep_for(reactor_, merge_retry_interval);
  }
}

}  // namespace hivegraph::cluster
