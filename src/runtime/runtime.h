#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <utility>

#include "base/status.h"
#include "base/types.h"
#include "runtime/file_system.h"
#include "runtime/reactor.h"

namespace hivegraph {

// Runs blocking jobs off the reactors. Thread-safe. With one thread, jobs run in submission order.
// A job must not wait for another job or for a reactor, because the simulator has one thread.
class Executor {
 public:
  virtual ~Executor() = default;

  virtual void submit(Callback<> job) = 0;
  // The job occupies its thread during `pause`.
  virtual void submit_with_pause(Duration pause, Callback<> job) = 0;

  // Runs `job`, then passes its result to `on_done` on `reactor`.
  template <typename Job, typename Completion>
  void submit(Job job, Reactor& reactor, Completion on_done) {
    submit([job = std::move(job), &reactor, on_done = std::move(on_done)]() mutable {
      reactor.post(
          [result = job(), on_done = std::move(on_done)]() mutable { on_done(std::move(result)); });
    });
  }
};

// The totals of all threads since the process started.
struct ProcessUsage {
  Duration cpu_time{};
  uint64_t disk_bytes = 0;  // Read and written.
};

// The only source of threads, time, I/O and randomness for one node.
//
// A node's objects are constructed before the runtime runs and destroyed after it has stopped; at
// those times one thread may use every reactor. Stopping joins all threads and destroys the pending
// callbacks without running them, so an object that lives as long as the node may capture `this`.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual size_t get_reactor_count() const = 0;
  virtual Reactor& get_reactor(size_t index) = 0;
  virtual FileSystem& get_file_system() = 0;

  enum class JobPriority : uint8_t { Urgent, Foreground, Background };

  // The runtime owns the executor. Background threads yield the processor to the others, and
  // urgent ones preempt reactors if the process may raise priorities.
  virtual Executor& create_executor(const std::string& name, size_t thread_count,
                                    JobPriority priority) = 0;

  // Calls `job` with each index below `job_count`, concurrently, and waits. For start-up only.
  virtual void run_in_parallel(size_t job_count, absl::FunctionRef<void(size_t)> job) = 0;

  // Thread-safe.
  virtual void generate_secure_random(std::span<char> output) = 0;

  // Thread-safe. It is a system call.
  virtual ProcessUsage read_process_usage() const { return {}; }

  // Stops the node, which runs no callback after those in progress. Thread-safe. `reason` is OK for
  // a shutdown, Aborted if the node must be started again at once, or else a fatal error.
  virtual void request_stop(absl::Status reason) = 0;
};

}  // namespace hivegraph
