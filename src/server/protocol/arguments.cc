#include "server/protocol/arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/bytes.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_quoted_size_bytes = 64;

// Converts eight characters with three multiplications. Returns false if one is not a digit.
bool parse_eight_digits(const char* text, uint64_t& value) {
  value = load_value<uint64_t>(text) ^ 0x3030303030303030;
  if (((value | (value + 0x0606060606060606)) & 0xF0F0F0F0F0F0F0F0) != 0) return false;
  value = ((value * 10) + (value >> 8)) & 0x00FF00FF00FF00FF;
  value = ((value * 100) + (value >> 16)) & 0x0000FFFF0000FFFF;
  value = ((value * 10'000) + (value >> 32)) & 0xFFFFFFFF;
  return true;
}

bool append_digits(uint64_t& value, uint64_t scale, uint64_t digits) {
  return !__builtin_mul_overflow(value, scale, &value) &&
         !__builtin_add_overflow(value, digits, &value);
}

}  // namespace

std::string quote_argument(std::string_view text) {
  return fmt::format("'{}{}'", absl::CHexEscape(std::string(text.substr(0, max_quoted_size_bytes))),
                     text.size() > max_quoted_size_bytes ? "..." : "");
}

absl::Status validate_identifier(std::string_view name, std::string_view text) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("_-.@").find(byte) != std::string::npos;
  };
  if (!text.empty() && text.size() <= 64 && std::ranges::all_of(text, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "{} must be 1 to 64 letters, digits or '_-.@', got {}", name, quote_argument(text)));
}

bool parse_decimal(std::string_view text, uint64_t& value) {
  if (text.empty()) return false;
  uint64_t result = 0;
  for (uint64_t digits = 0; text.size() >= 8; text.remove_prefix(8)) {
    if (!parse_eight_digits(text.data(), digits) || !append_digits(result, 100'000'000, digits)) {
      return false;
    }
  }
  for (const char byte : text) {
    const auto digit = static_cast<uint8_t>(byte - '0');
    if (digit > 9 || !append_digits(result, 10, digit)) return false;
  }
  value = result;
  return true;
}

uint64_t ArgumentReader::read_integer(std::string_view name, uint64_t minimum, uint64_t maximum) {
  const std::string_view text = read_string(name);
  uint64_t value = 0;
  if (parse_decimal(text, value) && value >= minimum && value <= maximum) [[likely]] {
    return value;
  }
  set_error(fmt::format("{} must be an integer in [{}, {}], got {}", name, minimum, maximum,
                        quote_argument(text)));
  return minimum;
}

void ArgumentReader::reject_option() {
  set_error(fmt::format("unknown option {}", quote_argument(read_string("option"))));
}

void ArgumentReader::reject_missing(std::string_view name) {
  set_error(fmt::format("missing value for {}", name));
}

void ArgumentReader::set_error(const std::string& message) {
  status_.Update(absl::InvalidArgumentError(message));
  remaining_ = {};
}

}  // namespace hivegraph::server
