// Parses vertex IDs eight digits at a time; std::from_chars took 18% of the driver's CPU time.
#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace hivegraph::bench {

// Returns nothing unless `text` is a decimal number below 2^64.
inline std::optional<uint64_t> parse_decimal(std::string_view text) {
  constexpr uint64_t every_byte = 0x0101010101010101;
  if (text.empty() || text.size() > 20) return std::nullopt;
  __uint128_t value = 0;
  for (; text.size() >= 8; text.remove_prefix(8)) {
    uint64_t digits = load_value<uint64_t>(text.data()) ^ ('0' * every_byte);
    if (((digits | (digits + 6 * every_byte)) & (0xf0 * every_byte)) != 0) return std::nullopt;
    // Each step combines adjacent groups of digits.
    digits = (digits * 10 + (digits >> 8)) & 0x00ff00ff00ff00ff;
    digits = (digits * 100 + (digits >> 16)) & 0x0000ffff0000ffff;
    value = value * 100'000'000 + static_cast<uint32_t>(digits * 10'000 + (digits >> 32));
  }
  for (const char digit : text) {
    if (digit < '0' || digit > '9') return std::nullopt;
    value = value * 10 + static_cast<unsigned>(digit - '0');
  }
  if (value > UINT64_MAX) return std::nullopt;
  return static_cast<uint64_t>(value);
}

}  // namespace hivegraph::bench
