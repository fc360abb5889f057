#include "server/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>
#include <ctime>

// Unit tests and sanitizer builds do not link jemalloc.
#pragma weak mallctl

namespace hivegraph::server {
namespace {

constexpr Duration busy_release_interval = 20ms;
constexpr Duration idle_release_interval = 500ms;

Duration get_process_cpu_time() { return std::clock() * (Duration(1s) / CLOCKS_PER_SEC); }

void set_allocator_option(const char* name, auto value) {
  mallctl(name, nullptr, nullptr, &value, sizeof(value));
}

}  // namespace

void configure_allocator(size_t memory_mib) {
  if (&mallctl == nullptr) return;
  // A bulk load frees on the order of 100 MiB a second, which stays resident for the decay time.
  const ssize_t decay_ms = std::min<ssize_t>(static_cast<ssize_t>(memory_mib / 2), 10'000);
  set_allocator_option("arenas.dirty_decay_ms", decay_ms);
  set_allocator_option("arena.0.dirty_decay_ms", decay_ms);
}

Task<> release_free_pages(Reactor& reactor) {
  const std::string command = fmt::format("arena.{}.decay", MALLCTL_ARENAS_ALL);
  for (Duration interval = busy_release_interval; &mallctl != nullptr;) {
    const Duration start_cpu_time = get_process_cpu_time();
    co_await sleep_for(reactor, interval);
    const bool is_busy = get_process_cpu_time() - start_cpu_time > interval / 10;
    interval = is_busy ? busy_release_interval : std::min(2 * interval, idle_release_interval);
    mallctl(command.c_str(), nullptr, nullptr, nullptr, 0);
  }
}

}  // namespace hivegraph::server
