#include "runtime/reactor_pinner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <fstream>
#include <limits>
#include <mutex>
#include <utility>

#include "runtime/thread_scheduling.h"

namespace hivegraph {
namespace {

constexpr Duration sample_interval = 1s;
constexpr double min_waiting_cores = 0.1;
// The gap between these two keeps a steady load from alternating between the states.
constexpr double min_idle_cores_to_release = 0.5;
constexpr double max_idle_cores_to_pin = 0.2;

// Returns zero if the kernel does not report it, which keeps the reactors pinned.
Duration read_waiting_time(pid_t thread_id) {
  std::ifstream statistics(fmt::format("/proc/self/task/{}/schedstat", thread_id));
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
  statistics >> running_ns >> waiting_ns;
  return Duration(waiting_ns);
}

// `cpus` is sorted, like the file.
Duration read_idle_time(std::span<const size_t> cpus) {
  std::ifstream statistics("/proc/stat");
  int64_t tick_count = 0;
  for (std::string name; !cpus.empty() && statistics >> name;) {
    if (name == fmt::format("cpu{}", cpus.front())) {
      std::array<int64_t, 5> ticks{};  // User, nice, system, idle, and idle during I/O.
      for (int64_t& value : ticks) statistics >> value;
      tick_count += ticks[3] + ticks[4];
      cpus = cpus.subspan(1);
    }
    statistics.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count;
}

}  // namespace

std::vector<size_t> list_reactor_cpus(size_t reactor_count) {
  cpu_set_t set;
  if (sched_getaffinity(getpid(), sizeof(set), &set) != 0 ||
      std::cmp_not_equal(CPU_COUNT(&set), reactor_count)) {
    return {};
  }
  std::vector<size_t> cpus;
  for (size_t cpu = 0; cpus.size() < reactor_count; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_thread_cpus(pid_t thread_id, std::span<const size_t> cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const size_t cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(thread_id, sizeof(set), &set);
}

void PinningPolicy::record_interval(const Usage& usage) {
  switch (state_) {
    case State::Pinned:
      if (remaining_interval_count_ > 0) {
        --remaining_interval_count_;
      } else if (usage.idle_cores >= min_idle_cores_to_release &&
                 usage.max_waiting_cores >= min_waiting_cores) {
        pinned_waiting_cores_ = usage.max_waiting_cores;
        state_ = State::Trial;
      }
      break;
    case State::Trial:
      state_ =
          usage.max_waiting_cores < pinned_waiting_cores_ * 2 / 3 ? State::Released : State::Pinned;
      if (state_ == State::Pinned) remaining_interval_count_ = retry_interval_count;
      break;
    case State::Released:
      if (usage.idle_cores < max_idle_cores_to_pin) state_ = State::Pinned;
      break;
  }
}

ReactorPinner::ReactorPinner(size_t reactor_count)
    : cpus_(list_reactor_cpus(reactor_count)), thread_ids_(cpus_.size()) {
  if (cpus_.size() < 2) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { monitor_usage(stop_token); });
}

void ReactorPinner::add_calling_thread(size_t reactor_index) {
  if (cpus_.empty()) return;
  set_thread_cpus(0, std::span(cpus_).subspan(reactor_index, 1));
  thread_ids_[reactor_index] = gettid();
}

ReactorPinner::Sample ReactorPinner::read_sample() const {
  Sample sample{.time = read_monotonic_clock(), .idle_time = read_idle_time(cpus_)};
  for (const auto& id : thread_ids_) sample.waiting_times.push_back(read_waiting_time(id));
  return sample;
}

// It has its own thread, because /proc/stat can take a millisecond on a large machine.
void ReactorPinner::monitor_usage(const std::stop_token& stop_token) {
  set_up_executor_thread("reactor-pinner");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  const auto is_stopping = [&] { return stop_token.stop_requested(); };
  PinningPolicy policy;
  for (Sample last = read_sample();
       !condition.wait_for(lock, stop_token, sample_interval, is_stopping);) {
    const Sample first = std::exchange(last, read_sample());
    const std::chrono::duration<double> elapsed = last.time - first.time;
    PinningPolicy::Usage usage{.idle_cores = (last.idle_time - first.idle_time) / elapsed};
    for (size_t index = 0; index < cpus_.size(); ++index) {
      const Duration waiting_time = last.waiting_times[index] - first.waiting_times[index];
      usage.max_waiting_cores = std::max(usage.max_waiting_cores, waiting_time / elapsed);
    }
    const bool was_pinned = policy.is_pinned();
    policy.record_interval(usage);
    const bool is_pinned = policy.is_pinned();
    // An operator who has changed the CPUs of the running process decides alone.
    if (is_pinned == was_pinned || list_reactor_cpus(cpus_.size()) != cpus_) continue;
    const std::span cpus(cpus_);
    for (size_t index = 0; index < cpus.size(); ++index) {
      if (thread_ids_[index] != 0)
        set_thread_cpus(thread_ids_[index], is_pinned ? cpus.subspan(index, 1) : cpus);
    }
  }
}

}  // namespace hivegraph
