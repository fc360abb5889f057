#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "kv/replica_set.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Writes all of a reactor's dirty keys and changed replica records to the engine as one atomic
// batch, and then releases the log that they came from.
class Checkpointer {
 public:
  Checkpointer(StoreContext& context, ReplicaSet& replicas);

  // Starts or schedules a checkpoint, depending on how much log and dirty memory has accumulated.
  void on_changes(size_t logged_size_bytes);

  // Waits for a checkpoint that starts after this call: after `max_delay` at the latest, unless the
  // previous one is too recent.
  Task<> wait_for_checkpoint(Duration max_delay);
  // Waits until the engine holds the shard's state as of `index` or later, if the replica has it.
  Task<> wait_until_saved(ShardId shard, raft::Index index);

  bool is_awaited() const { return !waiters_.empty() && due_time_ <= context_.reactor.get_time(); }
  bool is_writing() const { return is_writing_; }
  // Saves exactly the current state, and returns before a later checkpoint starts. No checkpoint
  // may be in progress.
  Task<> write_checkpoint_now();

 private:
  void schedule_checkpoint(MonotonicTime due_time);
  Task<> write_checkpoint();

  StoreContext& context_;
  ReplicaSet& replicas_;
  std::unique_ptr<Timer> timer_;
  MonotonicTime due_time_ = MonotonicTime::max();
  MonotonicTime earliest_start_time_;
  bool is_writing_ = false;
  size_t logged_size_bytes_ = 0;
  std::vector<Callback<>> waiters_;
  absl::flat_hash_map<ShardId, raft::Index> saved_indexes_;
};

}  // namespace hivegraph::kv
