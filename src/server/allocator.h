// Makes jemalloc return freed pages to the kernel: the sooner, the smaller `memory_mib` is. A large
// node does so in short steps on a background thread, because it frees enough at once to block a
// reactor for 20 ms. See journal/failover.md.
#pragma once

#include <cstddef>

#include "runtime/runtime.h"

namespace hivegraph::server {

// Call it before any thread starts.
void configure_allocator(size_t memory_mib);

// False if the program is not linked with jemalloc. The other functions then do nothing.
bool can_release_pages();
// Returns all free pages now, except those of HugePageExtents. Thread-safe.
void release_free_pages();

// Gives each reactor an arena with HugePageExtents, unless the node is small. Call it before
// `runtime` runs.
void assign_reactor_arenas(Runtime& runtime, size_t memory_mib);

// Keeps returning pages until `runtime` stops.
void start_page_release(Runtime& runtime, size_t memory_mib);

}  // namespace hivegraph::server
