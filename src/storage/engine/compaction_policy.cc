#include "storage/engine/compaction_policy.h"

#include <algorithm>
#include <span>

#include "base/types.h"

namespace hivegraph::storage {
namespace {

// These are relative to the live bytes. The first trades disk space for rewritten bytes: partitions
// take turns, so each one is rewritten at twice this much garbage.
constexpr uint64_t garbage_limit_percent = 50;
constexpr uint64_t idle_garbage_limit_percent = 12;  // Also for a nearly full disk.
constexpr uint64_t dead_limit_percent = 25;
constexpr uint64_t full_backlog_percent = 130;  // Of the garbage limit.
constexpr uint64_t blocking_backlog_percent = 200;

// A small database may exceed the limit by this much, which is about one checkpoint.
constexpr uint64_t garbage_allowance_bytes = 32 * mebibyte;
// Garbage may take a quarter of the free space beyond this.
constexpr uint64_t log_space_bytes = 256 * mebibyte;

// A run that arrives during a compaction stays on its level, so a stack can rise without growing.
// Once it is above the first of these levels, a merge moves it below the second.
constexpr int min_top_level = 8;
constexpr int relocated_top_level = level_count / 2;

size_t count_available_runs(const RunStack& stack) {
  return std::ranges::find_if(stack.runs, &SortedRun::is_being_compacted) - stack.runs.begin();
}

// Merges the newest `run_count` runs into the lowest level above the others.
CompactionJob make_job(const RunStack& stack, size_t run_count) {
  CompactionJob job{.is_full = run_count == stack.runs.size()};
  job.output_level = (job.is_full ? level_count : stack.runs[run_count].level) - 1;
  for (const SortedRun& run : std::span(stack.runs).first(run_count)) {
    for (const TableInfo& table : run.tables) job.table_names.push_back(table.name);
    job.min_output_bytes = std::max(job.min_output_bytes, run.size_bytes - run.dead_bytes);
  }
  if (job.is_full) job.min_output_bytes = stack.get_live_bytes();
  return job;
}

// Their merge reads all tables of level 0 at once. A batch can add one for each stack.
size_t get_max_level_zero_count(const TableLayout& layout) {
  return std::max(merge_trigger_run_count, 4 * layout.stacks.size());
}

double compute_excess_ratio(uint64_t value, uint64_t start, uint64_t end) {
  return value <= start ? 0 : static_cast<double>(value - start) / static_cast<double>(end - start);
}

}  // namespace

CompactionPolicy::CompactionPolicy(const TableLayout& layout, const CompactionContext& context)
    : layout_(layout), context_(context) {
  uint64_t live_bytes = 0;
  for (const RunStack& stack : layout.stacks) {
    // New rows waste no space. They make a compaction due, which lets their partition be divided,
    // but never urgent.
    live_bytes += stack.get_live_bytes() + stack.get_new_row_bytes();
    garbage_bytes_ += stack.get_garbage_bytes() - stack.get_new_row_bytes();
    max_stack_run_count_ = std::max(max_stack_run_count_, count_runs(stack));
  }
  max_stack_run_count_ +=
      layout.level_zero_tables.size() / std::max(layout.stacks.size(), merge_trigger_run_count);
  const uint64_t normal_limit_bytes = (live_bytes / 100 * garbage_limit_percent) +
                                      std::max(garbage_allowance_bytes, context.memory_bytes);
  const uint64_t spare_bytes = std::max(context.free_disk_bytes, log_space_bytes) - log_space_bytes;
  garbage_limit_bytes_ = std::clamp(
      spare_bytes / 4, (live_bytes / 100 * idle_garbage_limit_percent) + negligible_bytes_,
      normal_limit_bytes);
  is_space_low_ = garbage_limit_bytes_ < normal_limit_bytes / 2;
}

size_t CompactionPolicy::count_runs(const SortedRun& run) const {
  const size_t expected_table_count = 2 * run.size_bytes / context_.table_size_bytes;
  return run.tables.size() - std::min(expected_table_count, run.tables.size() - 1);
}

size_t CompactionPolicy::count_runs(const RunStack& stack) const {
  size_t run_count = 0;
  for (const SortedRun& run : stack.runs) run_count += count_runs(run);
  // A batch adds a table to each partition of the stack.
  return std::max(stack.runs.size(), run_count / stack.partition_count);
}

double CompactionPolicy::compute_backlog() const {
  const size_t max_level_zero_count = get_max_level_zero_count(layout_);
  return std::max(
      {compute_excess_ratio(layout_.level_zero_tables.size(), max_level_zero_count / 2,
                            max_level_zero_count),
       compute_excess_ratio(max_stack_run_count_, merge_trigger_run_count, max_run_count - 4),
       compute_excess_ratio(garbage_bytes_, garbage_limit_bytes_,
                            garbage_limit_bytes_ / 100 * full_backlog_percent)});
}

bool CompactionPolicy::should_delay_commits() const { return exceeds_limits(full_backlog_percent); }

bool CompactionPolicy::should_block_commits() const {
  return exceeds_limits(is_space_low_ ? full_backlog_percent : blocking_backlog_percent);
}

bool CompactionPolicy::exceeds_limits(uint64_t garbage_percent) const {
  const uint64_t allowance_bytes =
      std::min(2 * garbage_allowance_bytes, context_.free_disk_bytes / 8);
  return max_stack_run_count_ >= max_run_count ||
         layout_.level_zero_tables.size() >= get_max_level_zero_count(layout_) ||
         garbage_bytes_ > (garbage_limit_bytes_ / 100 * garbage_percent) + allowance_bytes;
}

// Extends the merge to each older run that is no larger than its inputs. With N runs, a byte is
// then merged once in about N * N / 2 batches.
std::optional<CompactionJob> CompactionPolicy::plan_merge(const RunStack& stack) const {
  const std::vector<SortedRun>& runs = stack.runs;
  const size_t available_count = count_available_runs(stack);
  const size_t high_run_count =
      std::ranges::upper_bound(runs, relocated_top_level, {}, &SortedRun::level) - runs.begin();
  size_t min_count = count_runs(runs.front()) > stack.partition_count ? 1 : 2;
  if (runs.front().level < min_top_level && high_run_count <= available_count) {
    min_count = high_run_count;
  } else if (runs.front().level >= min_top_level / 2) {
    // The runs of a compaction in progress are about to become one.
    const size_t merged_count = std::ranges::count_if(runs, &SortedRun::is_being_compacted);
    if (count_runs(stack) - merged_count < merge_trigger_run_count) return std::nullopt;
  }
  if (min_count > available_count) return std::nullopt;
  size_t run_count = 0;
  for (uint64_t size_bytes = 0; run_count < available_count; ++run_count) {
    if (run_count >= min_count && runs[run_count].size_bytes > size_bytes) break;
    size_bytes += runs[run_count].size_bytes;
  }
  return make_job(stack, run_count);
}

std::optional<CompactionJob> CompactionPolicy::plan_level_zero_merge() const {
  CompactionJob job{.output_level = level_count - 1};
  for (const RunStack& stack : layout_.stacks) {
    job.output_level = std::min(job.output_level, stack.runs.front().level - 1);
  }
  for (const TableInfo& table : layout_.level_zero_tables) {
    if (table.is_being_compacted) return std::nullopt;
    job.table_names.push_back(table.name);
    job.min_output_bytes = std::max(job.min_output_bytes, table.size_bytes);
  }
  return job.table_names.empty() || job.output_level == 0 ? std::nullopt : std::optional(job);
}

bool CompactionPolicy::has_reclaimable_garbage(const RunStack& stack) const {
  const auto exceeds_share = [&](uint64_t size_bytes, uint64_t percent) {
    return size_bytes > std::max(stack.get_live_bytes() / 100 * percent, negligible_bytes_);
  };
  return exceeds_share(stack.get_base_run().dead_bytes, dead_limit_percent) ||
         (context_.is_idle && exceeds_share(stack.get_garbage_bytes(), idle_garbage_limit_percent));
}

std::vector<CompactionJob> CompactionPolicy::list_due_jobs() const {
  std::vector<const RunStack*> stacks;
  uint64_t remaining_bytes = 0;  // The garbage that no full compaction is about to remove.
  for (const RunStack& stack : layout_.stacks) {
    stacks.push_back(&stack);
    if (!stack.runs.back().is_being_compacted) remaining_bytes += stack.get_garbage_bytes();
  }
  std::ranges::sort(stacks, std::greater(), [&](const RunStack* stack) {
    return static_cast<double>(stack->get_garbage_bytes()) /
           static_cast<double>(stack->get_live_bytes() + negligible_bytes_);
  });

  std::vector<CompactionJob> jobs;
  if (std::optional job = plan_level_zero_merge()) jobs.push_back(*std::move(job));
  for (const RunStack* stack : stacks) {
    const bool is_due = !stack->runs.back().is_being_compacted &&
                        (remaining_bytes > garbage_limit_bytes_ || has_reclaimable_garbage(*stack));
    if (is_due) remaining_bytes -= stack->get_garbage_bytes();
    if (is_due && count_available_runs(*stack) == stack->runs.size()) {
      jobs.push_back(make_job(*stack, stack->runs.size()));
    }
  }
  std::ranges::sort(stacks, std::greater(),
                    [&](const RunStack* stack) { return count_runs(*stack); });
  for (const RunStack* stack : stacks) {
    if (std::optional job = plan_merge(*stack)) jobs.push_back(*std::move(job));
  }
  return jobs;
}

}  // namespace hivegraph::storage
