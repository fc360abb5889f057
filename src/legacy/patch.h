// Changes of values, encoded without the values. A patch is a sequence of splices of one value, so
// two patches compose by concatenation.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace hivegraph::legacy {

// Replaces `erased_size_bytes` at `offset` with `inserted`.
struct Splice {
  // As `erased_size_bytes` at offset zero, it replaces a value of any size.
  static constexpr uint32_t whole_value = UINT32_MAX;

  bool replaces_value() const { return erased_size_bytes == whole_value; }

  uint32_t offset = 0;
  uint32_t erased_size_bytes = 0;
  std::string_view inserted;
};

inline Splice read_splice(ByteReader& patch) {
  constexpr uint16_t long_header_marker = UINT16_MAX;
  constexpr uint16_t replacement_marker = UINT16_MAX - 1;
  const auto offset = patch.read_value<uint16_t>();
  const auto erased_size_bytes = patch.read_value<uint8_t>();
  const std::string_view inserted = patch.read_bytes(patch.read_value<uint8_t>());
  if (offset == long_header_marker) {
    return {patch.read_value<uint32_t>(), patch.read_value<uint32_t>(), patch.read_string()};
  }
  if (offset == replacement_marker) return {0, Splice::whole_value, inserted};
  return {offset, erased_size_bytes, inserted};
}

// Returns false if `patch` is malformed or a splice lies outside the value.
[[nodiscard]] inline bool apply_patch(std::string_view patch, std::string& value) {
  ByteReader splices(patch);
  while (!splices.empty()) {
    const Splice splice = read_splice(splices);
    const size_t end_offset = size_t{splice.offset} + splice.erased_size_bytes;
    if (!splice.replaces_value() && end_offset > value.size()) return false;
    value.replace(splice.offset, splice.erased_size_bytes, splice.inserted);
  }
  return splices.ok();
}

}  // namespace hivegraph::legacy
