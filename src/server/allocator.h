#pragma once

#include <cstddef>

#include "runtime/task.h"

namespace hivegraph::server {

// Makes jemalloc return freed pages to the kernel the sooner, the smaller `memory_mib` is. Call it
// before any thread starts.
void configure_allocator(size_t memory_mib);

// Keeps returning the pages that are due, which otherwise only the thread that freed them does,
// when it next allocates. jemalloc's background thread does so in steps that block a CPU for too
// long.
Task<> release_free_pages(Reactor& reactor);

}  // namespace hivegraph::server
