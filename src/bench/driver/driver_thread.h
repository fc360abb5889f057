// The part of a run that one reactor executes.
#pragma once

#include <absl/random/random.h>

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "bench/driver/load_driver.h"

namespace hivegraph::bench {

// Shared by the threads of a run and their supervisor.
struct RunState {
  size_t thread_count = 0;
  std::atomic<size_t> ready_count = 0;
  std::atomic<size_t> finished_count = 0;
  std::atomic<bool> is_started = false;  // Publishes the times.
  Clock::time_point warmup_start_time;
  Clock::time_point start_time;
  std::atomic<Clock::time_point> end_time;  // Moves earlier to end a run.
  alignas(64) std::atomic<uint64_t> miss_count = 0;
};

// Schedules this thread's share of the operations, and records their outcomes.
class DriverThread {
 public:
  DriverThread(Reactor& reactor, Store& store, OperationSource& source, const RunOptions& options,
               RunState& state);

  const RunResult& get_result() const { return result_; }

 private:
  enum class Stage : uint8_t { Connecting, Ready, Running, Draining };

  void handle_tick();
  void submit_due_operations(Clock::time_point now);
  void fill_pipelines();
  bool submit_operation(Clock::time_point scheduled_time, Clock::time_point now);
  void submit_probes(Clock::time_point now);
  void dispatch_operation(Operation& operation);
  void flush_operations();
  void advance_schedule();
  Operation& acquire_operation(Clock::time_point scheduled_time, Clock::time_point now);
  size_t get_outstanding_count() const { return operations_.size() - free_operations_.size(); }
  void complete_operation(Operation& operation, const Outcome& outcome);
  void record_outcome(const Operation& operation, const Outcome& outcome);

  Reactor& reactor_;
  OperationSource& source_;
  const RunOptions& options_;
  RunState& state_;
  std::deque<Operation> operations_;
  std::vector<Operation*> free_operations_;
  std::deque<Operation*> waiting_operations_;  // For an idle connection of a pool.
  std::unique_ptr<StoreSession> session_;
  std::unique_ptr<Timer> timer_;
  Stage stage_ = Stage::Connecting;
  size_t connection_count_ = 0;
  bool is_fill_deferred_ = false;
  // A failure pauses a closed loop until the next tick, so that it cannot spin on a dead cluster.
  bool is_fill_paused_ = false;
  Clock::time_point next_time_;
  absl::InsecureBitGen random_;
  uint64_t unreported_miss_count_ = 0;
  RunResult result_;
};

}  // namespace hivegraph::bench
