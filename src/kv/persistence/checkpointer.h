#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kv/replica/replica_set.h"
#include "runtime/disk_operation.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Saves a reactor's replicas atomically, and then releases the log that they came from. It pauses
// applying while checkpoints or the slice store's rewrites lag.
class Checkpointer {
 public:
  Checkpointer(StoreContext& context, ReplicaSet& replicas);

  // Starts or schedules a checkpoint, depending on how much log and deltas have accumulated.
  void on_changes(size_t logged_size_bytes);

  // Waits for a checkpoint that starts after this call and after the replay: within `max_delay`, or
  // when the running one ends. A full disk prolongs the wait.
  Task<> wait_for_checkpoint(Duration max_delay);

  // Replaces the replicas in one step, but runs the new ones only once a checkpoint has saved them,
  // so that no log record or message precedes their state. Returns them in the given order.
  Task<std::vector<Replica*>> replace_replicas(ReplicaReplacement replacement);

  // For an offline store: saves the replayed entries, and stops the runtime.
  Task<> save_and_stop();

 private:
  void schedule_checkpoint(MonotonicTime due_time);
  size_t draw_log_limit();
  bool is_pinning_log() const;
  size_t get_max_log_bytes() const;
  double compute_backlog() const;
  void update_backlog();
  void update_apply_pause();
  Task<> save_deltas();
  Task<> write_checkpoint();
  // Repeats `write` while the disk is full. After any other error it never returns.
  Task<> write_until_saved(absl::AnyInvocable<Task<absl::Status>()> write);
  Task<absl::Status> save_replicas();

  StoreContext& context_;
  ReplicaSet& replicas_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> poll_timer_;
  MonotonicTime due_time_ = MonotonicTime::max();
  size_t log_limit_bytes_;
  bool is_writing_ = false;
  bool is_awaited_ = false;            // The running checkpoint has waiters.
  bool is_waiting_for_space_ = false;  // The running write has failed on a full disk.
  size_t resume_count_ = 0;
  size_t logged_size_bytes_ = 0;
  storage::LogPosition first_logged_position_ = 0;  // Of `logged_size_bytes_`, unless that is zero.
  size_t covered_size_bytes_ = 0;  // The log that the running checkpoint will release.
  std::vector<Callback<>> waiters_;
  std::optional<DiskOperation> apply_wait_;  // While applying awaits the running checkpoint.
};

}  // namespace hivegraph::kv
