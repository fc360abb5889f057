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

inline uint64_t read_varint(ByteReader& input) {
  const std::string_view bytes = input.get_remaining().substr(0, max_varint_size_bytes);
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<uint8_t>(bytes[index]);
    value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
    if (byte < 0x80) {
      input.read_bytes(index + 1);
      return value;
    }
  }
  input.set_failed();
  return 0;
}

template <typename... T>
void read_varints(ByteReader& input, T&... values) {
  ((values = static_cast<T>(read_varint(input))), ...);
}

}  // namespace hivegraph
