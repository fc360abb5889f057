#include "graph/bulk/bulk_run.h"

#include <algorithm>

namespace hivegraph::graph {
namespace {

void enter_state(BulkRun& run, RunState state, uint64_t now) {
  run.state = state;
  run.step = std::max(run.step + 1, now);
}

absl::Status begin_partition(BulkRun& run, const RunUpdate& update, uint64_t now) {
  if (!run.is_active()) {
    if (update.previous_token != run.token) {
      return absl::UnavailableError("a bulk load of the type has ended meanwhile");
    }
    const uint64_t even_token = (std::max(run.token, now) + 2) / 2 * 2;
    run = {.name = update.name,
           .token = even_token + (update.stages_properties ? 1 : 0),
           .start_time_ms = update.wall_time_ms,
           .partition_count = update.partition_count};
    enter_state(run, RunState::Checking, now);
  }
  if (run.state >= RunState::Purging) {
    return absl::UnavailableError("an earlier bulk load of the type is being aborted");
  }
  RETURN_IF_ERROR(check_same_run(run, update));
  if (update.input_fingerprint != 0) {
    run.partitions[update.partition_index].input_fingerprint = update.input_fingerprint;
  }
  return absl::OkStatus();
}

absl::Status finish_partition(BulkRun& run, const RunUpdate& update, uint64_t now) {
  if (update.token != run.token || run.state < RunState::Loading) {
    return absl::FailedPreconditionError(
        fmt::format("the type has no loading run with token {}", update.token));
  }
  if (update.partition_index >= run.partition_count) {
    return absl::InvalidArgumentError(fmt::format("index must be in [0, {}], got {}",
                                                  run.partition_count - 1, update.partition_index));
  }
  if (run.state != RunState::Loading) return absl::OkStatus();
  run.partitions[update.partition_index].is_finished = true;
  if (run.count_finished_partitions() == run.partition_count) {
    enter_state(run, RunState::Deduplicating, now);
  }
  return absl::OkStatus();
}

void abort_run(BulkRun& run, const std::string& reason, uint64_t now) {
  if (!run.is_active() || run.state > RunState::Sealing) return;
  run.abort_reason = reason;
  run.edge_count = run.duplicate_count = 0;
  enter_state(run, RunState::Purging, now);
}

void advance_run(BulkRun& run, const RunUpdate& update, uint64_t now) {
  if (update.token != run.token || update.step != run.step) return;
  if (!update.abort_reason.empty()) return abort_run(run, update.abort_reason, now);
  if (update.next_state == RunState::Opening) run.abort_reason.clear();
  run.edge_count += update.edge_count;
  run.duplicate_count += update.duplicate_count;
  enter_state(run, update.next_state, now);
}

}  // namespace

size_t BulkRun::count_finished_partitions() const {
  return std::ranges::count_if(partitions,
                               [](const auto& entry) { return entry.second.is_finished; });
}

bool BulkRun::is_partition_finished(uint32_t index) const {
  const auto entry = partitions.find(index);
  return entry != partitions.end() && entry->second.is_finished;
}

absl::Status check_same_run(const BulkRun& run, const RunUpdate& update) {
  if (update.name != run.name || update.partition_count != run.partition_count ||
      update.stages_properties != has_staged_properties(run.token)) {
    return absl::FailedPreconditionError(
        fmt::format("the bulk load '{}' of {} partitions is using the type; complete or abort it",
                    run.name, run.partition_count));
  }
  // Other input would leave the links that only the first process has sent in one direction.
  const auto entry = run.partitions.find(update.partition_index);
  const uint64_t fingerprint = entry == run.partitions.end() ? 0 : entry->second.input_fingerprint;
  if (fingerprint != 0 && update.input_fingerprint != 0 &&
      fingerprint != update.input_fingerprint) {
    return absl::FailedPreconditionError(
        fmt::format("partition {} of the bulk load began with other input; repeat that or abort it",
                    update.partition_index));
  }
  return absl::OkStatus();
}

absl::Status apply_run_update(BulkRun& run, const RunUpdate& update, uint64_t now) {
  switch (update.action) {
    case RunAction::Begin:
      return begin_partition(run, update, now);
    case RunAction::FinishPartition:
      return finish_partition(run, update, now);
    case RunAction::MarkPlanned:
      run.is_planned = true;
      break;
    case RunAction::Abort:
      if (update.token == run.token) abort_run(run, "a client aborted it", now);
      break;
    case RunAction::Advance:
      advance_run(run, update, now);
      break;
    case RunAction::Adopt:
      if (update.token <= run.token) break;
      run = {
          .token = update.token, .step = update.step, .abort_reason = "a recovery lost its record"};
      enter_state(run, RunState::Purging, now);
      break;
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::graph
