#include "runtime/thread_scheduling.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <optional>
#include <thread>
#include <utility>

#include "runtime/core_scheduler.h"
#include "runtime/reactor_pinner.h"

namespace hivegraph {
namespace {

// Gives a background thread a quarter of a core that it shares with a busy reactor.
constexpr int background_nice_increment = 5;
// A thread preempts at its wake-up only if it has not exceeded its share. With equal shares, one
// that wakes several times in a row does not.
constexpr int urgent_nice_increment = -15;
constexpr size_t max_thread_name_length = 15;
// A thread with the shorter slice preempts at its wake-up.
constexpr Duration executor_time_slice = 100us;
constexpr Duration reactor_time_slice = 500us;
constexpr Duration background_slice_duration = 200us;

std::atomic<size_t> process_reactor_count = 0;
thread_local bool is_executor_thread = false;
thread_local WorkScope* current_scope = nullptr;
thread_local MonotonicTime slice_start_time;
thread_local std::optional<size_t> pinned_reactor_index;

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

// On Linux the nice value belongs to a thread.
void set_nice_increment(int increment) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + increment);
}

// If the process may use exactly one CPU for each reactor, restricts the calling thread to that of
// `reactor_index`, or for nullopt to all of them. Otherwise the background threads of two cores'
// schedulers could share a CPU.
void pin_thread(std::optional<size_t> reactor_index) {
  if (std::exchange(pinned_reactor_index, reactor_index) == reactor_index) return;
  const std::vector<size_t> cpus = list_reactor_cpus(process_reactor_count);
  if (cpus.empty()) return;
  set_thread_cpus(0, reactor_index ? std::span(cpus).subspan(*reactor_index, 1) : cpus);
}

}  // namespace

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void set_up_reactor_thread(size_t reactor_index, size_t reactor_count) {
  set_thread_name("reactor-" + std::to_string(reactor_index));
  set_time_slice(reactor_time_slice);
  process_reactor_count = reactor_count;
}

void set_up_executor_thread(const std::string& name) {
  is_executor_thread = true;
  set_thread_name(name);
  set_time_slice(executor_time_slice);
}

void set_urgent_priority() { set_nice_increment(urgent_nice_increment); }

void set_background_priority() {
  set_time_slice(executor_time_slice);
  set_nice_increment(background_nice_increment);
}

WorkScope::WorkScope(CoreScheduler& scheduler, WorkClass work_class)
    : scheduler_(scheduler),
      work_class_(work_class),
      outer_scope_(std::exchange(current_scope, this)),
      reported_cpu_time_(scheduler.get_reactor().read_thread_cpu_time()) {}

WorkScope::~WorkScope() {
  report_usage();
  current_scope = outer_scope_;
  if (outer_scope_ != nullptr) outer_scope_->reported_cpu_time_ = reported_cpu_time_;
}

void WorkScope::report_usage() {
  const Duration cpu_time = scheduler_.get_reactor().read_thread_cpu_time();
  scheduler_.add_usage(work_class_, cpu_time - std::exchange(reported_cpu_time_, cpu_time));
}

void WorkScope::wait_for_turn() {
  report_usage();
  const MonotonicTime now = read_monotonic_clock();
  pin_thread(scheduler_.has_interactive_load(now)
                 ? std::optional(scheduler_.get_reactor().get_index())
                 : std::nullopt);
  std::this_thread::sleep_for(scheduler_.get_resume_time(work_class_, now) - now);
}

void thread_scheduling_internal::pause_if_slice_ended() {
  work_since_clock_read = 0;
  if (!is_executor_thread || current_scope == nullptr ||
      read_monotonic_clock() < slice_start_time + background_slice_duration) {
    return;
  }
  current_scope->wait_for_turn();
  slice_start_time = read_monotonic_clock();
}

}  // namespace hivegraph
