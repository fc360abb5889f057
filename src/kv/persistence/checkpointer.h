#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kv/replica/replica_set.h"
#include "runtime/disk_operation.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Saves a reactor's state atomically, and then releases the log that it came from.
//
// A full checkpoint writes all dirty values and changed replicas to the engine. A partial one
// writes some of the values, and appends the changes of the others to a file, so the engine alone
// then has no consistent state.
class Checkpointer {
 public:
  Checkpointer(StoreContext& context, ReplicaSet& replicas);

  // Starts or schedules a checkpoint, depending on how much log and dirty memory has accumulated.
  void on_changes(size_t logged_size_bytes);

  // Waits for a full checkpoint that starts after this call: after `max_delay` at the latest,
  // unless the previous one is too recent.
  Task<> wait_for_checkpoint(Duration max_delay);

  // Starts at once, so no other checkpoint may be running. During the replay the checkpoint is
  // full, pauses applying and releases no log, because some recovered records may have no replica
  // yet.
  Task<> write_checkpoint();

  bool is_awaited() const { return !waiters_.empty() && due_time_ <= context_.reactor.get_time(); }

 private:
  void schedule_checkpoint(MonotonicTime due_time);
  size_t draw_log_limit();
  size_t get_max_dirty_bytes() const;
  bool is_pinning_log() const;
  bool is_log_too_long() const;
  double compute_backlog() const;
  storage::WriteBackLimits choose_write_back_limits(bool has_timed_out) const;
  // Whether partial checkpoints could bring the free space below two disk reserves. Blocks.
  bool is_disk_space_low(uint64_t data_size_bytes, uint64_t unsaved_size_bytes) const;
  // Runs on the commit executor.
  absl::Status commit_checkpoint(const storage::DirtySet& dirty_set, LocalWrites writes,
                                 storage::BatchWriter& batch);

  StoreContext& context_;
  ReplicaSet& replicas_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> log_poll_timer_;
  MonotonicTime due_time_ = MonotonicTime::max();
  MonotonicTime earliest_start_time_;
  size_t log_limit_bytes_;
  bool may_have_change_file_ = true;
  bool is_disk_space_low_ = false;  // At the end of the last checkpoint.
  bool is_writing_ = false;
  bool is_writing_awaited_ = false;  // By a caller, or for the memory that it frees.
  size_t logged_size_bytes_ = 0;
  storage::LogPosition first_logged_position_ = 0;  // Of `logged_size_bytes_`, unless that is zero.
  size_t covered_size_bytes_ = 0;  // The log that the running checkpoint will release.
  std::vector<Callback<>> waiters_;
  std::optional<DiskOperation> apply_wait_;  // While applying awaits the running checkpoint.
  storage::ChangeFile change_file_;          // Only the commit executor uses it.
};

}  // namespace hivegraph::kv
