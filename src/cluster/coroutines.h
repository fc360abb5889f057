// Error propagation and concurrency for runtime/task.h.
#pragma once

#include <memory>
#include <vector>

#include "runtime/task.h"

namespace hivegraph::cluster {

template <typename T>
using ResultTask = Task<absl::StatusOr<T>>;
using StatusTask = Task<absl::Status>;

// Runs `start_task` for all `inputs` concurrently and returns the results in the same order. Every
// task must finish on the calling reactor.
template <typename T, typename Input, typename StartTask>
Task<std::vector<T>> run_concurrently(std::vector<Input> inputs, StartTask start_task) {
  struct State {
    std::vector<T> results;
    size_t pending_count;
    Callback<std::vector<T>> on_done;
  };
  if (inputs.empty()) co_return std::vector<T>();
  co_return co_await await_callback<std::vector<T>>([&](auto on_done) {
    const auto state = std::make_shared<State>(
        State{std::vector<T>(inputs.size()), inputs.size(), std::move(on_done)});
    for (size_t index = 0; index < inputs.size(); ++index) {
      spawn_task(start_task(inputs[index]), [state, index](T result) {
        state->results[index] = std::move(result);
        if (--state->pending_count == 0) state->on_done(std::move(state->results));
      });
    }
  });
}

// For work that is repeated later if it fails.
template <typename T>
void spawn_and_ignore_result(Task<T> task) {
  spawn_task(std::move(task), [](const T& /*result*/) {});
}

}  // namespace hivegraph::cluster
