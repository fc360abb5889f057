#pragma once

#include <absl/status/status.h>

#include <memory>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hivegraph::slices {

// A blocking job that runs while the coroutine that started it continues. One runs at a time.
class OverlappedJob {
 public:
  OverlappedJob(Executor& executor, Reactor& reactor) : executor_(executor), reactor_(reactor) {}

  // The previous job must have been awaited. `job` can outlive this object.
  void start_job(absl::AnyInvocable<absl::Status()> job) {
    state_ = std::make_shared<State>();
    executor_.submit(std::move(job), reactor_, [state = state_](absl::Status status) {
      state->status = std::move(status);
      if (state->on_done) std::exchange(state->on_done, nullptr)();
    });
  }

  bool is_started() const { return state_ != nullptr; }

  // Returns OK if no job has been started since the last call.
  Task<absl::Status> wait_for_job() {
    if (state_ && !state_->status) {
      co_await await_callback([&](auto on_done) { state_->on_done = std::move(on_done); });
    }
    co_return state_ ? std::exchange(state_, nullptr)->status.value_or(absl::OkStatus())
                     : absl::OkStatus();
  }

 private:
  struct State {
    std::optional<absl::Status> status;
    Callback<> on_done;
  };

  Executor& executor_;
  Reactor& reactor_;
  std::shared_ptr<State> state_;
};

}  // namespace hivegraph::slices
