#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "runtime/runtime.h"

namespace hivegraph::legacy {

struct ThreadPool {
  // Calls `job` with each index below `job_count`, and starts none after an error. Blocks.
  absl::Status run_jobs(size_t job_count, absl::FunctionRef<absl::Status(size_t)> job) const {
    std::vector<absl::Status> statuses(std::min(thread_count, job_count));
    std::atomic<size_t> next_index = 0;
    runtime.run_in_parallel(statuses.size(), [&](size_t thread_index) {
      for (size_t index = next_index++; index < job_count; index = next_index++) {
        statuses[thread_index] = job(index);
        if (!statuses[thread_index].ok()) next_index = job_count;
      }
    });
    absl::Status first_error;
    for (const absl::Status& status : statuses) first_error.Update(status);
    return first_error;
  }

  Runtime& runtime;
  size_t thread_count;
};

}  // namespace hivegraph::legacy
