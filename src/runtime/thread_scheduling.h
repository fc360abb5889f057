// How a node's threads share its cores. Each call applies to the calling thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>

namespace hivegraph {

void set_up_reactor_thread(size_t reactor_index, size_t reactor_count);
void set_up_executor_thread(const std::string& name);

// Lowers the thread's share of a core, and enables yield_to_reactors(). Idempotent.
void set_background_priority();

// Gives a background thread a fifteenth of a busy core while `*urgency` is 0, rising to a third at
// 1 and above. Another thread may change the value. Null, the default, counts as 1.
void set_urgency_source(const std::atomic<double>* urgency);

// A reactor reports when it starts and stops waiting for events.
void set_reactor_awake(bool is_awake);

namespace thread_scheduling_internal {
inline thread_local uint64_t work_since_clock_read = 0;
void pause_if_slice_ended();
}  // namespace thread_scheduling_internal

// Long loops call this, with a rough cost of their last step. It pauses a background thread after
// each short slice of work while a reactor is awake, and does nothing on other threads. The kernel
// would switch only at its next tick, and a reactor that waits for that delays every connection.
inline void yield_to_reactors(uint64_t work_ns) {
  constexpr uint64_t clock_read_interval_ns = 20'000;
  using namespace thread_scheduling_internal;
  work_since_clock_read += work_ns;
  if (work_since_clock_read >= clock_read_interval_ns) [[unlikely]]
    pause_if_slice_ended();
}

}  // namespace hivegraph
