#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/prefetch.h"

namespace hivegraph::storage {

// Orders cached values relative to changes that bypassed the cache, such as a received snapshot.
using CacheGeneration = uint32_t;

// Rounds up to jemalloc's size classes: multiples of 16, and four classes for each doubling.
constexpr size_t round_to_size_class(size_t size_bytes) {
  const size_t spacing = std::max<size_t>(16, std::bit_floor(size_bytes - 1) / 4);
  return (size_bytes + spacing - 1) & ~(spacing - 1);
}

// The header of one allocation, in which the key and the value follow.
struct CacheEntry {
  // The entry's position in the order of becoming dirty (see DirtyTracker), or zero. For the
  // placeholder of a pending load, the ID of its batch.
  uint64_t sequence : 48;
  uint64_t key_size : 16;
  CacheGeneration generation;
  uint32_t value_size;

  static size_t get_allocation_size(size_t key_size, size_t value_size) {
    return round_to_size_class(sizeof(CacheEntry) + key_size + value_size);
  }
  size_t get_allocation_size() const { return get_allocation_size(key_size, value_size); }
  size_t get_used_size() const { return sizeof(CacheEntry) + key_size + value_size; }

  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  std::string_view get_value() const { return {get_key().data() + key_size, value_size}; }
  std::span<char> get_mutable_value() {
    return {reinterpret_cast<char*>(this + 1) + key_size, value_size};
  }

  void prefetch_lines(size_t line_count, size_t first_line = 0) const {
    prefetch_bytes(reinterpret_cast<const char*>(this) + (first_line * cache_line_size_bytes),
                   line_count * cache_line_size_bytes);
  }
};

}  // namespace hivegraph::storage
