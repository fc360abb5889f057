#include "runtime/thread_scheduling.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include "base/types.h"

namespace hivegraph {
namespace {

// Gives a background thread a quarter of a core that it shares with a busy reactor.
constexpr int background_nice_increment = 5;
constexpr size_t max_thread_name_length = 15;
// A thread with the shorter slice preempts at its wake-up.
constexpr Duration executor_time_slice = 100us;
constexpr Duration reactor_time_slice = 500us;
constexpr Duration background_work_duration = 200us;
constexpr Duration background_pause_duration = 400us;
constexpr Duration relaxed_work_duration = 100us;
constexpr Duration relaxed_pause_duration = 1400us;

std::atomic<int> awake_reactor_count = 0;
thread_local bool is_background_thread = false;
thread_local const std::atomic<double>* urgency_source = nullptr;
thread_local std::chrono::steady_clock::time_point work_start_time;

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, max_thread_name_length).c_str());
}

// Linux ignores this before version 6.12.
void set_time_slice(Duration time_slice) {
  // struct sched_attr, which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = time_slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// If the process may use exactly one CPU for each reactor, gives the calling reactor its own. A
// migration would cost it its processor caches, and two reactors could share a CPU.
void pin_reactor_thread(size_t reactor_index, size_t reactor_count) {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0 ||
      std::cmp_not_equal(CPU_COUNT(&cpus), reactor_count))
    return;
  size_t position = 0;
  for (size_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus) && position++ != reactor_index) CPU_CLR(cpu, &cpus);
  }
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace

void set_up_reactor_thread(size_t reactor_index, size_t reactor_count) {
  set_thread_name("reactor-" + std::to_string(reactor_index));
  set_time_slice(reactor_time_slice);
  pin_reactor_thread(reactor_index, reactor_count);
}

void set_up_executor_thread(const std::string& name) {
  set_thread_name(name);
  set_time_slice(executor_time_slice);
}

void set_background_priority() {
  is_background_thread = true;
  set_time_slice(executor_time_slice);
  // On Linux the nice value belongs to a thread.
  setpriority(PRIO_PROCESS, gettid(),
              getpriority(PRIO_PROCESS, getpid()) + background_nice_increment);
}

void set_urgency_source(const std::atomic<double>* urgency) { urgency_source = urgency; }

void set_reactor_awake(bool is_awake) {
  awake_reactor_count.fetch_add(is_awake ? 1 : -1, std::memory_order_relaxed);
}

void thread_scheduling_internal::pause_if_slice_ended() {
  work_since_clock_read = 0;
  const double urgency = urgency_source ? std::clamp(urgency_source->load(), 0.0, 1.0) : 1;
  const auto interpolate = [&](Duration relaxed, Duration urgent) {
    return relaxed + ((urgent - relaxed) * urgency);
  };
  if (!is_background_thread ||
      std::chrono::steady_clock::now() - work_start_time <
          interpolate(relaxed_work_duration, background_work_duration) ||
      awake_reactor_count.load(std::memory_order_relaxed) == 0) {
    return;
  }
  std::this_thread::sleep_for(interpolate(relaxed_pause_duration, background_pause_duration));
  work_start_time = std::chrono::steady_clock::now();
}

}  // namespace hivegraph
