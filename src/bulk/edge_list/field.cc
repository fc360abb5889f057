#include "bulk/edge_list/field.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <array>
#include <charconv>
#include <limits>

#include "base/bytes.h"
#include "base/containers.h"

namespace hivegraph::bulk {
namespace {

constexpr std::string_view digits = "0123456789";
constexpr size_t not_found = std::string_view::npos;
// Floating-point numbers hold every integer of up to 15 digits exactly.
constexpr uint64_t exact_float_limit = 1'000'000'000'000'000;

// Data frames write the ID 7 as "7.0". "7.000" could have a thousands separator.
bool is_exact_integer(const Decimal& number) {
  return number.fraction_digits.empty() ||
         ((number.fraction_digits == "0" || number.fraction_digits == "00") &&
          number.integer_part < exact_float_limit);
}

// Converts the bytes of a little-endian word in parallel: to pairs, to groups of four, to one
// value.
std::optional<uint64_t> parse_eight_digits(const char* text) {
  uint64_t word = load_value<uint64_t>(text) ^ 0x3030'3030'3030'3030;
  if (((word | (word + 0x0606'0606'0606'0606)) & 0xF0F0'F0F0'F0F0'F0F0) != 0) return std::nullopt;
  word = (word * 10 + (word >> 8)) & 0x00FF'00FF'00FF'00FF;
  word = (word * 100 + (word >> 16)) & 0x0000'FFFF'0000'FFFF;
  return (word * 10'000 + (word >> 32)) & 0xFFFF'FFFF;
}

bool fits_64_bits(std::string_view text) {
  uint64_t value = 0;
  return std::from_chars(text.begin(), text.end(), value).ec == std::errc();
}

}  // namespace

[[gnu::always_inline]] std::optional<Decimal> parse_decimal(std::string_view text) {
  Decimal number;
  if (text.starts_with('+')) text.remove_prefix(1);
  // Faster than std::from_chars(), which checks each digit for overflow.
  const char* end = text.begin();
  for (; text.end() - end >= 8; end += 8) {
    const std::optional<uint64_t> value = parse_eight_digits(end);
    if (!value) break;
    number.integer_part = 100'000'000 * number.integer_part + *value;
  }
  for (; end != text.end() && *end >= '0' && *end <= '9'; ++end) {
    number.integer_part = 10 * number.integer_part + static_cast<uint64_t>(*end - '0');
  }
  const bool could_overflow = end - text.begin() > std::numeric_limits<uint64_t>::digits10;
  if (end == text.begin() || (could_overflow && !fits_64_bits({text.begin(), end})))
    return std::nullopt;
  if (end == text.end()) return number;
  number.fraction_digits = {end + 1, text.end()};
  if (*end != '.' || number.fraction_digits.empty() ||
      number.fraction_digits.find_first_not_of(digits) != not_found) {
    return std::nullopt;
  }
  return number;
}

bool is_numeric(std::string_view text) {
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  if (text.find_first_of(digits) != 0) return false;
  const size_t exponent_index = text.find_first_not_of("0123456789.,");
  return exponent_index == not_found ||
         ((text[exponent_index] == 'e' || text[exponent_index] == 'E') &&
          text.find_first_not_of("0123456789+-", exponent_index + 1) == not_found);
}

bool is_null(std::string_view text) {
  constexpr auto spellings = std::to_array<std::string_view>(
      {"", "NULL", "null", "\\N", "NA", "N/A", "NaN", "NaT", "None"});
  return contains(spellings, text) || text.starts_with("0000-00-00");
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

std::string quote_field(std::string_view text) {
  constexpr size_t max_size = 60;
  return fmt::format("'{}{}'", absl::Utf8SafeCHexEscape(std::string(text.substr(0, max_size))),
                     text.size() > max_size ? "..." : "");
}

absl::StatusOr<uint64_t> parse_vertex_id(std::string_view field_name, std::string_view text) {
  const std::optional<Decimal> number = parse_decimal(text);
  if (number && is_exact_integer(*number)) return number->integer_part;
  const bool is_float = is_numeric(text) && text.find_first_of(".eE") != not_found;
  return absl::InvalidArgumentError(
      fmt::format("{} must be an integer in [0, {}], got {}{}", field_name,
                  std::numeric_limits<uint64_t>::max(), quote_field(text),
                  is_float ? "; a spreadsheet may have rounded it, so save the IDs as text" : ""));
}

}  // namespace hivegraph::bulk
