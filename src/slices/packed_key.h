// The row shape that pages store most compactly: a key of 26 bytes and an empty value. The key is
// treated as three big-endian integers of 12, 6 and 8 bytes, so integer order equals key order.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace hivegraph::slices {

inline constexpr size_t packed_prefix_size_bytes = 12;
inline constexpr size_t packed_suffix_size_bytes = 14;
inline constexpr size_t packed_key_size_bytes = packed_prefix_size_bytes + packed_suffix_size_bytes;

using PackedPrefix = __uint128_t;

struct PackedSuffix {
  uint64_t high;  // 48 bits.
  uint64_t low;

  __uint128_t to_integer() const { return __uint128_t{high} << 64 | low; }
  auto operator<=>(const PackedSuffix&) const = default;
};

struct PackedKey {
  PackedPrefix prefix;
  PackedSuffix suffix;

  bool operator==(const PackedKey&) const = default;
  // Has no branch. A prefix is too short for the sum to overflow.
  bool operator<(const PackedKey& other) const {
    return prefix < other.prefix + (suffix.to_integer() < other.suffix.to_integer() ? 1 : 0);
  }
};

// The packed keys in [start, end).
struct PackedKeyBounds {
  bool is_empty() const { return !(start < end); }

  PackedKey start;
  PackedKey end;
};

inline bool is_packable(std::string_view key, std::string_view value) {
  return key.size() == packed_key_size_bytes && value.empty();
}

inline uint64_t load_big_endian(const char* bytes) {
  return __builtin_bswap64(load_value<uint64_t>(bytes));
}

inline PackedPrefix load_packed_prefix(const char* key) {
  return PackedPrefix{load_big_endian(key)} << 32 | static_cast<uint32_t>(load_big_endian(key + 4));
}

// Reads `packed_suffix_size_bytes` bytes.
inline PackedSuffix load_packed_suffix(const char* suffix) {
  return {load_big_endian(suffix) >> 16, load_big_endian(suffix + 6)};
}

// Reads `packed_key_size_bytes` bytes.
inline PackedKey load_packed_key(const char* key) {
  return {load_packed_prefix(key), load_packed_suffix(key + packed_prefix_size_bytes)};
}

// Writes `packed_suffix_size_bytes` bytes.
inline void store_packed_suffix(char* output, const PackedSuffix& suffix) {
  store_value(output, __builtin_bswap64(suffix.high << 16));
  store_value(output + 6, __builtin_bswap64(suffix.low));
}

inline void store_packed_prefix(char* output, PackedPrefix prefix) {
  store_value(output, __builtin_bswap64(static_cast<uint64_t>(prefix >> 32)));
  store_value(output + 8, __builtin_bswap32(static_cast<uint32_t>(prefix)));
}

// The bytes of a packed key.
class PackedKeyBytes {
 public:
  PackedKeyBytes(PackedPrefix prefix, const PackedSuffix& suffix) {
    store_packed_prefix(bytes_.data(), prefix);
    store_packed_suffix(bytes_.data() + packed_prefix_size_bytes, suffix);
  }

  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, packed_key_size_bytes> bytes_;
};

// Returns the smallest packed key that is not less than `key`, which can have any size. If there is
// none, the result's prefix has 97 bits, so it follows every packed key.
inline PackedKey round_up_to_packed_key(std::string_view key) {
  if (key.size() == packed_prefix_size_bytes) return {load_packed_prefix(key.data()), {0, 0}};
  if (key.size() < packed_key_size_bytes) {
    std::array<char, packed_key_size_bytes> padded{};
    store_bytes(padded.data(), key);
    return load_packed_key(padded.data());
  }
  PackedKey result = load_packed_key(key.data());
  if (key.size() > packed_key_size_bytes && ++result.suffix.low == 0 &&
      ++result.suffix.high == uint64_t{1} << 48) {
    return {result.prefix + 1, {0, 0}};
  }
  return result;
}

}  // namespace hivegraph::slices
