#pragma once

#include <cstddef>

namespace hivegraph {

inline constexpr size_t cache_line_size_bytes = 64;

// Starts loading memory into the processor's cache.
inline void prefetch_bytes(const void* start, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += cache_line_size_bytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
}

}  // namespace hivegraph
