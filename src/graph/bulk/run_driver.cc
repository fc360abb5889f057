#include "graph/bulk/run_driver.h"

#include "base/logging.h"
#include "graph/bulk/bulk_client.h"
#include "graph/layout/keys.h"

namespace hivegraph::graph {
namespace {

constexpr Duration poll_interval = 100ms;
// Splits wait for lagging replicas, which the run need not.
constexpr Duration max_split_wait = 10s;
constexpr Duration restart_delay = 1s;

// Returns Aborted if the run cannot go on.
absl::Status check_shards(const StepReply& shards) {
  if (shards.needs_repair) {
    return absl::AbortedError(
        "a shard was recovered or restored; run `hivegraph verify --repair`, and load again");
  }
  if (shards.records_changes) return absl::AbortedError("a change retention is set");
  if (shards.has_edges) return absl::AbortedError("the type is not empty");
  return absl::OkStatus();
}

// Each step first gives every shard a new fence. A leader that has that fence therefore has all
// writes of the earlier steps that will ever apply.
class RunStep {
 public:
  RunStep(BulkClient client, EdgeType type, BulkRun run, std::weak_ptr<void> is_current)
      : client_(std::move(client)), run_(std::move(run)), is_current_(std::move(is_current)) {
    update = {.action = RunAction::Advance, .type = type, .token = run_.token, .step = run_.step};
  }

  // Returns the next state.
  Task<absl::StatusOr<RunState>> run_step() {
    using enum RunState;
    switch (run_.state) {
      case Checking:
        CO_RETURN_IF_ERROR(co_await verify_empty_type());
        co_return Preparing;
      case Preparing:
        CO_RETURN_IF_ERROR((co_await set_fence(FencePhase::Loading)).status());
        co_return Loading;
      case Deduplicating:
        CO_RETURN_IF_ERROR(co_await finish_lists());
        co_return has_staged_properties(run_.token) ? MovingProperties : Sealing;
      case MovingProperties:
        CO_RETURN_IF_ERROR(co_await set_checked_fence(FencePhase::Finishing));
        CO_RETURN_IF_ERROR((co_await run_pass(PassKind::MoveProperties)).status());
        co_return Sealing;
      case Sealing:
        CO_RETURN_IF_ERROR(co_await seal_shards());
        co_return Opening;
      case Opening:
        CO_RETURN_IF_ERROR((co_await set_fence(FencePhase::Open)).status());
        co_return Complete;
      case Purging:
        CO_RETURN_IF_ERROR(co_await purge_rows());
        co_return Releasing;
      default:
        // A write that begins in an open shard must not meet a delayed deletion in another.
        CO_RETURN_IF_ERROR((co_await set_fence(FencePhase::Closed)).status());
        CO_RETURN_IF_ERROR((co_await set_fence(FencePhase::Open)).status());
        co_return Aborted;
    }
  }

  RunUpdate update;

 private:
  // Returns AlreadyExists if the record has lost the end of the run in a recovery. The type can
  // then have later edges, which no purge may delete.
  Task<absl::StatusOr<StepReply>> set_fence(FencePhase phase) {
    fence_ = {run_.token, run_.step, phase};
    CO_ASSIGN_OR_RETURN(StepReply shards, co_await client_.set_fence({update.type, fence_}));
    if (shards.has_ended_run && run_.state != RunState::Opening &&
        run_.state != RunState::Releasing) {
      co_return absl::AlreadyExistsError("");
    }
    co_return shards;
  }
  Task<absl::Status> set_checked_fence(FencePhase phase) {
    CO_ASSIGN_OR_RETURN(const StepReply shards, co_await set_fence(phase));
    co_return check_shards(shards);
  }
  Task<absl::StatusOr<StepReply>> run_pass(PassKind kind) {
    return client_.run_pass({kind, update.type, fence_});
  }

  // No write begins behind the fence. Once a walk has found no intent, every earlier write is
  // decided, but its Prepare can have passed that walk. So the pass looks for intents again.
  Task<absl::Status> verify_empty_type() {
    while (!is_current_.expired()) {
      CO_ASSIGN_OR_RETURN(StepReply shards, co_await set_fence(FencePhase::Closed));
      CO_RETURN_IF_ERROR(check_shards(shards));
      if (!shards.has_intents) {
        CO_ASSIGN_OR_RETURN(shards, co_await run_pass(PassKind::FindEdge));
        if (!shards.has_intents) co_return check_shards(shards);
      }
      co_await sleep_for(client_.get_context().reactor, poll_interval);
    }
    co_return absl::CancelledError();
  }

  // Edges from before a run that has not passed its check must stay. Only the shards know whether
  // it has, because a recovery can have rolled back the record.
  Task<absl::Status> purge_rows() {
    CO_ASSIGN_OR_RETURN(const StepReply shards, co_await set_fence(FencePhase::Closed));
    if (!shards.has_passed_check) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR((co_await set_fence(FencePhase::Purging)).status());
    co_return (co_await run_pass(PassKind::Purge)).status();
  }

  // The lists that no plan has divided are cut now, before the type's requests would meet that.
  Task<absl::Status> seal_shards() {
    Reactor& reactor = client_.get_context().reactor;
    const MonotonicTime deadline = reactor.get_time() + max_split_wait;
    while (true) {
      CO_ASSIGN_OR_RETURN(const StepReply shards, co_await set_fence(FencePhase::Finishing));
      CO_RETURN_IF_ERROR(check_shards(shards));
      if (!shards.is_unsettled || reactor.get_time() >= deadline) co_return absl::OkStatus();
      co_await sleep_for(reactor, poll_interval);
    }
  }

  Task<absl::Status> finish_lists() {
    CO_RETURN_IF_ERROR(co_await set_checked_fence(FencePhase::Finishing));
    CO_ASSIGN_OR_RETURN(StepReply sum, co_await run_pass(PassKind::FinishLists));
    std::vector<uint64_t>& hashes = sum.long_list_hashes;
    std::ranges::sort(hashes);
    hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
    CO_RETURN_IF_ERROR(co_await client_.run_tasks(
        hashes.size(), [&](size_t index) { return finish_long_list(hashes[index], sum); }));
    update.edge_count = sum.edge_count;
    update.duplicate_count = sum.duplicate_count;
    co_return absl::OkStatus();
  }

  Task<absl::Status> finish_long_list(uint64_t source_hash, StepReply& sum) {
    const Section section(source_hash, update.type, SectionKind::Forward);
    for (std::optional<Link> oldest = min_link; oldest;) {
      const std::string key(section.get_position_key(*oldest).view());
      const LongListRequest request{update.type, fence_, source_hash, *oldest};
      CO_ASSIGN_OR_RETURN(const LongListReply reply,
                          co_await client_.call_shard<LongListReply>(
                              key, BulkMessageKind::FinishLongList, request));
      sum.edge_count += reply.edge_count;
      sum.duplicate_count += reply.duplicate_count;
      oldest = reply.next;
    }
    co_return absl::OkStatus();
  }

  const BulkClient client_;
  const BulkRun run_;
  const std::weak_ptr<void> is_current_;
  BulkFence fence_;
};

}  // namespace

bool needs_driver(RunState state) {
  using enum RunState;
  return state != None && state != Loading && state != Complete && state != Aborted;
}

Task<RunUpdate> drive_run_step(ReactorContext& context, EdgeType type, BulkRun run,
                               std::weak_ptr<void> is_current) {
  const RunState state = run.state;
  const auto should_retry = [is_current] { return !is_current.expired(); };
  RunStep step(BulkClient(context, MonotonicTime::max(), should_retry), type, std::move(run),
               is_current);
  const absl::StatusOr<RunState> next_state = co_await step.run_step();
  step.update.next_state = next_state.value_or(state);
  if (absl::IsAlreadyExists(next_state.status())) {
    step.update.next_state = RunState::Opening;
  } else if (absl::IsAborted(next_state.status())) {
    step.update.abort_reason = std::string(next_state.status().message());
  } else if (!next_state.ok() && should_retry()) {
    log_warning("a step of the bulk load of type ID {} starts again: {}", static_cast<int>(type),
                next_state.status().ToString());
    co_await sleep_for(context.reactor, restart_delay);
  }
  co_return std::move(step.update);
}

Task<> reconcile_fence(ReactorContext& context, std::string key, EdgeType type, BulkFence fence) {
  const BulkClient client(context);
  const auto run = co_await client.call_shard<BulkRun>(
      get_run_record_key(), BulkMessageKind::ReadRun, std::optional(type));
  if (!run.ok()) co_return;
  if (run->token < fence.token) {
    const RunUpdate update{
        .action = RunAction::Adopt, .type = type, .token = fence.token, .step = fence.step};
    std::ignore = co_await client.call_shard<BulkRun>(get_run_record_key(),
                                                      BulkMessageKind::UpdateRun, update);
  } else if (!run->is_active()) {
    const FenceCommand command{type, {run->token, run->step, FencePhase::Open}};
    std::ignore = co_await client.call_shard<StepReply>(key, BulkMessageKind::SetFence, command);
  }
}

}  // namespace hivegraph::graph
