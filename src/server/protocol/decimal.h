// Formats 64-bit integers as RESP bulk strings. See journal/reply-formatting.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/bytes.h"

namespace hivegraph::server {

// "$20\r\n", 20 digits and "\r\n".
inline constexpr size_t max_bulk_decimal_size_bytes = 27;

namespace decimal_internal {

inline constexpr uint64_t group_base = 100'000'000;
inline constexpr uint64_t ascii_zeros = 0x3030303030303030;

// Returns the eight digits of `value` < 10^8, one per byte, the most significant in the low byte.
// Each step divides all lanes at once, by multiplying with a reciprocal.
inline uint64_t split_digits(uint64_t value) {
  const uint64_t high_quad = (value * 109'951'163) >> 40;
  const uint64_t quads = (value << 32) - (high_quad * ((uint64_t{10'000} << 32) - 1));
  const uint64_t high_pairs = ((quads * 10'486) >> 20) & 0x0000007F0000007F;
  const uint64_t pairs = (quads << 16) - (high_pairs * ((100 << 16) - 1));
  const uint64_t tens = ((pairs * 103) >> 10) & 0x000F000F000F000F;
  return (pairs << 8) - (tens * ((10 << 8) - 1));
}

inline char* store_group(char* output, uint64_t group) {
  return store_value(output, split_digits(group) | ascii_zeros);
}

// The bulk string header for each digit count.
inline constexpr auto headers = [] {
  std::array<std::array<char, 8>, 21> table{};
  for (size_t count = 0; count < table.size(); ++count) {
    const auto tens = static_cast<char>('0' + (count / 10));
    const auto ones = static_cast<char>('0' + (count % 10));
    table[count] = count < 10 ? std::array<char, 8>{'$', ones, '\r', '\n'}
                              : std::array<char, 8>{'$', tens, ones, '\r', '\n'};
  }
  return table;
}();

inline char* store_header(char* output, size_t digit_count) {
  store_value(output, headers[digit_count]);
  return output + (digit_count < 10 ? 4 : 5);
}

// Stores the header and the most significant group, without leading zeros.
inline char* store_leading_group(char* output, uint64_t group, size_t following_digit_count) {
  const uint64_t digits = split_digits(group);
  const auto zero_count = static_cast<size_t>(std::countr_zero(digits | (uint64_t{1} << 56))) / 8;
  output = store_header(output, following_digit_count + 8 - zero_count);
  return store_value(output, (digits | ascii_zeros) >> (8 * zero_count)) - zero_count;
}

}  // namespace decimal_internal

inline char* store_line_end(char* output) { return store_value(output, std::array{'\r', '\n'}); }

// Returns the end of the bulk string. May overwrite max_bulk_decimal_size_bytes at `output`.
[[gnu::always_inline]] inline char* store_bulk_decimal(char* output, uint64_t value) {
  using decimal_internal::group_base;
  using decimal_internal::store_group;
  using decimal_internal::store_leading_group;
  if (value < group_base) return store_line_end(store_leading_group(output, value, 0));
  const uint64_t upper = value / group_base;
  if (upper < group_base) {
    output = store_leading_group(output, upper, 8);
  } else {
    const uint64_t top = value / (group_base * group_base);
    output = store_group(store_leading_group(output, top, 16), upper - (top * group_base));
  }
  return store_line_end(store_group(output, value - (upper * group_base)));
}

}  // namespace hivegraph::server
