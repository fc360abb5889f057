// Coroutines for cold paths.
//
// A suspended chain of tasks is owned by the callback that will resume it. Destroying that callback
// without invoking it, as a stopping runtime does, destroys the whole chain. Therefore a coroutine
// must not itself own the object that stores the callback.
//
// A task starts when it is awaited or spawned, so take parameters by value unless they outlive it.
// Do not spawn a coroutine lambda that has captures: they are not part of the coroutine frame.
#pragma once

#include <atomic>
#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "runtime/runtime.h"

// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define CO_ASSIGN_OR_RETURN(target, expression)                          \
  auto HIVEGRAPH_CONCATENATE(result_, __LINE__) = (expression);          \
  CO_RETURN_IF_ERROR(HIVEGRAPH_CONCATENATE(result_, __LINE__).status()); \
  target = *std::move(HIVEGRAPH_CONCATENATE(result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)

namespace hivegraph {
namespace task_internal {

template <typename T>
struct ResultStorage {
  void return_value(T value) { result.emplace(std::move(value)); }
  T take_result() { return *std::move(result); }  // NOLINT(bugprone-unchecked-optional-access)

  std::optional<T> result;
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void take_result() {}
};

// The outermost coroutine of a chain, which starts at once and frees itself when it finishes.
struct RootTask {
  struct promise_type {  // NOLINT(readability-identifier-naming)
    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    // Keeps the type from being an aggregate, which the coroutine's arguments would initialize.
    promise_type() = default;

    std::coroutine_handle<> root = std::coroutine_handle<promise_type>::from_promise(*this);
  };
};

template <typename T, typename Start>
class [[nodiscard]] CallbackAwaiter {
 public:
  explicit CallbackAwaiter(Start start) : start_(std::move(start)) {}

  bool await_ready() const { return false; }

  // Not inlined, so that no local variable is stored in the frame that this call can destroy.
  template <typename Promise>
  [[gnu::noinline]] bool await_suspend(std::coroutine_handle<Promise> caller) {
    caller_ = caller;
    root_ = caller.promise().root;
    start_(Completion(this));
    const State state = state_.exchange(State::Suspended);
    if (state == State::Abandoned) root_.destroy();
    return state != State::Completed;
  }

  T await_resume() { return storage_.take_result(); }

 private:
  enum class State : uint8_t { Starting, Suspended, Completed, Abandoned };

  class Completion {
   public:
    explicit Completion(CallbackAwaiter* awaiter) : awaiter_(awaiter) {}
    Completion(Completion&& other) noexcept : awaiter_(std::exchange(other.awaiter_, nullptr)) {}
    ~Completion() {
      if (awaiter_ && awaiter_->state_.exchange(State::Abandoned) == State::Suspended) {
        awaiter_->root_.destroy();
      }
    }

    template <typename... Arguments>
    void operator()(Arguments&&... arguments) {
      CallbackAwaiter* awaiter = std::exchange(awaiter_, nullptr);
      HIVEGRAPH_CHECK(awaiter != nullptr, "an awaited callback was invoked twice");
      if constexpr (!std::is_void_v<T>) {
        awaiter->storage_.result.emplace(std::forward<Arguments>(arguments)...);
      }
      if (awaiter->state_.exchange(State::Completed) == State::Suspended) awaiter->caller_.resume();
    }

   private:
    CallbackAwaiter* awaiter_;
  };

  Start start_;
  ResultStorage<T> storage_;
  std::atomic<State> state_ = State::Starting;
  std::coroutine_handle<> caller_;
  std::coroutine_handle<> root_;
};

class [[nodiscard]] ReactorAwaiter : public std::suspend_always {
 public:
  explicit ReactorAwaiter(Reactor& reactor) : reactor_(reactor) {}

  // Not inlined, because the other thread can resume the frame before this call returns.
  template <typename Promise>
  [[gnu::noinline]] void await_suspend(std::coroutine_handle<Promise> caller) {
    std::unique_ptr<void, FrameDeleter> root(caller.promise().root.address());
    reactor_.post([caller, root = std::move(root)]() mutable {
      std::ignore = root.release();
      caller.resume();
    });
  }

 private:
  struct FrameDeleter {
    void operator()(void* frame) const { std::coroutine_handle<>::from_address(frame).destroy(); }
  };

  Reactor& reactor_;
};

}  // namespace task_internal

// A lazily started coroutine. Await it once, or pass it to spawn_task().
template <typename T = void>
class [[nodiscard]] Task {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming)
  struct promise_type : task_internal::ResultStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> task) noexcept {
        return task.promise().caller;
      }
    };

    promise_type() = default;
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
    std::coroutine_handle<> root;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    handle_.promise().caller = caller;
    handle_.promise().root = caller.promise().root;
    return handle_;
  }

  T await_resume() { return handle_.promise().take_result(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Runs `task` on the calling thread until its first suspension.
inline task_internal::RootTask spawn_task(Task<> task) { co_await task; }

// Also passes the result to `on_done`, which runs inside this call if `task` never suspends.
template <typename T, typename Completion>
task_internal::RootTask spawn_task(Task<T> task, Completion on_done) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    on_done();
  } else {
    on_done(co_await task);
  }
}

// Calls `start` with a callback and yields a T constructed from that callback's arguments. The
// callback must be invoked on the calling thread. Choose an owning T for a view:
//
//   auto response = co_await await_callback<absl::StatusOr<std::string>>([&](auto on_done) {
//     endpoint.call(destination, type, request, timeout, channel, std::move(on_done));
//   });
template <typename T = void, typename Start>
auto await_callback(Start start) {
  return task_internal::CallbackAwaiter<T, Start>(std::move(start));
}

// Continues the calling coroutine on `reactor`, after the tasks already posted to it.
inline auto switch_to(Reactor& reactor) { return task_internal::ReactorAwaiter(reactor); }

// Runs `callback` once after `delay`. It cannot be cancelled. Call it on `reactor`.
void run_after(Reactor& reactor, Duration delay, Callback<> callback);

Task<> sleep_for(Reactor& reactor, Duration delay);

// Runs `job`, which must return a value, on `executor`. `reactor` must be the caller's.
template <typename Job>
Task<std::invoke_result_t<Job>> run_job(Executor& executor, Reactor& reactor, Job job) {
  co_return co_await await_callback<std::invoke_result_t<Job>>(
      [&](auto on_done) { executor.submit(std::move(job), reactor, std::move(on_done)); });
}

}  // namespace hivegraph
