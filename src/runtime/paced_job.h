#pragma once

#include <type_traits>

#include "runtime/core_scheduler.h"

namespace hivegraph {

// Like run_job(), but adds the job's CPU time to the usage of `work_class`, and returns once that
// class has paid for it. Concurrent callers therefore resume one after another.
template <typename Job>
Task<std::invoke_result_t<Job>> run_paced_job(Executor& executor, Reactor& reactor,
                                              WorkClass work_class, Job job) {
  auto result = co_await run_job(executor, reactor, [&] {
    const Duration start_time = reactor.read_thread_cpu_time();
    auto job_result = job();
    reactor.get_scheduler().add_usage(work_class, reactor.read_thread_cpu_time() - start_time);
    return job_result;
  });
  co_await reactor.get_scheduler().wait_for_turn(work_class);
  co_return result;
}

}  // namespace hivegraph
