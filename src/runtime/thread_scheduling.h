// How a node's threads share its cores. Each call applies to the calling thread.
#pragma once

#include <cstdint>
#include <ctime>
#include <string>

#include "base/types.h"

namespace hivegraph {

class CoreScheduler;
enum class WorkClass : uint8_t;

Duration read_clock(clockid_t clock);
inline MonotonicTime read_monotonic_clock() { return MonotonicTime(read_clock(CLOCK_BOOTTIME)); }

void set_up_reactor_thread(size_t reactor_index, size_t reactor_count);
void set_up_executor_thread(const std::string& name);

// Raises the thread's share of a core, if RLIMIT_NICE or CAP_SYS_NICE permits it.
void set_urgent_priority();

// Lowers the thread's share of a core. Idempotent.
void set_background_priority();

// Adds the thread's CPU time during its lifetime to the usage of `work_class`. Of nested scopes,
// the innermost applies.
class WorkScope {
 public:
  WorkScope(CoreScheduler& scheduler, WorkClass work_class);
  WorkScope(const WorkScope&) = delete;
  ~WorkScope();

  // Sleeps while the class exceeds its share.
  void wait_for_turn();

 private:
  void report_usage();

  CoreScheduler& scheduler_;
  const WorkClass work_class_;
  WorkScope* const outer_scope_;
  Duration reported_cpu_time_;
};

namespace thread_scheduling_internal {
inline thread_local uint64_t work_since_clock_read = 0;
void pause_if_slice_ended();
}  // namespace thread_scheduling_internal

// Long loops call this, with a rough cost of their last step. It pauses an executor's thread in a
// WorkScope after each short slice of work, and does nothing on other threads. The kernel
// would switch only at its next tick, and a reactor that waits for that delays every connection.
inline void yield_to_reactors(uint64_t work_ns) {
  constexpr uint64_t clock_read_interval_ns = 20'000;
  using namespace thread_scheduling_internal;
  work_since_clock_read += work_ns;
  if (work_since_clock_read >= clock_read_interval_ns) [[unlikely]]
    pause_if_slice_ended();
}

}  // namespace hivegraph
