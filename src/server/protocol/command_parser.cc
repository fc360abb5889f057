#include "server/protocol/command_parser.h"

#include <fmt/format.h>

#include <charconv>
#include <utility>

#include "server/protocol/arguments.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_length_digit_count = 18;
constexpr std::string_view inline_separators = " \t\r";

[[gnu::cold]] ParseResult reject_command(ParsedCommand& command, std::string error) {
  command.error = std::move(error);
  return {ParseOutcome::Malformed};
}

// Parses `marker`, a decimal length and CRLF at `offset`, which it advances on success.
[[gnu::always_inline]] inline ParseOutcome parse_length(std::string_view input, char marker,
                                                        size_t& offset, size_t& length) {
  // Nearly all lengths have one or two digits, which need no loop.
  if (constexpr size_t max_short_size_bytes = 5;
      offset + max_short_size_bytes <= input.size() && input[offset] == marker) [[likely]] {
    const unsigned first = static_cast<uint8_t>(input[offset + 1] - '0');
    const unsigned second = static_cast<uint8_t>(input[offset + 2] - '0');
    const size_t end = offset + (second < 10 ? 3 : 2);
    if (first < 10 && input[end] == '\r' && input[end + 1] == '\n') [[likely]] {
      length = second < 10 ? (first * 10) + second : first;
      offset = end + 2;
      return ParseOutcome::Complete;
    }
  }
  if (offset == input.size()) return ParseOutcome::Incomplete;
  if (input[offset] != marker) return ParseOutcome::Malformed;
  const size_t start = offset + 1;
  size_t end = start;
  for (length = 0; end < input.size() && input[end] >= '0' && input[end] <= '9'; ++end) {
    if (end - start == max_length_digit_count) return ParseOutcome::Malformed;
    length = (length * 10) + static_cast<size_t>(input[end] - '0');
  }
  if (end + 2 > input.size()) return ParseOutcome::Incomplete;
  if (end == start || input[end] != '\r' || input[end + 1] != '\n') return ParseOutcome::Malformed;
  offset = end + 2;
  return ParseOutcome::Complete;
}

ParseResult report_length_failure(ParseOutcome outcome, char marker, std::string_view header,
                                  ParsedCommand& command) {
  if (outcome == ParseOutcome::Incomplete) return {};
  return reject_command(command, fmt::format("expected '{}', a length and CRLF, got {}", marker,
                                             quote_argument(header.substr(0, header.find('\r')))));
}

ParseResult parse_array(std::string_view input, ParsedCommand& command) {
  size_t offset = 0;
  size_t argument_count = 0;
  ParseOutcome outcome = parse_length(input, '*', offset, argument_count);
  if (outcome != ParseOutcome::Complete) return report_length_failure(outcome, '*', input, command);
  if (argument_count > max_argument_count) {
    return reject_command(command, fmt::format("argument count must be at most {}, got {}",
                                               max_argument_count, argument_count));
  }
  for (size_t index = 0; index < argument_count; ++index) {
    size_t length = 0;
    outcome = parse_length(input, '$', offset, length);
    if (outcome != ParseOutcome::Complete) {
      return report_length_failure(outcome, '$', input.substr(offset), command);
    }
    const size_t end = offset + length;
    if (end + 2 > max_command_size_bytes) {
      return reject_command(
          command, fmt::format("argument {} of {} bytes makes the command exceed {} bytes", index,
                               end - offset, max_command_size_bytes));
    }
    if (end + 2 > input.size()) return {ParseOutcome::Incomplete, end + 2};
    if (input[end] != '\r' || input[end + 1] != '\n') {
      return reject_command(command, fmt::format("expected CRLF after argument {}", index));
    }
    command.arguments.emplace_back(input.data() + offset, length);
    offset = end + 2;
  }
  return {ParseOutcome::Complete, offset};
}

// Consumes the non-empty text that follows a backslash, and returns the byte that it denotes.
char consume_escape(std::string_view& line) {
  const char code = line.front();
  line.remove_prefix(1);
  uint8_t value = 0;
  if (code == 'x' && line.size() >= 2 &&
      std::from_chars(line.data(), line.data() + 2, value, 16).ptr == line.data() + 2) {
    line.remove_prefix(2);
    return static_cast<char>(value);
  }
  const size_t index = std::string_view("nrtba").find(code);
  return index == std::string_view::npos ? code : "\n\r\t\b\a"[index];
}

// Consumes an argument that starts with a quote. Returns false if it is not properly terminated.
bool consume_quoted_argument(std::string_view& line, std::string& output) {
  const char quote = line.front();
  line.remove_prefix(1);
  while (!line.empty()) {
    const char byte = line.front();
    line.remove_prefix(1);
    if (byte == quote) return line.empty() || line.find_first_of(inline_separators) == 0;
    const bool is_escape = byte == '\\' && !line.empty() && (quote == '"' || line.front() == quote);
    output.push_back(is_escape ? consume_escape(line) : byte);
  }
  return false;
}

ParseResult parse_inline(std::string_view input, ParsedCommand& command) {
  const size_t line_size = input.substr(0, max_inline_command_size_bytes).find('\n');
  if (line_size == std::string_view::npos) {
    if (input.size() < max_inline_command_size_bytes) return {};
    return reject_command(
        command, fmt::format("inline command exceeds {} bytes", max_inline_command_size_bytes));
  }
  std::string_view line = input.substr(0, line_size);
  command.unescaped.clear();
  command.unescaped.reserve(line_size);  // Keeps the views of earlier arguments valid.
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(inline_separators), line.size()));
    if (line.empty()) return {ParseOutcome::Complete, line_size + 1};
    if (line.front() == '"' || line.front() == '\'') {
      const size_t start = command.unescaped.size();
      if (!consume_quoted_argument(line, command.unescaped)) {
        return reject_command(command, "unbalanced quotes in inline command");
      }
      command.arguments.push_back(std::string_view(command.unescaped).substr(start));
    } else {
      command.arguments.push_back(line.substr(0, line.find_first_of(inline_separators)));
      line.remove_prefix(command.arguments.back().size());
    }
  }
}

}  // namespace

ParseResult parse_command(std::string_view input, ParsedCommand& command) {
  command.arguments.clear();
  if (input.empty()) return {};
  const ParseResult result =
      input.front() == '*' ? parse_array(input, command) : parse_inline(input, command);
  if (result.outcome == ParseOutcome::Incomplete && input.size() >= max_command_size_bytes) {
    return reject_command(command, fmt::format("command exceeds {} bytes", max_command_size_bytes));
  }
  return result;
}

ParseResult CommandSkipper::skip_input(std::string_view input, ParsedCommand& command) {
  if (format_ == Format::Unknown && !input.empty() && input.front() != '*') {
    format_ = Format::Inline;
  }
  if (format_ == Format::Inline) {
    const size_t line_size = input.find('\n');
    if (line_size == std::string_view::npos) return {ParseOutcome::Incomplete, input.size()};
    return {ParseOutcome::Complete, line_size + 1};
  }
  size_t offset = 0;
  while (true) {
    if (remaining_argument_bytes_ != 0) {
      const size_t size_bytes = std::min(remaining_argument_bytes_ - 2, input.size() - offset);
      offset += size_bytes;
      remaining_argument_bytes_ -= size_bytes;
      if (offset + 2 > input.size()) return {ParseOutcome::Incomplete, offset};
      if (input.substr(offset, 2) != "\r\n") {
        return reject_command(command, "expected CRLF after an argument");
      }
      offset += std::exchange(remaining_argument_bytes_, 0);
    }
    if (format_ == Format::Array && remaining_argument_count_ == 0) {
      return {ParseOutcome::Complete, offset};
    }
    const char marker = format_ == Format::Array ? '$' : '*';
    size_t length = 0;
    const ParseOutcome outcome = parse_length(input, marker, offset, length);
    if (outcome != ParseOutcome::Complete) {
      return {report_length_failure(outcome, marker, input.substr(offset), command).outcome,
              offset};
    }
    if (std::exchange(format_, Format::Array) == Format::Array) {
      --remaining_argument_count_;
      remaining_argument_bytes_ = length + 2;
    } else {
      remaining_argument_count_ = length;
    }
  }
}

}  // namespace hivegraph::server
