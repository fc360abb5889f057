#include "runtime/task.h"

#include <memory>

namespace hivegraph {

void run_after(Reactor& reactor, Duration delay, Callback<> callback) {
  struct State {
    Callback<> callback;
    std::unique_ptr<Timer> timer;
  };
  auto owner = std::make_unique<State>(std::move(callback));
  State& state = *owner;
  // The timer's callback owns the timer, so a stopping runtime frees both.
  state.timer = reactor.create_timer([owner = std::move(owner)]() mutable {
    const std::unique_ptr<State> expired = std::move(owner);
    expired->callback();
  });
  state.timer->schedule_after(delay);
}

Task<> sleep_for(Reactor& reactor, Duration delay) {
  co_await await_callback([&](auto on_done) { run_after(reactor, delay, std::move(on_done)); });
}

}  // namespace hivegraph
