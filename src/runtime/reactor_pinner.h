#pragma once

#include <sched.h>

#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "base/types.h"

namespace hivegraph {

// Returns the CPUs of the process if there is exactly one for each reactor, and otherwise none.
std::vector<size_t> list_reactor_cpus(size_t reactor_count);

// Restricts the thread `thread_id` to `cpus`. Zero names the calling thread.
void set_thread_cpus(pid_t thread_id, std::span<const size_t> cpus);

// Decides once per interval whether each reactor stays on its own CPU. A migration costs a reactor
// its processor caches, but a pinned one cannot leave a CPU that another program occupies. So the
// reactors are released when one of them waits although CPUs are idle, and stay so only if that
// shortens the wait. See journal/reactor-pinning.md.
class PinningPolicy {
 public:
  static constexpr int retry_interval_count = 60;

  // Means over one interval, in cores.
  struct Usage {
    double idle_cores = 0;         // Of all CPUs of the process.
    double max_waiting_cores = 0;  // The most that one reactor was runnable without running.
  };

  bool is_pinned() const { return state_ == State::Pinned; }
  void record_interval(const Usage& usage);

 private:
  enum class State : uint8_t { Pinned, Trial, Released };

  State state_ = State::Pinned;
  double pinned_waiting_cores_ = 0;   // Before the trial.
  int remaining_interval_count_ = 0;  // Until the next trial is permitted.
};

// Applies a PinningPolicy to the reactors' threads.
class ReactorPinner {
 public:
  // Does nothing unless the process may use exactly one CPU for each reactor.
  explicit ReactorPinner(size_t reactor_count);

  // Each reactor's thread calls this once.
  void add_calling_thread(size_t reactor_index);

 private:
  struct Sample {
    MonotonicTime time;
    Duration idle_time{};
    std::vector<Duration> waiting_times;  // By reactor index.
  };

  Sample read_sample() const;
  void monitor_usage(const std::stop_token& stop_token);

  const std::vector<size_t> cpus_;
  std::vector<std::atomic<pid_t>> thread_ids_;  // Zero until the thread has started.
  std::jthread thread_;
};

}  // namespace hivegraph
