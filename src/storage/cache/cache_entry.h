#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace hivegraph::storage {

// Orders cached values relative to changes that bypassed the cache, such as a received snapshot.
using CacheGeneration = uint32_t;

// Larger entries come from the general allocator.
inline constexpr size_t max_cell_size_bytes = 4096;
inline constexpr size_t size_class_count = 128;

// Multiples of 8 up to 256, then eight classes for each doubling, and jemalloc's four above
// `max_cell_size_bytes`.
constexpr size_t round_to_size_class(size_t size_bytes) {
  const size_t class_count = size_bytes <= max_cell_size_bytes ? 8 : 4;
  const size_t spacing = size_bytes <= 256 ? 8 : std::bit_floor(size_bytes - 1) / class_count;
  return (size_bytes + spacing - 1) & ~(spacing - 1);
}

// The last index also stands for all larger sizes.
constexpr size_t get_size_class_index(size_t size_bytes) {
  const size_t last_offset = size_bytes - 1;
  if (size_bytes <= 256) return last_offset / 8;
  const size_t width = std::bit_width(last_offset);
  if (size_bytes <= max_cell_size_bytes) return ((width - 6) * 8) + (last_offset >> (width - 4));
  return std::min(((width + 2) * 4) + (last_offset >> (width - 3)), size_class_count - 1);
}

inline constexpr auto size_class_bytes = [] {
  std::array<uint32_t, size_class_count> sizes{};
  for (uint32_t previous = 0; uint32_t& size : sizes) {
    size = previous = round_to_size_class(previous + 1);
  }
  return sizes;
}();

// The header of one allocation, in which the key and the value follow.
class CacheEntry {
 public:
  static constexpr uint64_t first_write_sequence = uint64_t{1} << 32;

  // The key and the value are uninitialized.
  CacheEntry(uint64_t initial_sequence, size_t key_size, size_t value_size)
      : sequence(initial_sequence),
        short_key_size_(needs_long_sizes(key_size, value_size) ? long_sizes_marker : key_size) {
    if (has_long_sizes()) get_long_sizes().key_size = key_size;
    resize_value(value_size);
  }
  CacheEntry(const CacheEntry&) = delete;

  static size_t get_allocation_size(size_t key_size, size_t value_size) {
    return round_to_size_class(get_header_size(needs_long_sizes(key_size, value_size)) + key_size +
                               value_size);
  }
  size_t get_allocation_size() const { return round_to_size_class(get_used_size()); }
  size_t get_used_size() const {
    return get_header_size(has_long_sizes()) + get_key().size() + get_value().size();
  }

  std::string_view get_key() const {
    return {reinterpret_cast<const char*>(this) + get_header_size(has_long_sizes()),
            has_long_sizes() ? size_t{get_long_sizes().key_size} : size_t{short_key_size_}};
  }
  std::string_view get_value() const {
    return {get_key().data() + get_key().size(),
            has_long_sizes() ? size_t{get_long_sizes().value_size} : size_t{short_value_size_}};
  }
  // The wide loads of memcmp() would wait for a preceding store to the start of the value.
  bool has_key(std::string_view key) const {
    const std::string_view own_key = get_key();
    if (key.size() != own_key.size() || key.size() < sizeof(uint64_t)) return key == own_key;
    const auto is_word_equal = [&](size_t offset) {
      return load_value<uint64_t>(&key[offset]) == load_value<uint64_t>(&own_key[offset]);
    };
    const size_t last_offset = key.size() - sizeof(uint64_t);
    for (size_t offset = 0; offset < last_offset; offset += sizeof(uint64_t)) {
      if (!is_word_equal(offset)) return false;
    }
    return is_word_equal(last_offset);
  }
  std::span<char> get_mutable_key() { return remove_const(get_key()); }
  std::span<char> get_mutable_value() { return remove_const(get_value()); }

  bool can_resize_value(size_t value_size) const {
    return needs_long_sizes(get_key().size(), value_size) == has_long_sizes() &&
           get_allocation_size(get_key().size(), value_size) == get_allocation_size();
  }
  void resize_value(size_t value_size) {
    if (has_long_sizes()) {
      get_long_sizes().value_size = value_size;
    } else {
      short_value_size_ = value_size;
    }
  }

  void prefetch_lines(size_t line_count, size_t first_line = 0) const {
    prefetch_bytes(reinterpret_cast<const char*>(this) + (first_line * cache_line_size_bytes),
                   line_count * cache_line_size_bytes);
  }

  // The generation in which the entry's load began. Once it is written, its position in the order
  // of becoming dirty (see DirtyTracker), which starts at `first_write_sequence`.
  uint64_t sequence : 48;

 private:
  // Follows the header if either size does not fit there.
  struct LongSizes {
    uint32_t key_size;
    uint32_t value_size;
  };

  static constexpr size_t long_sizes_marker = 31;
  static constexpr size_t max_short_value_size = 2047;

  static bool needs_long_sizes(size_t key_size, size_t value_size) {
    return key_size >= long_sizes_marker || value_size > max_short_value_size;
  }
  static size_t get_header_size(bool includes_long_sizes) {
    return sizeof(CacheEntry) + (includes_long_sizes ? sizeof(LongSizes) : 0);
  }
  bool has_long_sizes() const { return short_key_size_ == long_sizes_marker; }
  LongSizes& get_long_sizes() { return *reinterpret_cast<LongSizes*>(this + 1); }
  const LongSizes& get_long_sizes() const { return *reinterpret_cast<const LongSizes*>(this + 1); }
  std::span<char> remove_const(std::string_view part) {
    char* start = reinterpret_cast<char*>(this);
    return {start + (part.data() - start), part.size()};
  }

  uint64_t short_key_size_ : 5;
  uint64_t short_value_size_ : 11 = 0;
};

}  // namespace hivegraph::storage
