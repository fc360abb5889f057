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

}  // namespace hivegraph::server
