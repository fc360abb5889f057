#pragma once

#include <optional>

#include "kv/rebalancing/admin_handler.h"
#include "kv/rebalancing/operation_runner.h"
#include "kv/rebalancing/split_controller.h"
#include "kv/replica/shard_server.h"

namespace hivegraph::kv {

// The state of a replica for one term of leadership, from when it has applied the entries of all
// earlier leaders. Destroying it cancels the operations in progress.
class Leader {
 public:
  Leader(StoreContext& context, ReplicaHost& host, Replica& replica);

  raft::Term get_term() const { return term_; }
  ShardServer* get_server() {
    return server_ ? &*server_ : nullptr;
  }  // Null while serving is paused.
  AdminHandler& get_admin_handler() { return admin_handler_; }

  // The request's key must be within the shard.
  void receive_request(const ReceivedRequest& received);
  // For a read after whose arrival this term was confirmed. Returns false, having done nothing, if
  // the read must go through receive_request() or be redirected.
  bool execute_confirmed_read(ReceivedRequest& received);
  void request_split(std::string_view key) { split_controller_.request_split(key); }
  // Raises the shard's epoch if the router has a route for its keys that its log does not explain.
  // Such a route is of a history that has given way, and would otherwise hide the shard for good.
  void supersede_conflicting_routes();

  // Starts or stops serving, as the state of the replica and of its operations requires.
  void update_serving();
  // Drops the state machine's leader-only state. The routers resend the unanswered requests.
  void restart_serving();
  void process_events();
  bool has_ready_work() const {
    return (server_ && server_->has_ready_work()) || operations_.has_satisfied_waiter();
  }
  bool has_waiting_operation() const { return operations_.has_waiters(); }
  MonotonicTime get_deadline() const;
  // Whether serving has been paused for longer than a split, merge or leader transfer takes.
  bool is_stalled() const;

  // Redirects every unanswered request. The caller then destroys this object.
  void resign();

  // Start loading the state that a read, or process_events(), uses into the CPU cache.
  void prefetch_read_state() const {
    __builtin_prefetch(this);
    prefetch_bytes(&split_controller_, sizeof(split_controller_) + 2 * cache_line_size_bytes);
    __builtin_prefetch(&paused_requests_);
  }
  void prefetch_state() const { prefetch_range(this, &admin_handler_); }

 private:
  void record_request(const ReceivedRequest& received);
  bool has_quorum_of(const raft::Configuration& other);
  Task<absl::Status> raise_epoch(uint64_t epoch);
  void stop_serving();
  void start_due_operation();
  void monitor_pause();
  void redirect_paused_requests();

  StoreContext& context_;
  const ReplicaHost& host_;
  Replica& replica_;
  const raft::Term term_;
  OperationRunner operations_;
  SplitController split_controller_;
  std::optional<ShardServer> server_;
  raft::Index last_served_index_ = 0;  // The end of the log when serving last stopped.
  RequestQueue paused_requests_;
  AdminHandler admin_handler_;
  // Both are the maximum while the shard serves.
  MonotonicTime stall_time_ = MonotonicTime::max();
  MonotonicTime next_redirect_time_ = MonotonicTime::max();
};

}  // namespace hivegraph::kv
