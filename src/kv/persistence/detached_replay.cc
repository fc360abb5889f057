#include "kv/persistence/detached_replay.h"

#include "base/logging.h"
#include "kv/persistence/detached_row_reader.h"
#include "kv/replica/untranslated_entries.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_applied_bytes_per_iteration = 64 * kibibyte;
constexpr size_t max_untranslated_bytes = mebibyte;

}  // namespace

DetachedReplay::DetachedReplay(const ReplayContext& context, const RetiredStore& source)
    : context_(context),
      source_(source),
      directory_(source.directory ? source.directory.get() : &context.directory) {
  for (const RetiredReplica& replica : source.replicas) {
    shards_[replica.descriptor.range.start] = std::make_unique<DetachedShard>(
        context.reactor, context.options, replica.record.state.value_or(ShardState{}),
        replica.machine_state, slices::ImageEditor(replica.rows));
    add_lost_ranges(replica.lost_ranges);
  }
}

void DetachedReplay::add_lost_ranges(const slices::ByFamily<slices::KeyRanges>& ranges) {
  for (const storage::RowFamily family : slices::row_families) {
    std::ranges::copy(ranges[family], std::back_inserter(lost_ranges_[family]));
  }
}

Task<absl::Status> DetachedReplay::run_plan(const ReplayPlan& plan) {
  for (const ReplayStep& step : plan.steps) {
    DetachedShard& shard = get_shard(step.part_start);
    for (const EntryRun& run : step.entries) CO_RETURN_IF_ERROR(co_await apply_run(shard, run));
    CO_RETURN_IF_ERROR(co_await apply_untranslated_entries(shard));
    if (step.kind == ReplayStep::Kind::Split) {
      if (step.split_command == untranslated_split_command) {
        CO_RETURN_IF_ERROR(co_await prepare_split(shard, step.key));
      } else if (!step.split_command.empty()) {
        unfolded_bytes_ += shard.apply_command(step.split_command);
      }
      shards_[step.key] = shard.split_at(step.key);
    } else if (step.kind == ReplayStep::Kind::Merge) {
      shard.merge_shard(*shards_.extract(step.key).mapped());
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::apply_run(DetachedShard& shard, const EntryRun& run) {
  if (!run.logged->is_outlined) co_return co_await apply_entry(shard, run.logged->entry);
  for (raft::Position next{run.last_position.term, run.first_index}; next <= run.last_position;) {
    CO_ASSIGN_OR_RETURN(const std::vector<raft::Entry> entries,
                        co_await source_.read_outlined_entries(run.logged->shard, next));
    for (const raft::Entry& entry : entries) {
      if (next > run.last_position) break;
      CO_RETURN_IF_ERROR(co_await apply_entry(shard, entry));
      ++next.index;
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::apply_entry(DetachedShard& shard, const raft::Entry& entry) {
  if (has_untranslated_commands(entry)) {
    untranslated_entries_.push_back(entry);
    untranslated_bytes_ += sizeof(entry) + entry.payload->size();
    if (untranslated_bytes_ < max_untranslated_bytes) co_return absl::OkStatus();
    co_return co_await apply_untranslated_entries(shard);
  }
  if (!untranslated_entries_.empty()) {
    CO_RETURN_IF_ERROR(co_await apply_untranslated_entries(shard));
  }
  unfolded_bytes_ += shard.apply_entry(entry);
  if (unfolded_bytes_ > get_replay_memory_bytes(context_.options)) co_return co_await fold_deltas();
  applied_bytes_since_yield_ += sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
  if (applied_bytes_since_yield_ >= max_applied_bytes_per_iteration) {
    applied_bytes_since_yield_ = 0;
    co_await sleep_for(context_.reactor, 0s);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::apply_untranslated_entries(DetachedShard& shard) {
  if (untranslated_entries_.empty()) co_return absl::OkStatus();
  UntranslatedRun run = shard.create_untranslated_run(*directory_);
  run.entries = std::exchange(untranslated_entries_, {});
  untranslated_bytes_ = 0;
  run.has_guesses = has_guesses_;
  for (const std::vector<KeyRange>& ranges : lost_ranges_) {
    for (const KeyRange& range : ranges) {
      run.lost_ranges.push_back(shard.get_machine().get_dependent_range(range));
    }
  }
  CO_RETURN_IF_ERROR(co_await run_job(context_.executor, context_.reactor, [&] {
    return context_.options.apply_untranslated_run(run);
  }));
  has_guesses_ = run.has_guesses;
  for (const KeyRange& unreadable : run.unreadable_ranges) {
    const KeyRange range = shard.get_machine().get_dependent_range(unreadable);
    for (std::vector<KeyRange>& ranges : lost_ranges_) {
      if (std::ranges::count(ranges, range) == 0) ranges.push_back(range);
    }
  }
  unfolded_bytes_ += shard.finish_untranslated_run(run);
  if (unfolded_bytes_ > get_replay_memory_bytes(context_.options)) co_return co_await fold_deltas();
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::fold_deltas() {
  unfolded_bytes_ = 0;
  std::vector<slices::ShardImage> images;
  images.reserve(shards_.size());
  for (const auto& [start, shard] : shards_) {
    images.push_back(shard->get_image_editor().create_image());
  }
  std::vector<slices::ByFamily<slices::KeyRanges>> lost_ranges;
  const absl::Status status = co_await run_job(context_.executor, context_.reactor, [&] {
    RETURN_IF_ERROR(context_.directory.delete_unreferenced_files());  // Those of earlier folds.
    for (slices::ShardImage& image : images) {
      ASSIGN_OR_RETURN(lost_ranges.emplace_back(),
                       slices::copy_slices(*directory_, context_.directory,
                                           slices::CopiedSlices::Unsaved, image));
    }
    return absl::OkStatus();
  });
  if (absl::IsResourceExhausted(status)) {
    log_warning("keeping replayed changes in memory: {}", status.ToString());
    co_return absl::OkStatus();
  }
  CO_RETURN_IF_ERROR(status);
  directory_ = &context_.directory;
  for (size_t index = 0; const auto& [start, shard] : shards_) {
    add_lost_ranges(lost_ranges[index]);
    shard->get_image_editor() = slices::ImageEditor(std::move(images[index++]));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DetachedReplay::split_at(std::string key) {
  const auto next = shards_.lower_bound(key);
  if (next == shards_.begin()) co_return absl::OkStatus();
  DetachedShard& left = *std::prev(next)->second;
  if (key >= left.get_descriptor().range.end) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await prepare_split(left, key));
  shards_[key] = left.split_at(key);
  co_return absl::OkStatus();
}

// If the command depends on lost rows, all keys that it can change are lost too.
Task<absl::Status> DetachedReplay::prepare_split(DetachedShard& shard, const std::string& key) {
  DetachedRowReader reader(*directory_, shard.get_image_editor().create_image());
  StateMachine& machine = shard.get_machine();
  while (true) {
    if (const std::optional<std::string> command = machine.prepare_split(key, reader)) {
      if (!command->empty()) unfolded_bytes_ += shard.apply_command(*command);
      co_return absl::OkStatus();
    }
    const KeyRange range = reader.get_missed_range();
    const absl::Status status = co_await run_job(context_.executor, context_.reactor,
                                                 [&] { return reader.load_missed_rows(); });
    if (!absl::IsDataLoss(status)) CO_RETURN_IF_ERROR(status);
    if (!status.ok() ||
        !storage::intersect_ranges({range}, lost_ranges_[storage::RowFamily::Packed]).empty()) {
      for (auto& ranges : lost_ranges_) ranges.push_back(machine.get_dependent_range(range));
      co_return absl::OkStatus();
    }
  }
}

}  // namespace hivegraph::kv
