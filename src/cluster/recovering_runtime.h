#pragma once

#include <mutex>

#include "cluster/data_directory.h"
#include "runtime/runtime.h"

namespace hivegraph::cluster {

// Turns a stop for DataLoss into a restart with an empty store, and forwards everything else.
class RecoveringRuntime final : public Runtime {
 public:
  RecoveringRuntime(Runtime& runtime, const DataDirectory& directory)
      : runtime_(runtime), directory_(directory) {}

  size_t get_reactor_count() const override { return runtime_.get_reactor_count(); }
  Reactor& get_reactor(size_t index) override { return runtime_.get_reactor(index); }
  FileSystem& get_file_system() override { return runtime_.get_file_system(); }
  Executor& create_executor(const std::string& name, size_t thread_count,
                            JobPriority priority) override {
    return runtime_.create_executor(name, thread_count, priority);
  }
  void run_in_parallel(size_t job_count, absl::FunctionRef<void(size_t)> job) override {
    runtime_.run_in_parallel(job_count, job);
  }
  void generate_secure_random(std::span<char> output) override {
    runtime_.generate_secure_random(output);
  }
  ProcessUsage read_process_usage() const override { return runtime_.read_process_usage(); }

  // Blocks even on a reactor, which must not run another callback on the invalid store.
  void request_stop(absl::Status reason) override {
    const std::lock_guard lock(stop_mutex_);
    runtime_.request_stop(directory_.invalidate_on_data_loss(std::move(reason)));
  }

 private:
  Runtime& runtime_;
  const DataDirectory& directory_;
  // Several threads can find the same damage, and concurrent writes of one file fail.
  std::mutex stop_mutex_;
};

}  // namespace hivegraph::cluster
