#pragma once

#include <cstddef>

namespace hivegraph::server {

// Makes jemalloc return freed pages to the kernel the sooner, the smaller `memory_mib` is. Call it
// before any thread starts.
void configure_allocator(size_t memory_mib);

}  // namespace hivegraph::server
