#pragma once

#include <functional>
#include <vector>

#include "base/lifetime.h"
#include "kv/replica/replica.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Runs a leader's multi-step operations as coroutines, and lets only one of them change the shard
// at a time. They suspend only through this object, so destroying it cancels them.
class OperationRunner {
 public:
  // `on_paused` runs when is_serving_paused() becomes true.
  OperationRunner(StoreContext& context, Replica& replica, Callback<> on_paused)
      : context_(context), replica_(replica), on_paused_(std::move(on_paused)) {}

  StoreContext& get_context() { return context_; }
  Replica& get_replica() { return replica_; }

  bool is_busy() const;
  // Runs an operation that changes the shard, or returns Aborted if is_busy().
  Task<absl::Status> run_operation(Task<absl::Status> operation);
  // The same, for an operation that nobody waits for.
  void start_operation(Task<absl::Status> operation);

  // Returns false if `condition` was still false after `timeout`.
  Task<bool> wait_until(std::function<bool()> condition,
                        std::optional<Duration> timeout = std::nullopt);
  Task<> sleep_for(Duration delay);

  // Call it right after a read of the shard's rows has missed, and repeat the read right after it.
  // The store then keeps what the attempts need, which it cannot for a condition of wait_until().
  Task<> wait_for_load();

  // Like await_callback(), but does not resume after this object has been destroyed.
  template <typename Result>
  Task<Result> await_result(Callback<Callback<Result>> start) {
    Result result = co_await await_callback<Result>(
        [&](auto on_done) { start(lifetime_.guard_callback(std::move(on_done))); });
    replica_.schedule_processing();
    co_return result;
  }

  // Proposes `command` and returns its index once it is applied.
  Task<raft::Index> commit_control(ControlCommand command);
  // True while an entry that changes the shard's range, or freezes it, is unapplied.
  bool is_serving_paused() const { return replica_.get_applied_index() < pause_end_index_; }

  // The members that are down or far behind.
  std::vector<NodeId> list_lagging_nodes();

  // Resumes the coroutines whose condition holds or whose timeout has passed.
  void resume_waiters();
  // Raft's output can satisfy a condition: the only voter confirms a read round without a message.
  bool has_satisfied_waiter() const {
    return std::ranges::any_of(waiters_,
                               [](const Waiter& waiter) { return (*waiter.condition)(); });
  }
  bool has_waiters() const { return !waiters_.empty(); }
  MonotonicTime get_deadline() const;

 private:
  struct Waiter {
    std::function<bool()>* condition;
    MonotonicTime deadline;
    Callback<bool> resume;
  };

  StoreContext& context_;
  Replica& replica_;
  Callback<> on_paused_;
  bool is_running_operation_ = false;
  raft::Index pause_end_index_ = 0;
  std::vector<Waiter> waiters_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::kv
