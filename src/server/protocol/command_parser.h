// Parses client commands: RESP arrays of bulk strings, and inline commands.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace hivegraph::server {

// Holds a KV.CAS whose key and values have their maximum sizes.
inline constexpr size_t max_command_size_bytes = (2 * mebibyte) + (8 * kibibyte);
inline constexpr size_t max_inline_command_size_bytes = 64 * kibibyte;
inline constexpr size_t max_argument_count = 16384;

using Arguments = std::span<const std::string_view>;

// Reused between calls, so that parsing does not allocate.
struct ParsedCommand {
  // The name and its arguments; empty for a blank line. They point into the input or `unescaped`.
  std::vector<std::string_view> arguments;
  std::string unescaped;
  std::string error;
};

enum class ParseOutcome : uint8_t { Complete, Incomplete, Malformed };

struct ParseResult {
  ParseOutcome outcome = ParseOutcome::Incomplete;
  size_t size_bytes = 0;  // The size of a complete command, or a lower bound for an incomplete one.
};

// Parses the first command of `input`. The result depends on `input` only, and is never Incomplete
// for max_command_size_bytes or more. Sets `command.error` if the outcome is Malformed.
ParseResult parse_command(std::string_view input, ParsedCommand& command);

// Discards one command as it arrives, without holding it in memory.
class CommandSkipper {
 public:
  // Returns how many bytes of `input` belong to the command, and Complete if it ends with them. The
  // next call takes the input after those. Sets `command.error` if the outcome is Malformed.
  ParseResult skip_input(std::string_view input, ParsedCommand& command);

 private:
  enum class Format : uint8_t { Unknown, Inline, Array };

  Format format_ = Format::Unknown;
  size_t remaining_argument_count_ = 0;  // After the current one.
  size_t remaining_argument_bytes_ = 0;  // Of the current one, with its CRLF.
};

}  // namespace hivegraph::server
