// Replies and errors of the Hivegraph client.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace hivegraph::client {

enum class ErrorCode : uint8_t {
  InvalidRequest,  // ERR, or an invalid client option. Not applied.
  AccessDenied,    // NOAUTH, WRONGPASS, NOPERM, or a rejected TLS handshake. Not applied.
  Unreachable,     // No address accepted a connection. Not applied.
  Unavailable,     // UNAVAILABLE. Not applied.
  Overloaded,      // OVERLOADED. Not applied.
  Indeterminate,   // INDETERMINATE, or the connection failed after the request was sent.
  Protocol,        // The reply is not RESP or has an unexpected shape.
  Full,            // FULL. Not applied.
  Rejected,        // REJECTED: a condition of the write is false. Not applied.
  Expired,         // EXPIRED: the change stream no longer has what a cursor needs.
};

// Classifies an error reply by its prefix.
ErrorCode parse_error_code(std::string_view error_reply);

// The exception that every client function throws.
class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// A RESP3 map is an Array of alternating keys and values.
enum class ReplyType : uint8_t { Null, Integer, String, Array, Error };

// One decoded reply, which owns its bytes.
struct Reply {
  ReplyType type = ReplyType::Null;
  int64_t integer = 0;
  std::string text;  // Of a String or an Error.
  std::vector<Reply> elements;

  // These throw the reply's own error, or ErrorCode::Protocol if it has another shape.
  int64_t get_integer() const;
  // Accepts a non-negative Integer or a decimal String, which is how vertex IDs arrive.
  uint64_t get_unsigned() const;
  const std::string& get_string() const;
  const std::vector<Reply>& get_array() const;
  const Reply& get_element(size_t index) const;

  void throw_if_error() const;
};

}  // namespace hivegraph::client
