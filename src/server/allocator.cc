#include "server/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <ctime>
#include <string>

#include "runtime/task.h"
#include "runtime/thread_scheduling.h"

// Unit tests and sanitizer builds do not link jemalloc.
#pragma weak mallctl

namespace hivegraph::server {
namespace {

constexpr Duration busy_decay_interval = 20ms;
constexpr Duration idle_decay_interval = 500ms;
constexpr Duration purge_interval_per_mib = 1ms;
constexpr Duration max_purge_interval = 10s;
constexpr ssize_t unlimited_decay_ms = -1;
constexpr size_t purge_step_bytes = 256 * kibibyte;
constexpr uint64_t purge_step_work_ns = 20'000;

// A bulk load frees on the order of 100 MiB a second. A small node has no room for that while a
// background thread is delayed, so its threads purge their own pages.
bool defers_purges(size_t memory_mib) { return memory_mib >= 2048; }

Duration get_process_cpu_time() { return std::clock() * (Duration(1s) / CLOCKS_PER_SEC); }

// NOLINTBEGIN(bugprone-sizeof-expression): the value of an option can be a pointer.
void set_allocator_option(const std::string& name, auto value) {
  mallctl(name.c_str(), nullptr, nullptr, static_cast<void*>(&value), sizeof(value));
}

template <typename T>
T get_allocator_option(const std::string& name) {
  T value{};
  size_t size_bytes = sizeof(T);
  mallctl(name.c_str(), static_cast<void*>(&value), &size_bytes, nullptr, 0);
  return value;
}
// NOLINTEND(bugprone-sizeof-expression)

// An extent_purge_t, which returns true if it fails.
bool purge_in_steps(extent_hooks_t* /*hooks*/, void* address, size_t /*extent_size_bytes*/,
                    size_t offset, size_t size_bytes, unsigned /*arena_index*/) {
  for (const size_t end = offset + size_bytes; offset < end; offset += purge_step_bytes) {
    if (madvise(static_cast<char*>(address) + offset, std::min(purge_step_bytes, end - offset),
                MADV_DONTNEED) != 0) {
      return true;
    }
    yield_to_reactors(purge_step_work_ns);
  }
  return false;
}

// jemalloc creates arenas as threads start, so each purge looks for new ones.
void install_purge_hook() {
  static extent_hooks_t hooks = [] {
    extent_hooks_t copy = *get_allocator_option<extent_hooks_t*>("arena.0.extent_hooks");
    copy.purge_forced = purge_in_steps;
    return copy;
  }();
  const auto arena_count = get_allocator_option<unsigned>("arenas.narenas");
  for (unsigned index = 0; index < arena_count; ++index) {
    // Reading this option fails for an arena that does not exist, which the hook would create.
    const std::string decay_name = fmt::format("arena.{}.dirty_decay_ms", index);
    if (mallctl(decay_name.c_str(), nullptr, nullptr, nullptr, 0) != 0) continue;
    // The arena of oversize allocations ignores the default.
    set_allocator_option(decay_name, unlimited_decay_ms);
    set_allocator_option(fmt::format("arena.{}.extent_hooks", index), &hooks);
  }
}

int run_on_all_arenas(std::string_view operation) {
  const std::string name = fmt::format("arena.{}.{}", MALLCTL_ARENAS_ALL, operation);
  return mallctl(name.c_str(), nullptr, nullptr, nullptr, 0);
}

Task<> purge_periodically(Reactor& reactor, Executor& executor, Duration interval) {
  while (true) {
    co_await sleep_for(reactor, interval);
    co_await run_job(executor, reactor, [] {
      install_purge_hook();
      return run_on_all_arenas("purge");
    });
  }
}

// Otherwise only the thread that freed a page returns it, when it next allocates.
Task<> decay_periodically(Reactor& reactor) {
  for (Duration interval = busy_decay_interval;;) {
    const Duration start_cpu_time = get_process_cpu_time();
    co_await sleep_for(reactor, interval);
    const bool is_busy = get_process_cpu_time() - start_cpu_time > interval / 10;
    interval = is_busy ? busy_decay_interval : std::min(2 * interval, idle_decay_interval);
    run_on_all_arenas("decay");
  }
}

}  // namespace

bool can_release_pages() { return &mallctl != nullptr; }

void release_free_pages() {
  if (can_release_pages()) run_on_all_arenas("purge");
}

void configure_allocator(size_t memory_mib) {
  if (!can_release_pages()) return;
  const ssize_t decay_ms =
      defers_purges(memory_mib) ? unlimited_decay_ms : static_cast<ssize_t>(memory_mib / 2);
  set_allocator_option("arenas.dirty_decay_ms", decay_ms);
  set_allocator_option("arena.0.dirty_decay_ms", decay_ms);
}

void start_page_release(Runtime& runtime, size_t memory_mib) {
  if (!can_release_pages()) return;
  Reactor& reactor = runtime.get_reactor(runtime.get_reactor_count() - 1);
  if (!defers_purges(memory_mib)) {
    spawn_task(decay_periodically(reactor));
    return;
  }
  spawn_task(purge_periodically(
      reactor, runtime.create_executor("page-release", 1, Runtime::JobPriority::Background),
      std::min<Duration>(purge_interval_per_mib * memory_mib, max_purge_interval)));
}

}  // namespace hivegraph::server
