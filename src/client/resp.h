// The client side of RESP2 and RESP3: command encoding and zero-copy reply parsing.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "hivegraph/reply.h"

namespace hivegraph::client {

// Appends one command, which consists of `arguments` followed by `options`.
void append_command(std::span<const std::string> arguments, std::string& output,
                    std::span<const std::string> options = {});

enum class ParseResult : uint8_t { Complete, Incomplete, Malformed };

// A scalar, or the header of an array, whose elements are the following tokens.
struct RespToken {
  ReplyType type = ReplyType::Null;
  int64_t integer = 0;    // The value of an Integer, or the element count of an Array.
  std::string_view text;  // Of a String or an Error. Points into the input.
};

// Reads tokens from bytes that it does not own.
class RespReader {
 public:
  explicit RespReader(std::string_view input) : remaining_(input) {}

  std::string_view get_remaining() const { return remaining_; }

  // Consumes input only if the result is Complete.
  ParseResult read_token(RespToken& token) {
    return read_short_string(token) ? ParseResult::Complete : read_any_token(token);
  }

 private:
  // The fast path for a bulk string of 10 to 99 bytes, which covers almost every vertex ID.
  bool read_short_string(RespToken& token) {
    constexpr size_t header_size = 5;
    const char* const bytes = remaining_.data();
    if (remaining_.size() < header_size || bytes[0] != '$' || !is_line_end(bytes + 3)) return false;
    const auto tens = static_cast<size_t>(bytes[1] - '0');
    const auto ones = static_cast<size_t>(bytes[2] - '0');
    if (tens > 9 || ones > 9) return false;
    const size_t size = 10 * tens + ones;
    if (remaining_.size() < header_size + size + 2 || !is_line_end(bytes + header_size + size)) {
      return false;
    }
    token = {.type = ReplyType::String, .text = {bytes + header_size, size}};
    remaining_.remove_prefix(header_size + size + 2);
    return true;
  }

  static bool is_line_end(const char* bytes) { return bytes[0] == '\r' && bytes[1] == '\n'; }

  ParseResult read_any_token(RespToken& token);

  std::string_view remaining_;
};

// Finds where a reply ends in a buffer that grows, without scanning any token twice.
class ReplyFramer {
 public:
  // `input` starts at the reply's first byte. After Incomplete, call again with the same bytes and
  // more. On Complete, sets `reply_size` and is ready for the next reply.
  ParseResult find_reply(std::string_view input, size_t& reply_size);

 private:
  size_t scanned_size_ = 0;
  int64_t missing_token_count_ = 1;
};

// Decodes one reply that ReplyFramer found complete. Throws Error if it is nested too deeply.
Reply decode_reply(std::string_view input);

}  // namespace hivegraph::client
