#pragma once

#include <array>
#include <cstdint>

#include "base/prefetch.h"

namespace hivegraph::kv {

// The objects that a response callback uses. They have left the processor's cache by the time of
// the response, so the router prefetches them.
class CallbackObjects {
 public:
  CallbackObjects() = default;
  // Each pointer can be null. An object of type `void` counts as `untyped_size_bytes`.
  template <typename... T>
  CallbackObjects(const T*... objects)  // NOLINT(google-explicit-constructor)
      : addresses_{objects...}, sizes_bytes_{get_size_bytes(objects)...} {}

  // In a loop over many responses, this overlaps the misses of the TLB.
  void prefetch_first_lines() const {
    for (const void* address : addresses_) {
      if (address != nullptr) __builtin_prefetch(address);
    }
  }
  void prefetch_objects() const {
    for (size_t index = 0; index < max_object_count; ++index) {
      const char* const start = static_cast<const char*>(addresses_[index]);
      if (start != nullptr) prefetch_range(start, start + sizes_bytes_[index]);
    }
  }

 private:
  static constexpr size_t max_object_count = 4;
  static constexpr uint16_t untyped_size_bytes = 4 * cache_line_size_bytes;

  static uint16_t get_size_bytes(const void* /*object*/) { return untyped_size_bytes; }
  template <typename T>
  static uint16_t get_size_bytes(const T* /*object*/) {
    return sizeof(T);
  }

  std::array<const void*, max_object_count> addresses_{};
  std::array<uint16_t, max_object_count> sizes_bytes_{};
};

}  // namespace hivegraph::kv
