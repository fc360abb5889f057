#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/runtime.h"

namespace hivegraph {

// Its threads start at construction.
class ThreadPool final : public Executor {
 public:
  // Background jobs count as maintenance on the reactors of `runtime`, outside other WorkScopes.
  ThreadPool(Runtime& runtime, const std::string& name, size_t thread_count,
             Runtime::JobPriority priority);

  void submit(Callback<> job) override;
  void submit_with_pause(Duration pause, Callback<> job) override;

  // No job starts after this call. Thread-safe.
  void request_stop();
  // Must follow request_stop() and precede destruction.
  void join_threads() { threads_.clear(); }
  // Returns whether any job was queued.
  bool discard_jobs();

 private:
  // Returns null after request_stop().
  Callback<> wait_for_job();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Callback<>> jobs_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace hivegraph
