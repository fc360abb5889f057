#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::server {

enum class ProtocolVersion : uint8_t { Resp2 = 2, Resp3 = 3 };

// Appends RESP values to a buffer that it does not own.
class ReplyWriter {
 public:
  ReplyWriter(ByteBuffer& output, ProtocolVersion version) : output_(output), version_(version) {}

  ByteBuffer& get_buffer() { return output_; }
  // Saves the reallocations of a large reply.
  void reserve_bytes(size_t size_bytes) { output_.reserve(output_.size() + size_bytes); }

  void write_integer(int64_t value) { write_number(':', value); }
  void write_array_header(size_t element_count) { write_number('*', element_count); }
  // In RESP2, a map is an array of alternating keys and values.
  void write_map_header(size_t pair_count);
  void write_bulk_string(std::string_view bytes);
  void write_bulk_decimal(uint64_t value);
  // Returns the uninitialized content, which is valid until the next write.
  char* allocate_bulk_string(size_t size_bytes);
  void write_null();

  // These replace line breaks in the text with spaces.
  void write_simple_string(std::string_view text) { write_line('+', text); }
  void write_error(std::string_view prefixed_message) { write_line('-', prefixed_message); }

 private:
  void write_number(char marker, int64_t value);
  void write_line(char marker, std::string_view text);

  ByteBuffer& output_;
  ProtocolVersion version_;
};

// Classifies an error reply. The values index `error_prefixes`.
enum class ErrorKind : uint8_t {
  Invalid,
  Unavailable,
  Overloaded,
  Indeterminate,
  NoAuthentication,
  WrongPassword,
  NoPermission,
  NoProtocol,
  Full,
  Rejected,
  Expired,
};

inline constexpr auto error_prefixes = std::to_array<std::string_view>(
    {"ERR", "UNAVAILABLE", "OVERLOADED", "INDETERMINATE", "NOAUTH", "WRONGPASS", "NOPERM",
     "NOPROTO", "FULL", "REJECTED", "EXPIRED"});

ErrorKind get_error_kind(const absl::Status& status);

}  // namespace hivegraph::server
