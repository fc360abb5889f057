#include "kv/rebalancing/shard_merge.h"

#include "kv/rebalancing/shard_move.h"

namespace hivegraph::kv {
namespace {

// Bounds how long a slow replica can keep the right shard frozen.
constexpr Duration replication_timeout = 250ms;
constexpr Duration request_timeout = 1s;
constexpr Duration unfreeze_retry_delay = 20ms;

Task<absl::StatusOr<ShardStatus>> call_right_shard(OperationRunner& runner, AdminRequest request) {
  StoreContext& context = runner.get_context();
  co_return co_await runner.await_result<absl::StatusOr<ShardStatus>>([&](auto on_done) {
    send_admin_request(context.router, runner.get_replica().get_descriptor().range.end, request,
                       context.reactor.get_time() + request_timeout, std::move(on_done));
  });
}

std::vector<NodeId> list_sorted_nodes(const ShardDescriptor& descriptor) {
  std::vector<NodeId> nodes;
  nodes.reserve(descriptor.configuration.members.size());
  for (const raft::Member& member : descriptor.configuration.members) {
    nodes.push_back(member.peer.node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

absl::Status check_participant(OperationRunner& runner, const std::vector<NodeId>& other_nodes) {
  const ShardState& state = runner.get_replica().get_state();
  if (list_sorted_nodes(state.descriptor) != other_nodes) {
    return absl::FailedPreconditionError("the two shards are on different nodes");
  }
  if (state.merge_phase != MergePhase::None || has_learner(state.descriptor.configuration) ||
      !runner.list_lagging_nodes().empty()) {
    return absl::FailedPreconditionError(
        fmt::format("shard {} is changing or has a lagging replica", state.descriptor.id));
  }
  return absl::OkStatus();
}

Task<absl::Status> commit_on_all_replicas(OperationRunner& runner, ControlCommand command) {
  const raft::Index index = co_await runner.commit_control(std::move(command));
  if (co_await runner.wait_until(
          [&] { return runner.get_replica().get_replicated_index() >= index; },
          replication_timeout)) {
    co_return absl::OkStatus();
  }
  co_return absl::FailedPreconditionError(
      fmt::format("shard {} has a lagging replica", runner.get_replica().get_name().shard));
}

// Returns the position of the right shard's Freeze entry.
Task<absl::StatusOr<raft::Position>> prepare_merge(OperationRunner& runner, ShardDescriptor right) {
  CO_RETURN_IF_ERROR(co_await commit_on_all_replicas(
      runner, {.kind = ControlKind::BeginMerge, .right_epoch = right.epoch}));
  const absl::StatusOr<ShardStatus> frozen =
      co_await call_right_shard(runner, {.operation = AdminOperation::Freeze,
                                         .epoch = right.epoch,
                                         .nodes = list_sorted_nodes(right)});
  CO_RETURN_IF_ERROR(frozen.status());
  co_return frozen->freeze_position;
}

}  // namespace

Task<absl::Status> merge_following_shard(OperationRunner& runner) {
  const ShardDescriptor& left = runner.get_replica().get_descriptor();
  if (left.range.end == get_key_space_range(left.range.start.front()).end) {
    co_return absl::FailedPreconditionError(
        fmt::format("shard {} is the last of its key space", left.id));
  }
  const absl::StatusOr<ShardStatus> right_status = co_await call_right_shard(runner, {});
  CO_RETURN_IF_ERROR(right_status.status());
  const ShardDescriptor& right = right_status->route.descriptor;
  if (right.lane != left.lane) {
    co_return absl::FailedPreconditionError(
        fmt::format("shards {} and {} belong to different reactors", left.id, right.id));
  }
  CO_RETURN_IF_ERROR(check_participant(runner, list_sorted_nodes(right)));

  const absl::StatusOr<raft::Position> freeze_position = co_await prepare_merge(runner, right);
  if (!freeze_position.ok()) {
    (co_await abort_merge(runner)).IgnoreError();  // The leader repeats it until it succeeds.
    co_return freeze_position.status();
  }
  co_await runner.commit_control({.kind = ControlKind::CommitMerge,
                                  .right_shard = right.id,
                                  .freeze_position = *freeze_position});
  co_return absl::OkStatus();
}

Task<absl::Status> abort_merge(OperationRunner& runner) {
  const ShardState& state = runner.get_replica().get_state();
  if (state.merge_phase == MergePhase::Preparing) {
    co_await runner.commit_control({.kind = ControlKind::AbortMerge});
  }
  const absl::StatusOr<ShardStatus> right_status = co_await call_right_shard(
      runner, {.operation = AdminOperation::Unfreeze, .epoch = state.merge_right_epoch});
  if (right_status.ok()) {
    co_await runner.commit_control({.kind = ControlKind::EndMerge});
  } else {
    co_await runner.sleep_for(unfreeze_retry_delay);
  }
  co_return right_status.status();
}

Task<absl::Status> freeze_shard(OperationRunner& runner, std::vector<NodeId> nodes) {
  CO_RETURN_IF_ERROR(check_participant(runner, nodes));
  co_return co_await commit_on_all_replicas(runner, {.kind = ControlKind::Freeze});
}

Task<absl::Status> unfreeze_shard(OperationRunner& runner) {
  co_await runner.commit_control({.kind = ControlKind::Unfreeze});
  co_return absl::OkStatus();
}

}  // namespace hivegraph::kv
