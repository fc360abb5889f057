#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/types.h"

namespace hivegraph {

class AsyncReader;
class CoreScheduler;
class Network;

// A reusable one-shot timer. Destroying it cancels it; its own callback may destroy it.
class Timer {
 public:
  virtual ~Timer() = default;

  // Replaces any earlier schedule.
  virtual void schedule_at(MonotonicTime deadline) = 0;
  virtual void schedule_after(Duration delay) = 0;
  virtual void cancel() = 0;
  virtual bool is_scheduled() const = 0;
};

// One iteration of a reactor runs the ready I/O completions, posted tasks and timers, then the
// deferred callbacks of each phase in this order. Batching at every hop follows from it.
enum class Phase : uint8_t {
  Process,  // Turns the accumulated input into log entries, messages and replies.
  Flush,    // Writes the accumulated output to sockets and to other reactors.
};

// A single-threaded event loop. Only post() is thread-safe. Callbacks must not block.
class Reactor {
 public:
  virtual ~Reactor() = default;

  virtual size_t get_index() const = 0;

  // Includes time during which the process or machine was suspended. Cheap enough for each request:
  // the clocks are read once for each callback that the reactor dispatches.
  MonotonicTime get_time() const { return cached_time_ ? *cached_time_ : read_time(); }
  virtual WallTime get_wall_time() const = 0;
  // Returns the CPU time that the calling thread has used. Thread-safe. It is a system call.
  virtual Duration read_thread_cpu_time() const = 0;

  // Uniform and not cryptographic.
  virtual uint64_t generate_random() = 0;

  // Runs `task` on this reactor. Tasks from one thread run in the order of posting.
  virtual void post(Callback<> task) = 0;

  // Runs `task` in `phase`, before the reactor next waits for events. A task deferred to the
  // running phase also runs before any later phase.
  virtual void defer(Phase phase, Callback<> task) = 0;

  // A hint that the next iteration should start `duration` after this one started, however many
  // events arrive. It saves the wake-ups of a reactor whose output would have to wait anyway.
  virtual void extend_iteration(Duration /*duration*/) {}

  virtual std::unique_ptr<Timer> create_timer(Callback<> on_expiry) = 0;

  virtual Network& get_network() = 0;
  virtual CoreScheduler& get_scheduler() = 0;
  // Null if files can be read only by blocking calls.
  virtual AsyncReader* get_async_reader() { return nullptr; }

 protected:
  // May set `cached_time_`, which saves a request about 25 virtual calls.
  virtual MonotonicTime read_time() const = 0;

  mutable std::optional<MonotonicTime> cached_time_;
};

}  // namespace hivegraph
