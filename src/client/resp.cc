#include "client/resp.h"

#include <fmt/format.h>

#include <charconv>

namespace hivegraph::client {
namespace {

constexpr std::string_view line_end = "\r\n";
constexpr int64_t max_length = int64_t{1} << 30;
constexpr size_t max_line_size = size_t{1} << 20;
constexpr int max_nesting_depth = 32;

void append_header(char marker, size_t length, std::string& output) {
  const fmt::format_int digits(length);
  output += marker;
  output.append(digits.data(), digits.size());
  output += line_end;
}

bool parse_integer(std::string_view text, int64_t& value) {
  const auto result = std::from_chars(text.begin(), text.end(), value);
  return result.ec == std::errc() && result.ptr == text.end();
}

// Parses a bulk string or an aggregate header. `body` is the input after the header line.
ParseResult parse_sized_token(char marker, std::string_view line, std::string_view& body,
                              RespToken& token) {
  int64_t length = 0;
  if (!parse_integer(line, length) || length < -1 || length > max_length) {
    return ParseResult::Malformed;
  }
  if (length == -1) {
    token = {.type = ReplyType::Null};
  } else if (marker == '$' || marker == '=') {
    const auto size = static_cast<size_t>(length);
    if (body.size() < size + line_end.size()) return ParseResult::Incomplete;
    if (!body.substr(size).starts_with(line_end)) return ParseResult::Malformed;
    token = {.type = ReplyType::String, .text = body.substr(0, size)};
    body.remove_prefix(size + line_end.size());
  } else {
    token = {.type = ReplyType::Array, .integer = marker == '%' ? 2 * length : length};
  }
  return ParseResult::Complete;
}

ParseResult parse_token(char marker, std::string_view line, std::string_view& body,
                        RespToken& token) {
  switch (marker) {
    case '+':
      token = {.type = ReplyType::String, .text = line};
      return ParseResult::Complete;
    case '-':
      token = {.type = ReplyType::Error, .text = line};
      return ParseResult::Complete;
    case '_':
      token = {.type = ReplyType::Null};
      return ParseResult::Complete;
    case ':':
      token = {.type = ReplyType::Integer};
      return parse_integer(line, token.integer) ? ParseResult::Complete : ParseResult::Malformed;
    case '$':
    case '=':
    case '*':
    case '~':
    case '%':
      return parse_sized_token(marker, line, body, token);
    default:
      return ParseResult::Malformed;
  }
}

void decode_value(RespReader& reader, int depth, Reply& reply) {
  RespToken token;
  if (depth > max_nesting_depth || reader.read_token(token) != ParseResult::Complete) {
    throw Error(ErrorCode::Protocol,
                fmt::format("reply is truncated or nested deeper than {}", max_nesting_depth));
  }
  reply.type = token.type;
  reply.text = token.text;
  if (token.type == ReplyType::Integer) reply.integer = token.integer;
  if (token.type != ReplyType::Array) return;
  reply.elements.resize(static_cast<size_t>(token.integer));
  for (Reply& element : reply.elements) decode_value(reader, depth + 1, element);
}

}  // namespace

void append_command(std::span<const std::string> arguments, std::string& output,
                    std::span<const std::string> options) {
  append_header('*', arguments.size() + options.size(), output);
  for (const std::span<const std::string> part : {arguments, options}) {
    for (const std::string& argument : part) {
      append_header('$', argument.size(), output);
      output += argument;
      output += line_end;
    }
  }
}

ParseResult RespReader::read_any_token(RespToken& token) {
  const size_t line_size = remaining_.find(line_end, 1);
  if (line_size == std::string_view::npos) {
    return remaining_.size() > max_line_size ? ParseResult::Malformed : ParseResult::Incomplete;
  }
  std::string_view body = remaining_.substr(line_size + line_end.size());
  const ParseResult result =
      parse_token(remaining_[0], remaining_.substr(1, line_size - 1), body, token);
  if (result == ParseResult::Complete) remaining_ = body;
  return result;
}

ParseResult ReplyFramer::find_reply(std::string_view input, size_t& reply_size) {
  RespReader reader(input.substr(scanned_size_));
  for (int64_t missing_count = missing_token_count_; missing_count > 0; --missing_count) {
    RespToken token;
    if (const ParseResult result = reader.read_token(token); result != ParseResult::Complete) {
      scanned_size_ = input.size() - reader.get_remaining().size();
      missing_token_count_ = missing_count;
      return result;
    }
    if (token.type == ReplyType::Array) missing_count += token.integer;
  }
  reply_size = input.size() - reader.get_remaining().size();
  *this = {};
  return ParseResult::Complete;
}

Reply decode_reply(std::string_view input) {
  RespReader reader(input);
  Reply reply;
  decode_value(reader, 0, reply);
  return reply;
}

}  // namespace hivegraph::client
