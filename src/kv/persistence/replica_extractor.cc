#include "kv/persistence/replica_extractor.h"

#include "storage/key_ranges.h"

namespace hivegraph::kv {
namespace {

// Makes a shard of each of `ranges`.
Task<absl::Status> split_at_bounds(DetachedReplay& replay, const std::vector<KeyRange>& ranges) {
  for (const KeyRange& range : ranges) {
    CO_RETURN_IF_ERROR(co_await replay.split_at(range.start));
    CO_RETURN_IF_ERROR(co_await replay.split_at(range.end));
  }
  co_return absl::OkStatus();
}

void subtract_lost_keys(DetachedReplay& replay, const KeyRange& part_range,
                        std::vector<KeyRange>& ranges) {
  const StateMachine& machine = replay.get_shard(part_range.start).get_machine();
  for (const std::vector<KeyRange>& lost_ranges : replay.get_lost_ranges()) {
    for (const KeyRange& lost : storage::intersect_ranges({part_range}, lost_ranges)) {
      storage::subtract_range(ranges, machine.get_dependent_range(lost));
    }
  }
}

}  // namespace

std::vector<ReplayOrigin> ReplicaExtractor::list_origins() const {
  std::vector<ReplayOrigin> origins;
  for (const RetiredReplica& replica : source_.replicas) {
    const ShardState state = replica.record.state.value_or(ShardState{});
    DetachedShard shard(context_.reactor, context_.options, state, "",
                        slices::ImageEditor(slices::ShardImage()));
    origins.push_back({replica.descriptor, replica.record.raft.base, replica.committed,
                       state.source_epoch, state.source_position, state.source_shard,
                       shard.get_machine().has_independent_keys()});
  }
  return origins;
}

Task<ReplayPlan> ReplicaExtractor::create_plan(const ReplayOrigin* target) const {
  return run_job(context_.executor, context_.reactor, [this, target, origins = list_origins()] {
    return plan_replay(origins, source_.logs, target);
  });
}

Task<absl::StatusOr<std::vector<ExtractedPart>>> ReplicaExtractor::extract_parts(
    std::vector<KeyRange> ranges, bool* is_lossy) const {
  HIVEGRAPH_CHECK(source_.directory == nullptr, "the source is in another directory");
  const ReplayPlan plan = co_await create_plan(nullptr);
  DetachedReplay replay(context_, source_);
  CO_RETURN_IF_ERROR(co_await replay.run_plan(plan));
  bool has_loss = std::ranges::count(plan.steps, ReplayStep::Kind::Stop, &ReplayStep::kind) > 0;
  std::vector<ExtractedPart> parts;
  for (const ReplayedPart& part : plan.parts) {
    const std::vector<KeyRange> requested_ranges = storage::intersect_ranges(ranges, {part.range});
    // Only these splits can read rows, and so find further damage.
    CO_RETURN_IF_ERROR(co_await split_at_bounds(replay, requested_ranges));
    std::vector<KeyRange> intact_ranges = requested_ranges;
    subtract_lost_keys(replay, part.range, intact_ranges);
    has_loss |= intact_ranges != requested_ranges;
    CO_RETURN_IF_ERROR(co_await split_at_bounds(replay, intact_ranges));
    for (const KeyRange& range : intact_ranges) {
      DetachedShard& shard = replay.get_shard(range.start);
      parts.push_back({{.descriptor = shard.get_descriptor(),
                        .shard_time = shard.get_shard_time(),
                        .source_epoch = part.epoch,
                        .source_position = part.position,
                        .source_shard = part.shard},
                       std::string(shard.get_machine().save_state()),
                       shard.get_image_editor().create_image()});
    }
  }
  if (is_lossy != nullptr) *is_lossy = has_loss;
  co_return parts;
}

Task<absl::StatusOr<ReproducedRows>> ReplicaExtractor::reproduce_rows(ReplayOrigin target) const {
  const ReplayPlan plan = co_await create_plan(&target);
  DetachedReplay replay(context_, source_);
  if (std::ranges::any_of(plan.parts, &ReplayedPart::is_at_target)) {
    CO_RETURN_IF_ERROR(co_await replay.run_plan(plan));
  }
  ReproducedRows rows{.directory = &replay.get_directory(),
                      .lost_ranges = replay.get_lost_ranges()};
  for (const ReplayedPart& part : plan.parts) {
    if (!part.is_at_target) continue;
    slices::ShardImage image = replay.get_shard(part.range.start).get_image_editor().create_image();
    for (const storage::RowFamily family : slices::row_families) {
      std::ranges::move(image.slices[family], std::back_inserter(rows.slices[family]));
    }
  }
  co_return rows;
}

}  // namespace hivegraph::kv
