#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <vector>

#include "kv/replica/replica_set.h"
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
  // Returns a view in which the shard's keys and records are as of one index: `index` or a later
  // one, if the replica has it.
  Task<std::shared_ptr<const storage::EngineSnapshot>> create_shard_snapshot(ShardId shard,
                                                                             raft::Index index);
  // Waits until the engine holds each key of the shard as of `index` or later.
  Task<> wait_until_keys_saved(ShardId shard, raft::Index index);
  // Like wait_for_checkpoint(), but a partial one suffices if the engine has most of the shard's
  // size.
  Task<> wait_until_measurable(ShardId shard, Duration max_delay);

  bool is_awaited() const { return !waiters_.empty() && due_time_ <= context_.reactor.get_time(); }
  bool is_writing() const { return is_writing_; }
  // Saves exactly the current state, and returns before a later checkpoint starts. No checkpoint
  // may be in progress.
  Task<> write_checkpoint_now();

 private:
  Task<> request_checkpoint(Duration max_delay, bool must_be_full);
  void schedule_checkpoint(MonotonicTime due_time);
  size_t draw_log_limit();
  size_t get_max_dirty_bytes() const;
  double get_waiter_urgency() const;
  storage::WriteBackLimits choose_write_back_limits(bool has_timed_out) const;
  Task<> write_checkpoint();
  // Runs on the commit executor.
  absl::Status commit_checkpoint(const storage::DirtySet& dirty_set, LocalWrites writes,
                                 storage::BatchWriter& batch);

  StoreContext& context_;
  ReplicaSet& replicas_;
  std::unique_ptr<Timer> timer_;
  MonotonicTime due_time_ = MonotonicTime::max();
  MonotonicTime earliest_start_time_;
  size_t log_limit_bytes_;
  bool is_full_requested_ = false;
  bool may_have_change_file_ = true;
  bool is_writing_ = false;
  size_t logged_size_bytes_ = 0;
  std::vector<Callback<>> waiters_;
  absl::flat_hash_map<ShardId, raft::Index> saved_indexes_;  // As of the last full checkpoint.
  bool is_engine_complete_ = true;  // No partial checkpoint has begun since then.
  std::atomic<double> urgency_ = 0;
  storage::ChangeFile change_file_;  // Only the commit executor uses it.
};

}  // namespace hivegraph::kv
