// Conversions of command arguments. Errors name the argument and its value.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace hivegraph::server {

// Returns `text` in quotes, escaped and truncated, so that it is safe in a reply or a log.
std::string quote_argument(std::string_view text);

// Compares case-insensitively. `keyword` must be in upper case.
inline bool matches_keyword(std::string_view text, std::string_view keyword) {
  return text.size() == keyword.size() &&
         (text == keyword || std::ranges::equal(text, keyword, {}, [](char byte) {
            return byte >= 'a' && byte <= 'z' ? static_cast<char>(byte - 'a' + 'A') : byte;
          }));
}

// Accepts 1 to 64 letters, digits and the characters `_-.@`.
absl::Status validate_identifier(std::string_view name, std::string_view text);

// Accepts decimal digits only. Returns false if there are none or the value exceeds 2^64-1.
bool parse_decimal(std::string_view text, uint64_t& value);

// Consumes the arguments of one command in order. The first failure is kept and ends the arguments,
// so a caller checks once, after its last read.
class ArgumentReader {
 public:
  explicit ArgumentReader(std::span<const std::string_view> arguments) : remaining_(arguments) {}

  bool ok() const { return status_.ok(); }
  bool empty() const { return remaining_.empty(); }
  size_t size() const { return remaining_.size(); }
  const absl::Status& get_status() const { return status_; }

  std::string_view read_string(std::string_view name) {
    if (remaining_.empty()) [[unlikely]] {
      reject_missing(name);
      return {};
    }
    const std::string_view text = remaining_.front();
    remaining_ = remaining_.subspan(1);
    return text;
  }

  uint64_t read_integer(std::string_view name, uint64_t minimum = 0,
                        uint64_t maximum = std::numeric_limits<uint64_t>::max());

  // Consumes the next argument if it is `keyword`.
  bool consume_keyword(std::string_view keyword) {
    if (remaining_.empty() || !matches_keyword(remaining_.front(), keyword)) return false;
    remaining_ = remaining_.subspan(1);
    return true;
  }

  // Fails because the next argument is not an option of the command.
  void reject_option();
  void set_error(const std::string& message);

 private:
  void reject_missing(std::string_view name);

  std::span<const std::string_view> remaining_;
  absl::Status status_;
};

}  // namespace hivegraph::server
