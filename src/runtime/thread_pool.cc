#include "runtime/thread_pool.h"

#include "runtime/core_scheduler.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph {

ThreadPool::ThreadPool(Runtime& runtime, const std::string& name, size_t thread_count,
                       Runtime::JobPriority priority) {
  for (size_t index = 0; index < thread_count; ++index) {
    CoreScheduler& scheduler =
        runtime.get_reactor(index % runtime.get_reactor_count()).get_scheduler();
    threads_.emplace_back([this, name, priority, &scheduler] {
      set_up_executor_thread(name);
      if (priority == Runtime::JobPriority::Urgent) set_urgent_priority();
      std::optional<WorkScope> scope;
      if (priority == Runtime::JobPriority::Background) {
        set_background_priority();
        scope.emplace(scheduler, WorkClass::Maintenance);
      }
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
