#include "graph/bulk/bulk_service.h"

#include "graph/bulk/bulk_client.h"
#include "graph/bulk/row_batch.h"

namespace hivegraph::graph {
namespace {

constexpr Duration split_poll_interval = 20ms;
constexpr Duration move_poll_interval = 200ms;

// Returns the time by which a part of an operation must end, so that the rest has time too.
MonotonicTime get_midpoint(const Reactor& reactor, MonotonicTime deadline) {
  return reactor.get_time() + ((deadline - reactor.get_time()) / 2);
}

absl::Status create_not_empty_error() {
  return absl::FailedPreconditionError("the type is not empty, which a bulk load requires");
}

Task<absl::Status> request_split(BulkClient client, std::string key) {
  co_return (co_await client.call_shard<KeyRange>(key, BulkMessageKind::Split, false)).status();
}

}  // namespace

BulkService::RunResult BulkService::update_run(RunUpdate update, MonotonicTime deadline) {
  const BulkClient client(context_, deadline);
  co_return co_await client.call_shard<BulkRun>(get_run_record_key(), BulkMessageKind::UpdateRun,
                                                std::move(update));
}

BulkService::RunResult BulkService::fetch_run(EdgeType type, MonotonicTime deadline) {
  const BulkClient client(context_, deadline);
  co_return co_await client.call_shard<BulkRun>(get_run_record_key(), BulkMessageKind::ReadRun,
                                                std::optional(type));
}

Task<absl::Status> BulkService::check_no_run(std::string_view conflict, MonotonicTime deadline) {
  const BulkClient client(context_, deadline);
  CO_ASSIGN_OR_RETURN(const BulkRun run, co_await client.call_shard<BulkRun>(
                                             get_run_record_key(), BulkMessageKind::ReadRun,
                                             std::optional<EdgeType>()));
  if (!run.is_active()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(fmt::format("the bulk load '{}' {}", run.name, conflict));
}

// The run closes the type before the search that counts. This one keeps a mistaken command from
// closing a type that is in use, so it need not cover a large graph.
BulkService::RunResult BulkService::begin_run(RunUpdate update, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(BulkRun run, co_await fetch_run(update.type, deadline));
  if (!run.is_active() && update.input_fingerprint != 0) {
    // Its process has begun the run earlier, so a new one would undo an abort.
    if (run.state != RunState::Complete || check_same_run(run, update).ok()) co_return run;
    co_return create_not_empty_error();
  }
  if (!run.is_active()) {
    const BulkClient client(context_, get_midpoint(context_.reactor, deadline));
    const auto found = co_await client.run_pass({PassKind::FindEdge, update.type});
    if (found.ok() && found->has_edges) {
      // Another process can have begun the run, and loaded those edges.
      CO_ASSIGN_OR_RETURN(run, co_await fetch_run(update.type, deadline));
      if (run.state == RunState::Complete && check_same_run(run, update).ok()) co_return run;
      if (!run.is_active()) co_return create_not_empty_error();
    }
  }
  update.action = RunAction::Begin;
  update.previous_token = run.is_active() ? UINT64_MAX : run.token;
  update.wall_time_ms = context_.reactor.get_wall_time().time_since_epoch() / 1ms;
  co_return co_await update_run(std::move(update), deadline);
}

BulkService::RunResult BulkService::finish_partition(EdgeType type, uint64_t token, uint32_t index,
                                                     MonotonicTime deadline) {
  return update_run({RunAction::FinishPartition, type, token, index}, deadline);
}

// The token keeps a delayed request from aborting a later run.
BulkService::RunResult BulkService::abort_run(EdgeType type, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const BulkRun run, co_await fetch_run(type, deadline));
  if (!run.is_active()) co_return run;
  co_return co_await update_run({RunAction::Abort, type, run.token}, deadline);
}

Task<absl::StatusOr<uint64_t>> BulkService::split_shards(std::vector<EdgeSample> samples,
                                                         size_t split_size_bytes,
                                                         Executor& executor,
                                                         MonotonicTime deadline) {
  Reactor& reactor = context_.reactor;
  for (const EdgeSample& sample : samples) {
    CO_ASSIGN_OR_RETURN(const BulkRun run, co_await fetch_run(sample.type, deadline));
    if (run.state != RunState::Loading) {
      co_return absl::FailedPreconditionError("a type of the sample has no loading run");
    }
  }
  const SplitPlanner planner = co_await run_job(
      executor, reactor, [&] { return SplitPlanner(context_.options, split_size_bytes, samples); });
  const BulkClient client(context_, deadline);
  std::optional<size_t> multiple;
  std::optional<MonotonicTime> end_time;
  while (true) {
    CO_ASSIGN_OR_RETURN(const BulkClient::Layout layout, co_await client.fetch_layout());
    const size_t reactor_count = context_.router.get_router_count();
    const std::vector<std::string> keys = co_await run_job(executor, reactor, [&] {
      if (!multiple) multiple = planner.predict_split_multiple(layout.boundaries, reactor_count);
      const size_t current_multiple = kv::compute_split_multiple(
          layout.boundaries.size() - 1, reactor_count, context_.options.max_split_multiple);
      return planner.choose_split_keys(layout.boundaries, std::max(*multiple, current_multiple));
    });
    // An empty sub-partition moves at almost no cost.
    const size_t due_count = keys.size() + layout.unsettled_shard_count;
    if (due_count == 0) break;
    // Every call repeats the prediction, so a slow one must not take the time of the splits.
    if (!end_time) end_time = get_midpoint(reactor, deadline);
    if (reactor.get_time() >= *end_time) co_return due_count;
    CO_RETURN_IF_ERROR(co_await client.run_tasks(
        keys.size(), [&](size_t index) { return request_split(client, keys[index]); }));
    co_await sleep_for(reactor, keys.empty() ? move_poll_interval : split_poll_interval);
  }
  for (const EdgeSample& sample : samples) {
    CO_RETURN_IF_ERROR(
        (co_await update_run({RunAction::MarkPlanned, sample.type}, deadline)).status());
  }
  co_return 0;
}

Task<absl::Status> BulkService::load_rows(EdgeType type, uint64_t token, std::string_view batch,
                                          MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(validate_row_batch(batch));
  std::string staged_batch;
  if (has_staged_properties(token)) batch = staged_batch = stage_properties(batch);
  const BulkClient client(context_, deadline);
  co_return co_await client.write_rows(
      {type, {.token = token, .phase = FencePhase::Loading}, /*is_deletion=*/false, batch});
}

}  // namespace hivegraph::graph
