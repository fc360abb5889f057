#include "runtime/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace hivegraph {
namespace {

// Gives a background thread a quarter of a core that it shares with a busy reactor.
constexpr int background_nice_increment = 5;
constexpr size_t max_thread_name_length = 15;
// A thread with the shorter slice preempts at its wake-up, and gives the core back sooner.
constexpr Duration executor_time_slice = 100us;

}  // namespace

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

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, max_thread_name_length).c_str());
}

void set_background_priority() {
  set_time_slice(executor_time_slice);
  // On Linux the nice value belongs to a thread.
  setpriority(PRIO_PROCESS, gettid(),
              getpriority(PRIO_PROCESS, getpid()) + background_nice_increment);
}

ThreadPool::ThreadPool(const std::string& name, size_t thread_count,
                       Runtime::JobPriority priority) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name, priority] {
      set_thread_name(name);
      set_time_slice(executor_time_slice);
      if (priority == Runtime::JobPriority::Background) set_background_priority();
      while (Callback<> job = wait_for_job()) job();
    });
  }
}

void ThreadPool::submit(Callback<> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  condition_.notify_one();
}

void ThreadPool::submit_with_pause(Duration pause, Callback<> job) {
  submit([pause, job = std::move(job)]() mutable {
    std::this_thread::sleep_for(pause);
    job();
  });
}

void ThreadPool::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

bool ThreadPool::discard_jobs() { return !std::exchange(jobs_, {}).empty(); }

Callback<> ThreadPool::wait_for_job() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
  if (is_stopping_) return nullptr;
  Callback<> job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace hivegraph
