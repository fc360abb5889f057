// Variable-length integers (LEB128), for formats in which most numbers are small.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace hivegraph {

inline constexpr size_t max_varint_size_bytes = 10;

// Returns the address that follows the stored value.
inline char* store_varint(char* destination, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *destination++ = static_cast<char>(value | 0x80);
  *destination = static_cast<char>(value);
  return destination + 1;
}

// `values` are integers or enumerations.
void append_varints(ByteBuffer& output, auto... values) {
  char* end = output.extend(sizeof...(values) * max_varint_size_bytes);
  ((end = store_varint(end, static_cast<uint64_t>(values))), ...);
  output.resize(end - output.data());
}

// Advances `position`. Returns false if the value does not end before `end`, or is too long.
[[gnu::always_inline]] inline bool load_varint(const char*& position, const char* end,
                                               uint64_t& value) {
  value = 0;
  for (size_t shift = 0; position != end && shift < 7 * max_varint_size_bytes; shift += 7) {
    const auto byte = static_cast<uint8_t>(*position++);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

// A value that cannot be read is zero, as are those after it. The position stays in a register,
// whereas `input` would be loaded again after each store to a value.
template <typename... T>
void read_varints(ByteReader& input, T&... values) {
  const std::string_view bytes = input.get_remaining();
  const char* position = bytes.data();
  bool is_valid = true;
  uint64_t value = 0;
  ((is_valid = is_valid && load_varint(position, bytes.data() + bytes.size(), value),
    values = static_cast<T>(is_valid ? value : 0)),
   ...);
  if (!is_valid) return input.set_failed();
  input.read_bytes(position - bytes.data());
}

inline uint64_t read_varint(ByteReader& input) {
  uint64_t value = 0;
  read_varints(input, value);
  return value;
}

}  // namespace hivegraph
