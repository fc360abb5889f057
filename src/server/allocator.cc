#include "server/allocator.h"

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
  // Without this thread, an idle node would keep its freed pages.
  set_allocator_option("max_background_threads", size_t{1});
  set_allocator_option("background_thread", true);
}

}  // namespace hivegraph::server
