#include "graph/cursor.h"

#include <xxhash.h>

#include <algorithm>

#include "graph/layout/keys.h"

namespace hivegraph::graph {
namespace {

// A cursor is the URL-safe Base64 form of these fields:
//
//   version 1   version, newest link, oldest link, checksum (4)
//   version 2   version, newest link, oldest link, kind, vertex (8), checksum (4)
//
// Version 1 stands for CursorKind::Descending. Abseil's codec is not used because it allocates, and
// most page replies carry a cursor.
constexpr size_t kind_offset = 1 + 2 * link_size_bytes;
constexpr size_t vertex_offset = kind_offset + sizeof(CursorKind);

constexpr size_t get_checksum_offset(char version) {
  return version == 1 ? kind_offset : vertex_offset + sizeof(VertexId);
}
constexpr size_t get_text_size(char version) {
  return (get_checksum_offset(version) + sizeof(uint32_t)) / 3 * 4;
}

using CursorBytes = std::array<char, get_checksum_offset(2) + sizeof(uint32_t)>;
static_assert(4 * sizeof(CursorBytes) == 3 * sizeof(CursorBuffer));

constexpr std::string_view alphabet =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

// The seeds of the scopes, which keep the cursors of different commands apart.
constexpr CursorScope page_seed{0};
constexpr CursorScope merge_seed{1};
constexpr CursorScope intersection_seed{2};

CursorScope add_list_to_scope(CursorScope scope, const ListId& list) {
  const Section section(list);
  const std::string_view key = section.get_start_key();
  return CursorScope{XXH3_64bits_withSeed(key.data(), key.size(), static_cast<uint64_t>(scope))};
}

uint32_t compute_checksum(CursorScope scope, const CursorBytes& bytes) {
  return static_cast<uint32_t>(XXH3_64bits_withSeed(bytes.data(), get_checksum_offset(bytes[0]),
                                                    static_cast<uint64_t>(scope)));
}

bool decode_base64(std::string_view cursor, CursorBytes& bytes) {
  if (cursor.size() != get_text_size(1) && cursor.size() != get_text_size(2)) return false;
  for (size_t group = 0; group < cursor.size() / 4; ++group) {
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

CursorScope get_page_scope(const ListId& list) { return add_list_to_scope(page_seed, list); }

CursorScope get_merge_scope(EdgeType type, Direction direction) {
  return add_list_to_scope(merge_seed, {type, direction});
}

CursorScope get_intersection_scope(const std::array<ListId, 2>& lists) {
  return add_list_to_scope(add_list_to_scope(intersection_seed, lists[0]), lists[1]);
}

std::string_view encode_cursor(CursorScope scope, const Cursor& cursor, CursorBuffer& buffer) {
  const char version = cursor.kind == CursorKind::Descending ? 1 : 2;
  CursorBytes bytes{version};
  store_link(store_link(&bytes[1], cursor.range.newest), cursor.range.oldest);
  if (version == 2) store_value(store_value(&bytes[kind_offset], cursor.kind), cursor.vertex);
  store_value(&bytes[get_checksum_offset(version)], compute_checksum(scope, bytes));
  for (size_t group = 0; group < get_text_size(version) / 4; ++group) {
    size_t bits = 0;
    for (size_t i = 0; i < 3; ++i) bits = bits << 8 | static_cast<uint8_t>(bytes[3 * group + i]);
    for (size_t i = 0; i < 4; ++i) buffer[4 * group + i] = alphabet[bits >> (18 - 6 * i) & 63];
  }
  return {buffer.data(), get_text_size(version)};
}

absl::StatusOr<Cursor> decode_cursor(CursorScope scope, std::string_view text) {
  CursorBytes bytes{};
  if (!decode_base64(text, bytes)) return make_cursor_error(text, "is malformed");
  const char version = bytes[0];
  if (version != 1 && version != 2) {
    return make_cursor_error(
        text, fmt::format("has format version {}, expected 1 or 2", static_cast<uint8_t>(version)));
  }
  if (text.size() != get_text_size(version) ||
      load_value<uint32_t>(&bytes[get_checksum_offset(version)]) !=
          compute_checksum(scope, bytes)) {
    return make_cursor_error(text, "is damaged or belongs to another list or command");
  }
  Cursor cursor{.range = {load_link(&bytes[1]), load_link(&bytes[1 + link_size_bytes])}};
  if (version == 2) {
    cursor.kind = load_value<CursorKind>(&bytes[kind_offset]);
    cursor.vertex = load_value<VertexId>(&bytes[vertex_offset]);
  }
  return cursor;
}

}  // namespace hivegraph::graph
