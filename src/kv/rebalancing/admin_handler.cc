#include "kv/rebalancing/admin_handler.h"

#include <absl/container/btree_set.h>

#include "base/codec.h"
#include "kv/rebalancing/shard_merge.h"
#include "kv/rebalancing/shard_move.h"

namespace hivegraph::kv {
namespace {

// Most operations take a few log syncs, so a request waits this long before it is refused as busy.
constexpr Duration busy_timeout = 100ms;
// A new leader first removes the learner of a move's earlier attempt.
constexpr Duration resent_move_busy_timeout = 5s;
constexpr Duration progress_query_interval = 2s;
constexpr Duration pending_comparison_timeout = 10s;
constexpr Duration checksum_retry_delay = 100ms;
constexpr int max_checksum_attempt_count = 200;

bool is_shard_change(AdminOperation operation) {
  return operation != AdminOperation::Describe && operation != AdminOperation::CompareReplicas;
}

}  // namespace

void AdminHandler::receive_request(const Request& request) {
  spawn_task(answer_request({request.responder, std::string(request.key), request.is_retry},
                            decode_trusted<AdminRequest>(request.payload)));
}

Task<void> AdminHandler::answer_request(PendingRequest pending, AdminRequest request) {
  const auto position = pending_requests_.insert(pending_requests_.end(), pending);
  // A refusal must not claim that an earlier attempt had no effect, unless every attempt is
  // invalid.
  const bool may_have_applied = pending.is_retry && is_shard_change(request.operation);
  const bool is_description = request.operation == AdminOperation::Describe;
  if (pending.is_retry && request.operation == AdminOperation::ChangeReplicas) {
    co_await runner_.wait_until([this] { return !runner_.is_busy(); }, resent_move_busy_timeout);
  }
  const absl::Status status = co_await execute_request(std::move(request));
  pending_requests_.erase(position);
  if (status.ok()) {
    ShardStatus reply = get_status();
    if (is_description) {
      reply.history = runner_.get_replica().get_raft().get_committed_history();
      reply.merged_histories = runner_.get_replica().get_state().merged_histories;
    }
    runner_.get_replica().send_reply(pending.responder, encode(reply));
  } else {
    runner_.get_replica().send_error(pending.responder,
                                     may_have_applied && !absl::IsInvalidArgument(status)
                                         ? absl::UnknownError(status.message())
                                         : status);
  }
}

Task<absl::Status> AdminHandler::execute_request(AdminRequest request) {
  using enum AdminOperation;
  if (request.operation == TransferLeader && request.warms_target && request.nodes.size() == 1) {
    co_await warm_successor(runner_, request.nodes[0]);
  }
  if (request.operation == CompareReplicas) CO_RETURN_IF_ERROR(co_await wait_for_catch_up());
  if (request.operation != Describe) {
    co_await runner_.wait_until([this] { return !runner_.is_busy(); }, busy_timeout);
  }
  const ShardState& state = runner_.get_replica().get_state();
  if (request.operation == Unfreeze && request.epoch < state.descriptor.epoch) {
    co_return absl::OkStatus();
  }
  if (request.epoch != 0 && request.epoch != state.descriptor.epoch) {
    co_return absl::FailedPreconditionError(fmt::format("shard {} has epoch {}, not {}",
                                                        state.descriptor.id, state.descriptor.epoch,
                                                        request.epoch));
  }
  if (state.merge_phase != MergePhase::None && request.operation != Describe &&
      request.operation != Unfreeze) {
    co_return absl::FailedPreconditionError(
        fmt::format("shard {} is part of a merge", state.descriptor.id));
  }
  switch (request.operation) {
    case Describe:
      co_return co_await confirm_leadership();
    case Split:
      co_return co_await runner_.run_operation(split_controller_.split_shard(request.split_key));
    case Merge:
      co_return co_await runner_.run_operation(merge_following_shard(runner_));
    case ChangeReplicas:
      co_return co_await runner_.run_operation(
          change_replicas(runner_, request.nodes, request.expected_voters));
    case TransferLeader:
      if (request.nodes.size() != 1) break;
      co_return co_await runner_.run_operation(transfer_leadership(runner_, request.nodes[0]));
    case CompareReplicas:
      co_return co_await runner_.run_operation(compare_replicas());
    case Freeze:
      co_return co_await runner_.run_operation(freeze_shard(runner_, request.nodes));
    case Unfreeze:
      co_return co_await runner_.run_operation(unfreeze_shard(runner_));
  }
  co_return absl::InvalidArgumentError("malformed administrative request");
}

Task<absl::Status> AdminHandler::confirm_leadership() {
  Replica& replica = runner_.get_replica();
  raft::Raft& raft = replica.get_raft();
  const raft::Index read_index = raft.get_commit_index();
  const uint64_t round = raft.start_read_round();
  co_await runner_.wait_until([&] {
    return raft.get_confirmed_read_round() >= round && replica.get_applied_index() >= read_index;
  });
  co_return absl::OkStatus();
}

Task<absl::Status> AdminHandler::compare_replicas() {
  const ShardDescriptor& descriptor = runner_.get_replica().get_descriptor();
  Reactor& reactor = runner_.get_context().reactor;
  const auto all_reports_satisfy = [&](const auto& predicate) {
    return std::ranges::all_of(descriptor.configuration.members, [&](const raft::Member& member) {
      return predicate(checksum_reports_[member.peer.node]);
    });
  };
  for (int attempt = 0; attempt < max_checksum_attempt_count; ++attempt) {
    const NodeId local_node = runner_.get_context().get_node();
    const PendingComparison pending = std::exchange(pending_comparison_, {});
    raft::Index index = pending.index;
    if (index == 0 || pending.epoch != descriptor.epoch || reactor.get_time() > pending.expiry) {
      index = co_await runner_.commit_control(
          {.kind = ControlKind::Checksum, .report_node = local_node});
    }
    const auto list_awaited_nodes = [&] {
      std::vector<NodeId> nodes;
      for (const auto& [peer, role] : descriptor.configuration.members) {
        if (checksum_reports_[peer.node].index != index) nodes.push_back(peer.node);
      }
      return nodes;
    };
    const absl::Status status = co_await wait_for_replicas(index, list_awaited_nodes);
    if (absl::IsAborted(status)) {
      pending_comparison_ = {index, descriptor.epoch,
                             reactor.get_time() + pending_comparison_timeout};
    }
    CO_RETURN_IF_ERROR(status);
    if (all_reports_satisfy([](const auto& report) { return report.checksum.has_value(); })) {
      const std::optional<uint64_t> expected = checksum_reports_[local_node].checksum;
      co_return all_reports_satisfy([&](const auto& report) { return report.checksum == expected; })
          ? absl::OkStatus()
          : absl::DataLossError(
                fmt::format("the replicas of shard {} differ at index {}", descriptor.id, index));
    }
    const auto jitter = static_cast<int64_t>(reactor.generate_random() % 100);
    co_await runner_.sleep_for(checksum_retry_delay * jitter / 50);
  }
  co_return make_missing_checksum_error();
}

// It is not an operation, because a repair can be what ends the lag.
Task<absl::Status> AdminHandler::wait_for_catch_up() {
  return wait_for_replicas(runner_.get_replica().get_raft().get_commit_index(), [this] {
    return runner_.is_busy() ? std::vector<NodeId>() : runner_.list_lagging_nodes();
  });
}

Task<absl::Status> AdminHandler::wait_for_replicas(
    raft::Index index, std::function<std::vector<NodeId>()> list_awaited_nodes) {
  rpc::Endpoint& endpoint = runner_.get_context().endpoint;
  const ReplicaName name = runner_.get_replica().get_name();
  const auto has_result = [&] {
    const std::vector<NodeId> nodes = list_awaited_nodes();
    return nodes.empty() ||
           std::ranges::any_of(nodes, [&](NodeId node) { return endpoint.is_peer_down(node); });
  };
  absl::btree_map<NodeId, uint64_t> first_step_counts;
  absl::btree_set<NodeId> progressing_nodes;
  for (Duration elapsed = 0s; elapsed < checksum_timeout; elapsed += progress_query_interval) {
    if (co_await runner_.wait_until(has_result, progress_query_interval)) {
      co_return list_awaited_nodes().empty() ? absl::OkStatus() : make_missing_checksum_error();
    }
    for (const NodeId node : list_awaited_nodes()) {
      // A reply that precedes the first query belongs to an earlier wait.
      if (const auto reply = progress_reports_.extract(node); reply && elapsed > 0s) {
        const auto [step_count, is_working] = reply.mapped();
        const uint64_t first_step_count = first_step_counts.emplace(node, step_count).first->second;
        if (is_working || step_count != first_step_count) progressing_nodes.insert(node);
      }
      endpoint.send_message(
          {node, name.lane}, message_types::checksum_report,
          encode(ChecksumReport{.shard = name.shard, .progress_query_index = index}));
    }
  }
  const auto is_progressing = [&](NodeId node) { return progressing_nodes.contains(node); };
  co_return std::ranges::all_of(list_awaited_nodes(), is_progressing)
      ? absl::AbortedError(fmt::format(
            "a replica of shard {} is still catching up or computing its checksum", name.shard))
      : make_missing_checksum_error();
}

absl::Status AdminHandler::make_missing_checksum_error() {
  return absl::FailedPreconditionError(fmt::format(
      "a replica of shard {} did not report its checksum", runner_.get_replica().get_name().shard));
}

void AdminHandler::receive_checksum(NodeId node, const ChecksumReport& report) {
  if (report.progress) progress_reports_[node] = *report.progress;
  if (report.index > checksum_reports_[node].index) checksum_reports_[node] = report;
  runner_.get_replica().schedule_processing();
}

void AdminHandler::redirect_requests() {
  for (const auto& [responder, key, is_retry] : pending_requests_) {
    runner_.get_context().send_redirect(responder, key);
  }
}

ShardStatus AdminHandler::get_status() {
  Replica& replica = runner_.get_replica();
  const ShardState& state = replica.get_state();
  return {.route = replica.get_route(),
          .size_bytes = replica.get_size_bytes(),
          .merge_limit_bytes = split_controller_.get_merge_limit_bytes(),
          .requests_per_second = split_controller_.get_request_rate(),
          .is_changing = runner_.is_busy() || state.merge_phase != MergePhase::None,
          .lagging_nodes = runner_.list_lagging_nodes(),
          .freeze_position = state.freeze_position};
}

}  // namespace hivegraph::kv
