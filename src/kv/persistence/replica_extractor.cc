#include "kv/persistence/replica_extractor.h"

#include "kv/persistence/detached_replay.h"
#include "kv/persistence/intact_rows.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {
namespace {

// Makes a shard of each intact part of `ranges`, and returns those parts.
Task<absl::StatusOr<std::vector<ReplayedPart>>> replay_and_split(
    DetachedReplay& replay, const ReplayPlan& plan, const std::vector<KeyRange>& ranges) {
  CO_RETURN_IF_ERROR(co_await replay.run_plan(plan));
  std::vector<ReplayedPart> intact_parts;
  for (const ReplayedPart& part : plan.parts) {
    StateMachine& machine = replay.get_shard(part.range.start).get_machine();
    machine
        .abandon_command();  // The source's checkpoint can be inside an entry that is not replayed.
    std::vector<KeyRange> intact_ranges = storage::intersect_ranges(ranges, {part.range});
    for (const KeyRange& missing : replay.list_missing_ranges(part.range)) {
      storage::subtract_range(intact_ranges, machine.get_dependent_range(missing));
    }
    for (const KeyRange& range : intact_ranges) {
      CO_RETURN_IF_ERROR(co_await replay.split_at(range.start));
      CO_RETURN_IF_ERROR(co_await replay.split_at(range.end));
      intact_parts.emplace_back(part).range = range;
    }
  }
  co_return intact_parts;
}

std::vector<KeyRange> list_exact_ranges(DetachedReplay& replay, const ReplayedPart& part,
                                        const std::vector<KeyRange>& ranges) {
  std::vector<KeyRange> exact_ranges = storage::intersect_ranges(ranges, {part.range});
  for (const KeyRange& missing : replay.list_missing_ranges(part.range)) {
    storage::subtract_range(exact_ranges, missing);
  }
  return exact_ranges;
}

absl::Status read_rows(const StoredRows& rows, std::vector<KeyRange> ranges, size_t max_size_bytes,
                       SuppliedRows& output) {
  size_t size_bytes = 0;
  for (KeyRange& range : ranges) {
    if (size_bytes >= max_size_bytes) break;
    std::string end = range.end;
    RETURN_IF_ERROR(rows.scan_rows(range, [&](std::string_view key, std::string_view value) {
      if (size_bytes >= max_size_bytes) {
        end = key;
        return false;
      }
      size_bytes += key.size() + value.size() + (2 * sizeof(uint32_t));
      output.rows.emplace(key, value);
      return true;
    }));
    size_bytes += range.start.size() + end.size();
    output.ranges.push_back({std::move(range.start), std::move(end)});
  }
  return absl::OkStatus();
}

void add_changed_rows(DetachedShard& shard, StoredRows& rows) {
  for (auto& [key, value] : shard.take_rows()) rows.changed_rows[key] = std::move(value);
}

}  // namespace

absl::Status ExtractedParts::put_changed_rows(storage::BatchWriter& batch) const {
  for (const Part& part : parts) {
    const KeyRange& range = part.state.descriptor.range;
    const auto end = rows.changed_rows.lower_bound(range.end);
    for (auto row = rows.changed_rows.lower_bound(range.start); row != end; ++row) {
      RETURN_IF_ERROR(batch.put(row->first, row->second));
    }
  }
  return absl::OkStatus();
}

absl::Status ExtractedParts::put_all_rows(storage::BatchWriter& batch) const {
  for (const Part& part : parts) {
    absl::Status status;
    RETURN_IF_ERROR(rows.scan_rows(part.state.descriptor.range,
                                   [&](std::string_view key, std::string_view value) {
                                     status = batch.put(key, value);
                                     return status.ok();
                                   }));
    RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

std::vector<ReplayOrigin> ReplicaExtractor::list_origins() const {
  std::vector<ReplayOrigin> origins;
  for (const RetiredReplica& replica : source_.replicas) {
    DetachedShard shard(reactor_, options_, replica.record.state.value_or(ShardState{}),
                        replica.machine_state);
    const ShardState& state = shard.get_state();
    origins.push_back({replica.descriptor,
                       {replica.record.raft.base, state.applied_command_count,
                        shard.get_machine().get_applied_step_count(), state.pending_mutations},
                       replica.committed,
                       state.source_epoch,
                       state.source_position,
                       state.source_shard,
                       shard.get_machine().has_independent_keys()});
  }
  return origins;
}

Task<absl::Status> ReplicaExtractor::find_damage(KeyRange range) const {
  return run_job(executor_, reactor_, [this, range = std::move(range)] {
    return kv::find_damage(*source_.engine, range);
  });
}

StoredRows ReplicaExtractor::open_rows(std::span<const SuppliedRows> supplied_rows) const {
  StoredRows rows{source_.snapshot ? source_.snapshot : source_.engine->create_snapshot()};
  for (const ReplayOrigin& origin : list_origins()) {
    for (const SuppliedRows& supplied : supplied_rows) {
      if (supplied.shard != origin.descriptor.id || supplied.position != origin.applied) continue;
      std::ranges::copy(supplied.ranges, std::back_inserter(rows.replaced_ranges));
      rows.changed_rows.insert(supplied.rows.begin(), supplied.rows.end());
    }
  }
  return rows;
}

Task<ReplayPlan> ReplicaExtractor::create_plan(const ReplayOrigin* target,
                                               ReplayLimits limits) const {
  return run_job(executor_, reactor_,
                 [this, target, limits = std::move(limits), origins = list_origins()] {
                   return plan_replay(origins, source_.logs, target, limits);
                 });
}

Task<absl::StatusOr<ExtractedParts>> ReplicaExtractor::extract_parts(
    std::vector<KeyRange> ranges, std::span<const SuppliedRows> supplied_rows) const {
  ExtractedParts result{.rows = open_rows(supplied_rows)};
  DetachedReplay replay(reactor_, executor_, options_, source_, result.rows);
  absl::StatusOr<std::vector<ReplayedPart>> parts;
  do {
    const ReplayPlan plan = co_await create_plan(nullptr, replay.get_limits());
    parts = co_await replay_and_split(replay, plan, ranges);
  } while (absl::IsAborted(parts.status()));
  CO_RETURN_IF_ERROR(parts.status());
  for (const ReplayedPart& part : *parts) {
    DetachedShard& shard = replay.get_shard(part.range.start);
    result.parts.push_back({{.descriptor = shard.get_descriptor(),
                             .shard_time = shard.get_shard_time(),
                             .size_bytes = shard.get_state().size_bytes,
                             .is_size_measured = false,
                             .source_epoch = part.epoch,
                             .source_position = part.position,
                             .source_shard = part.shard},
                            std::string(shard.get_machine().save_state())});
    add_changed_rows(shard, result.rows);
  }
  co_return result;
}

Task<absl::StatusOr<SuppliedRows>> ReplicaExtractor::reproduce_rows(
    ReplayOrigin target, std::vector<KeyRange> ranges, std::span<const SuppliedRows> supplied_rows,
    size_t max_size_bytes) const {
  SuppliedRows result{target.descriptor.id, target.applied};
  StoredRows rows = open_rows(supplied_rows);
  DetachedReplay replay(reactor_, executor_, options_, source_, rows);
  ReplayPlan plan;
  absl::Status status;
  do {
    plan = co_await create_plan(&target, replay.get_limits());
    if (std::ranges::none_of(plan.parts, &ReplayedPart::is_at_target)) co_return result;
    status = co_await replay.run_plan(plan, &target);
  } while (absl::IsAborted(status));
  CO_RETURN_IF_ERROR(status);
  std::vector<KeyRange> exact_ranges;
  for (const ReplayedPart& part : plan.parts) {
    if (!part.is_at_target) continue;
    std::ranges::move(list_exact_ranges(replay, part, ranges), std::back_inserter(exact_ranges));
    add_changed_rows(replay.get_shard(part.range.start), rows);
  }
  CO_RETURN_IF_ERROR(co_await run_job(executor_, reactor_, [&] {
    return read_rows(rows, std::move(exact_ranges), max_size_bytes, result);
  }));
  co_return result;
}

}  // namespace hivegraph::kv
