#include "kv/rebalancing/operation_runner.h"

#include "base/codec.h"
#include "base/logging.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {
namespace {

// A busy shard logs about this many entries in half a second.
constexpr raft::Index max_lag_entry_count = 1000;

}  // namespace

bool OperationRunner::is_busy() const {
  const raft::Raft& raft = replica_.get_raft();
  return is_running_operation_ || raft.is_configuration_changing() ||
         raft.is_transferring_leadership() ||
         raft.get_configuration().version != replica_.get_descriptor().configuration.version;
}

Task<absl::Status> OperationRunner::run_operation(Task<absl::Status> operation) {
  if (is_busy()) {
    co_return absl::AbortedError(
        fmt::format("shard {} is busy with another change", replica_.get_name().shard));
  }
  is_running_operation_ = true;
  replica_.schedule_processing();
  absl::Status status = co_await std::move(operation);
  is_running_operation_ = false;
  co_return status;
}

void OperationRunner::start_operation(Task<absl::Status> operation) {
  spawn_task(run_operation(std::move(operation)), [this](const absl::Status& status) {
    if (!status.ok()) log_debug("shard {}: {}", replica_.get_name().shard, status.ToString());
  });
}

Task<bool> OperationRunner::wait_until(std::function<bool()> condition,
                                       std::optional<Duration> timeout) {
  if (condition()) co_return true;
  replica_.schedule_processing();
  co_return co_await await_callback<bool>([&](auto resume) {
    const auto deadline = timeout ? context_.reactor.get_time() + *timeout : MonotonicTime::max();
    waiters_.push_back({&condition, deadline, std::move(resume)});
  });
}

Task<> OperationRunner::sleep_for(Duration delay) {
  co_await wait_until([] { return false; }, delay);
}

Task<> OperationRunner::wait_for_load() {
  co_await await_callback([this](auto on_loaded) {
    replica_.find_rows()->wait_for_load(lifetime_.guard_callback(std::move(on_loaded)));
  });
  replica_.schedule_processing();
}

void OperationRunner::resume_waiters() {
  for (size_t index = 0; index < waiters_.size();) {
    const bool is_satisfied = (*waiters_[index].condition)();
    if (!is_satisfied && context_.reactor.get_time() < waiters_[index].deadline) {
      ++index;
      continue;
    }
    Callback<bool> resume = std::move(waiters_[index].resume);
    waiters_.erase(waiters_.begin() + static_cast<ptrdiff_t>(index));
    resume(is_satisfied);
    index = 0;  // The coroutine can have satisfied earlier conditions.
  }
}

MonotonicTime OperationRunner::get_deadline() const {
  MonotonicTime deadline = MonotonicTime::max();
  for (const Waiter& waiter : waiters_) deadline = std::min(deadline, waiter.deadline);
  return deadline;
}

Task<raft::Index> OperationRunner::commit_control(ControlCommand command) {
  raft::Raft& raft = replica_.get_raft();
  co_await wait_until([&] { return !raft.is_transferring_leadership(); });
  const raft::Index index = replica_.propose_entry(PayloadKind::Control, encode(command));
  if (command.kind == ControlKind::Split || command.kind == ControlKind::CommitMerge ||
      command.kind == ControlKind::Freeze) {
    pause_end_index_ = index;
    on_paused_();
  }
  co_await wait_until([&] { return replica_.get_applied_index() >= index; });
  co_return index;
}

std::vector<NodeId> OperationRunner::list_lagging_nodes() {
  const raft::Raft& raft = replica_.get_raft();
  std::vector<NodeId> nodes;
  for (const auto& [peer, role] : raft.get_configuration().members) {
    if (peer.node == context_.get_node()) continue;
    // A quarantined member counts toward no quorum, so it lags however much it holds.
    const raft::Index match_index = raft.get_counted_index(peer.replica);
    if (match_index < raft.get_term_start_index() || match_index < raft.get_base_index() ||
        match_index + max_lag_entry_count < raft.get_commit_index() ||
        context_.endpoint.is_peer_down(peer.node)) {
      nodes.push_back(peer.node);
    }
  }
  return nodes;
}

}  // namespace hivegraph::kv
