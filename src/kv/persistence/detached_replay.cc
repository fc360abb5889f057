#include "kv/persistence/detached_replay.h"

#include "base/logging.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {

Task<absl::Status> DetachedReplay::run_plan(const ReplayPlan& plan, const ReplayOrigin* target) {
  missing_ranges_ = engine_damaged_ranges_ = source_.engine->get_damaged_ranges();
  for (const KeyRange& range : rows_.replaced_ranges) {
    storage::subtract_range(missing_ranges_, range);
  }
  missing_ranges_.insert(missing_ranges_.end(), absent_ranges_.begin(), absent_ranges_.end());
  loaded_keys_.clear();
  shards_.clear();
  for (const RetiredReplica& replica : source_.replicas) {
    auto& shard = shards_[replica.descriptor.range.start] = std::make_unique<DetachedShard>(
        reactor_, options_, replica.record.state.value_or(ShardState{}), replica.machine_state);
    if (target != nullptr && replica.descriptor.id == target->descriptor.id &&
        std::tuple(replica.record.raft.base, shard->get_state().applied_command_count,
                   shard->get_machine().get_applied_step_count()) ==
            std::tuple(target->applied.entry, target->applied.command_count,
                       target->applied.step_count)) {
      for (const std::string& key :
           shard->omit_pending_mutations(target->applied.pending_mutations)) {
        missing_ranges_.push_back(shard->get_machine().get_dependent_range({key, key + '\0'}));
      }
    }
  }
  for (const auto& entry : shards_) {
    DetachedShard& shard = *entry.second;
    CO_RETURN_IF_ERROR(co_await repeat_until_done(shard, /*entry=*/std::nullopt,
                                                  [&] { return shard.store_pending_mutations(); }));
  }
  for (const ReplayStep& step : plan.steps) {
    CO_RETURN_IF_ERROR(co_await run_step(step, target));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::run_step(const ReplayStep& step, const ReplayOrigin* target) {
  using enum ReplayStep::Kind;
  constexpr size_t max_applied_bytes_per_iteration = 64 * kibibyte;
  DetachedShard& shard = get_shard(step.part_start);
  if (step.kind == Split) co_return co_await split_shard(step.key, EntryId{step.shard, step.index});
  if (step.kind == Merge) {
    const auto right = shards_.extract(step.key);
    co_return co_await repeat_until_done(shard, EntryId{step.shard, step.index},
                                         [&] { return shard.merge_shard(*right.mapped()); });
  }
  const auto limit = step.kind == ApplyToTarget ? std::optional(target->applied) : std::nullopt;
  size_t applied_size_bytes = 0;
  for (const raft::Entry* entry : step.entries) {
    const bool reads_rows =
        entry->kind == raft::EntryKind::Command &&
        parse_entry_payload(*entry->payload).kind == PayloadKind::LegacyCommands;
    const auto id =
        reads_rows ? std::optional(EntryId{step.shard, entry->position.index}) : std::nullopt;
    CO_RETURN_IF_ERROR(
        co_await repeat_until_done(shard, id, [&] { return shard.apply_entry(*entry, limit); }));
    applied_size_bytes += entry->payload ? entry->payload->size() : 0;
    if (applied_size_bytes < max_applied_bytes_per_iteration) continue;
    applied_size_bytes = 0;
    co_await sleep_for(reactor_, 0s);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::split_at(std::string key) {
  return split_shard(std::move(key), std::nullopt);
}

Task<absl::Status> DetachedReplay::split_shard(std::string key, std::optional<EntryId> entry) {
  DetachedShard& left = *std::prev(shards_.upper_bound(key))->second;
  const KeyRange& range = left.get_descriptor().range;
  if (key == range.start || key >= range.end) co_return absl::OkStatus();
  co_return co_await repeat_until_done(left, entry,
                                       [&] { return left.split_at(key, shards_[key]); });
}

std::vector<KeyRange> DetachedReplay::list_missing_ranges(const KeyRange& range) const {
  return storage::intersect_ranges({range}, missing_ranges_);
}

Task<absl::Status> DetachedReplay::repeat_until_done(DetachedShard& shard,
                                                     std::optional<EntryId> entry,
                                                     absl::FunctionRef<Progress()> step) {
  // A state machine also misses keys that it only prefetches. The one that blocks it is the first
  // miss of an attempt that had no more rows than the previous one.
  std::optional<size_t> previous_row_count;
  while (true) {
    const size_t row_count = shard.get_row_count();
    if (step() == Progress::Done) co_return absl::OkStatus();
    const std::vector<std::string> keys = shard.take_missing_keys();
    std::set<std::string> intact_keys;
    for (const std::string& key : keys) {
      if (!storage::contains_key(missing_ranges_, key)) intact_keys.insert(key);
    }
    if (!intact_keys.empty()) CO_RETURN_IF_ERROR(co_await load_keys(shard, std::move(intact_keys)));
    if (std::exchange(previous_row_count, row_count) == shard.get_row_count()) {
      HIVEGRAPH_CHECK(!keys.empty(), "a state machine is blocked without a missing key");
      if (entry && !shard.get_machine().has_independent_keys()) {
        log_warning("the replay of shard {} stops before entry {}, which needs a damaged key",
                    entry->first, entry->second);
        limits_[entry->first] = entry->second;
        co_return absl::AbortedError("an entry needs a damaged key");
      }
      CO_RETURN_IF_ERROR(read_as_absent(shard, keys.front()));
      previous_row_count.reset();
      co_await sleep_for(reactor_, 0s);
    }
  }
}

Task<absl::Status> DetachedReplay::load_keys(DetachedShard& shard, std::set<std::string> keys) {
  const absl::Status status = co_await run_job(executor_, reactor_, [&] {
    for (const std::string& key : keys) {
      std::string stored_value;
      RETURN_IF_ERROR(rows_.scan_rows({key, key + '\0'}, [&](auto /*key*/, std::string_view value) {
        stored_value = value;
        return false;
      }));
      shard.add_row(key, std::move(stored_value));
    }
    return absl::OkStatus();
  });
  loaded_keys_.merge(keys);
  if (absl::IsDataLoss(status) && source_.engine->get_damaged_ranges() != engine_damaged_ranges_) {
    co_return absl::AbortedError(status.message());
  }
  co_return status;
}

absl::Status DetachedReplay::read_as_absent(DetachedShard& shard, const std::string& key) {
  std::vector<KeyRange> new_ranges = {shard.get_machine().get_dependent_range({key, key + '\0'})};
  for (const KeyRange& range : missing_ranges_) storage::subtract_range(new_ranges, range);
  absl::Status status;
  for (const KeyRange& range : new_ranges) {
    absent_ranges_.push_back(range);
    missing_ranges_.push_back(range);
    if (loaded_keys_.lower_bound(range.start) != loaded_keys_.lower_bound(range.end)) {
      status = absl::AbortedError("the replay has read a key that depends on a damaged one");
    }
  }
  shard.add_row(key, "");
  return status;
}

}  // namespace hivegraph::kv
