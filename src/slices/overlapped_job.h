#pragma once

#include <absl/status/status.h>

#include <memory>
#include <optional>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hivegraph::slices {

// A blocking job that runs while the coroutine that started it continues. One runs at a time.
class OverlappedJob {
 public:
  OverlappedJob(Executor& executor, Reactor& reactor) : executor_(executor), reactor_(reactor) {}

  // The previous job must have been awaited. `job` can outlive this object.
  void start_job(absl::AnyInvocable<absl::Status()> job) {
    result_ = std::make_shared<std::optional<absl::Status>>();
    const auto waiter = std::make_shared<Callback<>>();
    waiter_ = waiter;
    executor_.submit(std::move(job), reactor_, [result = result_, waiter](absl::Status status) {
      *result = std::move(status);
      if (*waiter) std::exchange(*waiter, nullptr)();
    });
  }

  bool is_started() const { return result_ != nullptr; }

  // Returns OK if no job has been started since the last call.
  Task<absl::Status> wait_for_job() {
    if (result_ && !*result_) {
      co_await await_callback([&](auto on_done) {
        if (const auto waiter = waiter_.lock()) *waiter = std::move(on_done);
      });
    }
    co_return result_ ? std::exchange(result_, nullptr)->value_or(absl::OkStatus())
                      : absl::OkStatus();
  }

 private:
  Executor& executor_;
  Reactor& reactor_;
  std::shared_ptr<std::optional<absl::Status>> result_;
  // Only the job's completion owns it. It owns the waiting coroutine, which can own this object, so
  // a stopping runtime could not destroy that coroutine otherwise.
  std::weak_ptr<Callback<>> waiter_;
};

}  // namespace hivegraph::slices
