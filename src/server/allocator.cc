#include "server/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <ctime>
#include <string>
#include <vector>

#include "runtime/task.h"
#include "runtime/thread_scheduling.h"
#include "server/huge_page_extents.h"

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
constexpr Duration huge_page_release_interval = 2s;
constexpr int idle_release_round_count = 2;
constexpr int busy_release_round_count = 15;
constexpr size_t memory_per_huge_heap_byte = 4;
constexpr size_t min_huge_heap_bytes = 24 * mebibyte;
constexpr size_t max_huge_heap_bytes = 256 * mebibyte;

// Such a node has no room for unused pages.
bool is_small_node(size_t memory_mib) { return memory_mib < 384; }

// A bulk load frees on the order of 100 MiB a second. A small node has no room for that while a
// background thread is delayed, so its threads purge their own pages.
bool defers_purges(size_t memory_mib) { return memory_mib >= 2048; }

// Rewrites and checkpoints free their buffers and need them again within seconds. Returning those
// costs page faults, and interrupts every reactor. The MemoryController purges sooner if it must.
ssize_t compute_decay_ms(size_t memory_mib) {
  if (defers_purges(memory_mib)) return unlimited_decay_ms;
  return static_cast<ssize_t>(is_small_node(memory_mib) ? memory_mib / 2 : memory_mib * 8);
}

Duration get_process_cpu_time() { return std::clock() * (Duration(1s) / CLOCKS_PER_SEC); }

bool was_busy_since(Duration start_cpu_time, Duration elapsed) {
  return get_process_cpu_time() - start_cpu_time > elapsed / 10;
}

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

extent_hooks_t create_hooks(bool purges_in_steps) {
  extent_hooks_t hooks = *get_allocator_option<extent_hooks_t*>("arena.0.extent_hooks");
  if (purges_in_steps) hooks.purge_forced = purge_in_steps;
  return hooks;
}

// A reactor's arena. It is never destroyed, because its allocations can outlive a runtime.
struct ReactorArena {
  ReactorArena(size_t region_bytes, bool purges_in_steps)
      : extents(region_bytes, create_hooks(purges_in_steps)) {
    extent_hooks_t* hooks = extents.get_hooks();
    size_t index_size_bytes = sizeof(index);
    const int error = mallctl("arenas.create", &index, &index_size_bytes,
                              static_cast<void*>(&hooks), sizeof(extent_hooks_t*));
    HIVEGRAPH_CHECK(error == 0, "arenas.create failed with error {}", error);
  }

  HugePageExtents extents;
  unsigned index = 0;
};

// Touching a new huge page can stall a reactor for milliseconds, so a busy node waits longer.
Task<> release_huge_pages_periodically(Reactor& reactor, std::vector<ReactorArena*> arenas) {
  while (true) {
    const Duration start_cpu_time = get_process_cpu_time();
    co_await sleep_for(reactor, huge_page_release_interval);
    const int round_count = was_busy_since(start_cpu_time, huge_page_release_interval)
                                ? busy_release_round_count
                                : idle_release_round_count;
    for (ReactorArena* arena : arenas) arena->extents.release_unused_pages(round_count);
  }
}

// jemalloc creates arenas as threads start, so each purge looks for new ones.
void install_purge_hook() {
  static extent_hooks_t hooks = create_hooks(/*purges_in_steps=*/true);
  // These are the automatic arenas and that of oversize allocations. Each ReactorArena follows.
  const unsigned arena_count = get_allocator_option<unsigned>("opt.narenas") + 1;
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
    const bool is_busy = was_busy_since(start_cpu_time, interval);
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
  const ssize_t decay_ms = compute_decay_ms(memory_mib);
  set_allocator_option("arenas.dirty_decay_ms", decay_ms);
  set_allocator_option("arena.0.dirty_decay_ms", decay_ms);
}

void assign_reactor_arenas(Runtime& runtime, size_t memory_mib) {
  const size_t region_bytes =
      std::min(memory_mib * mebibyte / runtime.get_reactor_count() / memory_per_huge_heap_byte,
               max_huge_heap_bytes);
  if (!can_release_pages() || region_bytes < min_huge_heap_bytes || is_small_node(memory_mib))
    return;
  // A later runtime has the same reactors.
  static auto& arenas = *new std::vector<ReactorArena*>();
  for (size_t index = 0; index < runtime.get_reactor_count(); ++index) {
    if (index == arenas.size()) {
      arenas.push_back(new ReactorArena(region_bytes, defers_purges(memory_mib)));
    }
    runtime.get_reactor(index).post([arena_index = arenas[index]->index] {
      set_allocator_option("thread.arena", arena_index);
    });
  }
  spawn_task(release_huge_pages_periodically(runtime.get_reactor(0), arenas));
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
