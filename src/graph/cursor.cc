#include "graph/cursor.h"

#include <xxhash.h>

#include <algorithm>

#include "graph/layout/keys.h"

namespace hivegraph::graph {
namespace {

// A cursor is the URL-safe Base64 form of a version byte, two links and a 32-bit checksum. Abseil's
// codec is not used because it allocates, and most page replies carry a cursor.
constexpr char cursor_version = 1;
constexpr size_t checksum_offset = 1 + 2 * link_size_bytes;
using CursorBytes = std::array<char, checksum_offset + sizeof(uint32_t)>;
constexpr size_t group_count = sizeof(CursorBytes) / 3;
static_assert(sizeof(CursorBytes) == 3 * group_count && sizeof(CursorBuffer) == 4 * group_count);

constexpr std::string_view alphabet =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

uint32_t compute_checksum(const ListId& list, const CursorBytes& bytes) {
  const Section section(list);
  const std::string_view prefix = section.get_start_key();
  return static_cast<uint32_t>(XXH3_64bits_withSeed(bytes.data(), checksum_offset,
                                                    XXH3_64bits(prefix.data(), prefix.size())));
}

bool decode_base64(std::string_view cursor, CursorBytes& bytes) {
  if (cursor.size() != sizeof(CursorBuffer)) return false;
  for (size_t group = 0; group < group_count; ++group) {
    size_t bits = 0;
    for (const char character : cursor.substr(4 * group, 4)) {
      const size_t digit = alphabet.find(character);
      if (digit == std::string_view::npos) return false;
      bits = bits << 6 | digit;
    }
    for (size_t i = 0; i < 3; ++i) bytes[3 * group + i] = static_cast<char>(bits >> (16 - 8 * i));
  }
  return true;
}

absl::Status make_cursor_error(std::string_view cursor, std::string_view reason) {
  std::string printable(cursor.substr(0, 64));
  std::replace_if(
      printable.begin(), printable.end(), [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return absl::InvalidArgumentError(fmt::format("cursor '{}' {}", printable, reason));
}

}  // namespace

std::string_view encode_cursor(const ListId& list, const LinkRange& range, CursorBuffer& buffer) {
  CursorBytes bytes{cursor_version};
  store_link(store_link(&bytes[1], range.newest), range.oldest);
  store_value(&bytes[checksum_offset], compute_checksum(list, bytes));
  for (size_t group = 0; group < group_count; ++group) {
    size_t bits = 0;
    for (size_t i = 0; i < 3; ++i) bits = bits << 8 | static_cast<uint8_t>(bytes[3 * group + i]);
    for (size_t i = 0; i < 4; ++i) buffer[4 * group + i] = alphabet[bits >> (18 - 6 * i) & 63];
  }
  return {buffer.data(), buffer.size()};
}

absl::StatusOr<LinkRange> decode_cursor(const ListId& list, std::string_view cursor) {
  CursorBytes bytes{};
  if (!decode_base64(cursor, bytes)) return make_cursor_error(cursor, "is malformed");
  if (bytes[0] != cursor_version) {
    return make_cursor_error(cursor, fmt::format("has format version {}, expected {:d}",
                                                 static_cast<uint8_t>(bytes[0]), cursor_version));
  }
  if (load_value<uint32_t>(&bytes[checksum_offset]) != compute_checksum(list, bytes)) {
    return make_cursor_error(cursor, "is damaged or belongs to another list");
  }
  return LinkRange{load_link(&bytes[1]), load_link(&bytes[1 + link_size_bytes])};
}

}  // namespace hivegraph::graph
