#include "bulk/edge_list/field.h"

#include <absl/strings/escaping.h>

#include <charconv>
#include <limits>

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

}  // namespace

std::optional<Decimal> parse_decimal(std::string_view text) {
  Decimal number;
  if (text.starts_with('+')) text.remove_prefix(1);
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number.integer_part);
  if (error != std::errc()) return std::nullopt;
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
