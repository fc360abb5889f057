// Decides which tables to compact, and how urgent that is. See journal/partitioned-compaction.md.
#pragma once

#include <optional>

#include "storage/engine/table_layout.h"

namespace hivegraph::storage {

// The newest runs of a partition are merged at this count. More make writes cheaper, and lookups
// probe more filters.
inline constexpr size_t merge_trigger_run_count = 24;
inline constexpr size_t max_run_count = 44;

struct CompactionJob {
  std::vector<std::string> table_names;
  int output_level = 0;
  uint64_t min_output_bytes = 0;
  bool is_full = false;  // It merges all runs of a stack.
};

struct CompactionContext {
  uint64_t table_size_bytes = 0;  // Of outputs.
  uint64_t free_disk_bytes = 0;
  bool is_idle = false;  // Writes have nearly stopped.
  // Raises the garbage that is allowed beyond a share of the live data. Checkpoints grow with the
  // memory, and one of them must not take a small store from no backlog to a full one.
  uint64_t memory_bytes = 0;
};

class CompactionPolicy {
 public:
  CompactionPolicy(const TableLayout& layout, const CompactionContext& context);

  // Returns the due jobs, the most urgent first. A later one can be a substitute for an earlier
  // one, with some of the same tables.
  std::vector<CompactionJob> list_due_jobs() const;
  // See CoreScheduler::set_backlog().
  double compute_backlog() const;
  bool should_delay_commits() const;
  // Whether that delay must last until compactions have caught up.
  bool should_block_commits() const;
  // Whether a lack of space has at least doubled the work of full compactions.
  bool is_space_low() const { return is_space_low_; }

 private:
  bool exceeds_limits(uint64_t garbage_percent) const;
  // Tables that are much smaller than outputs count as runs, which bounds their number.
  size_t count_runs(const SortedRun& run) const;
  size_t count_runs(const RunStack& stack) const;
  std::optional<CompactionJob> plan_merge(const RunStack& stack) const;
  std::optional<CompactionJob> plan_level_zero_merge() const;
  bool has_reclaimable_garbage(const RunStack& stack) const;

  const TableLayout& layout_;
  const CompactionContext context_;
  const uint64_t negligible_bytes_ = context_.table_size_bytes / 8;
  size_t max_stack_run_count_ = 0;
  uint64_t garbage_bytes_ = 0;
  uint64_t garbage_limit_bytes_ = 0;
  bool is_space_low_ = false;
};

}  // namespace hivegraph::storage
