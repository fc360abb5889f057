#include "server/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>

// Unit tests and sanitizer builds do not link jemalloc.
#pragma weak mallctl

namespace hivegraph::server {
namespace {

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

void release_free_pages() {
  if (&mallctl == nullptr) return;
  mallctl(fmt::format("arena.{}.decay", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace hivegraph::server
