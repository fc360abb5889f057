#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace hivegraph {

inline constexpr size_t cache_line_size_bytes = 64;

// Starts loading memory into the processor's cache.
inline void prefetch_bytes(const void* start, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += cache_line_size_bytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
}

inline void prefetch_range(const void* start, const void* end) {
  prefetch_bytes(start, static_cast<const char*>(end) - static_cast<const char*>(start));
  __builtin_prefetch(static_cast<const char*>(end) - 1);
}

inline void prefetch_object(const auto& object) { prefetch_range(&object, &object + 1); }

// Loads the object that a pool will hand out after the next ones in its `free_list`, a stack.
// At most the first `max_size_bytes` of it are needed.
template <typename GetPointer = std::identity>
void prefetch_free_object(const auto& free_list, GetPointer get_pointer = {},
                          size_t max_size_bytes = SIZE_MAX) {
  constexpr size_t distance = 2;
  if (free_list.size() < distance) return;
  const auto& object = *get_pointer(free_list[free_list.size() - distance]);
  constexpr bool is_aligned =
      alignof(std::remove_reference_t<decltype(object)>) >= cache_line_size_bytes;
  prefetch_bytes(&object, std::min(sizeof(object), max_size_bytes) +
                              (is_aligned ? 0 : cache_line_size_bytes - 1));
}

}  // namespace hivegraph
