#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/runtime.h"
#include "simulated_runtime/simulated_reactor.h"

namespace hivegraph::simulation {

class SimulatedExecutor;

struct CrashOptions {
  // If false, the machine is silent until its next runtime starts, as after a power loss.
  bool resets_connections = true;
  bool loses_unsynced_writes = true;
};

// One run of a node's process. To restart a node: stop it, destroy its objects, destroy its runtime
// and construct another on the same machine.
class SimulatedRuntime final : public Runtime {
 public:
  explicit SimulatedRuntime(Machine& machine, size_t reactor_count = 1);
  ~SimulatedRuntime() override;

  size_t get_reactor_count() const override { return reactors_.size(); }
  Reactor& get_reactor(size_t index) override { return reactors_.at(index); }
  SimulatedDisk& get_file_system() override { return process_.machine.disk; }
  Executor& create_executor(const std::string& name, size_t thread_count,
                            JobPriority priority) override;
  void run_in_parallel(size_t job_count, absl::FunctionRef<void(size_t)> job) override {
    for (size_t index = 0; index < job_count; ++index) job(index);
  }
  void generate_secure_random(std::span<char> output) override;
  ProcessUsage read_process_usage() const override { return usage_; }
  void request_stop(absl::Status reason) override;

  // Simulated code takes no time and no disk bandwidth, so only this adds to the process's usage.
  void add_usage(const ProcessUsage& usage) {
    usage_.cpu_time += usage.cpu_time;
    usage_.disk_bytes += usage.disk_bytes;
  }

  // Adds `delay` to each later job of the executors named `name`.
  void set_executor_delay(const std::string& name, Duration delay);

  // While paused, the node runs no callback, but its kernel accepts connections and bytes.
  void pause();
  void resume();

  // Stops the node at once and destroys its pending callbacks. They must not make this call.
  void crash(const CrashOptions& options = {});
  // Crashes just before a later disk mutation (a write, sync, engine commit or directory change),
  // after `mutation_count` others. This reaches states inside an executor job.
  void crash_after_disk_mutations(size_t mutation_count, const CrashOptions& options = {});

  // `on_stopped` runs after request_stop() or crash_after_disk_mutations() has stopped the node,
  // outside the node's callbacks. It may destroy this runtime.
  void set_stop_handler(Callback<absl::Status> on_stopped) { on_stopped_ = std::move(on_stopped); }
  // Empty while the node runs, and Cancelled after a crash.
  const std::optional<absl::Status>& get_stop_reason() const { return stop_reason_; }

 private:
  void schedule_stop(absl::Status reason, const CrashOptions& options);

  Process process_;
  ProcessUsage usage_;
  std::deque<SimulatedReactor> reactors_;
  std::vector<std::unique_ptr<SimulatedExecutor>> executors_;
  std::optional<absl::Status> stop_reason_;
  EventId stop_event_;
  Callback<absl::Status> on_stopped_;
};

}  // namespace hivegraph::simulation
