#include "graph/cursor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <string>

namespace hivegraph::graph {
namespace {

Link generate_link() {
  return {*rc::gen::arbitrary<uint64_t>() & max_time_ms, VertexId{*rc::gen::arbitrary<uint64_t>()}};
}

constexpr CursorScope scope{7};

TEST(CursorTest, DecodesOnlyInItsOwnScope) {
  EXPECT_TRUE(rc::check([](uint64_t vertex, bool is_merge) {
    const ListId list{EdgeType{1}, Direction::Out, VertexId{vertex}};
    const auto [oldest, newest] = std::minmax({generate_link(), generate_link()});
    Cursor cursor{.range = {newest, oldest}};
    if (is_merge) cursor = {CursorKind::Merge, cursor.range, list.vertex};
    CursorBuffer buffer;
    const std::string_view text = encode_cursor(get_page_scope(list), cursor, buffer);
    RC_ASSERT(decode_cursor(get_page_scope(list), text).value() == cursor);
    for (const CursorScope other :
         {get_page_scope({EdgeType{2}, list.direction, list.vertex}),
          get_page_scope({list.type, Direction::In, list.vertex}),
          get_page_scope({list.type, list.direction, VertexId{vertex + 1}}),
          get_merge_scope(list.type, list.direction), get_intersection_scope({list, list})}) {
      RC_ASSERT(!decode_cursor(other, text).ok());
    }
  }));
}

TEST(CursorTest, RejectsEveryChangedCharacterAndEveryTruncation) {
  for (const CursorKind kind : {CursorKind::Descending, CursorKind::Ascending}) {
    CursorBuffer buffer;
    const std::string text(encode_cursor(scope, {kind, LinkRange::from_times(5, 900)}, buffer));
    for (size_t index = 0; index < text.size(); ++index) {
      EXPECT_TRUE(absl::IsInvalidArgument(decode_cursor(scope, text.substr(0, index)).status()));
      for (int difference = 1; difference < 256; ++difference) {
        std::string damaged = text;
        damaged[index] = static_cast<char>(damaged[index] ^ difference);
        ASSERT_TRUE(absl::IsInvalidArgument(decode_cursor(scope, damaged).status()));
      }
    }
  }
}

TEST(CursorTest, RefusesUnknownFormatVersion) {
  CursorBuffer buffer;
  const std::string_view text = encode_cursor(scope, {}, buffer);
  buffer[0] = 'B';  // The first digit holds the upper six bits of the version.
  EXPECT_THAT(decode_cursor(scope, text).status().ToString(),
              testing::HasSubstr("has format version 5, expected 1 or 2"));
}

}  // namespace
}  // namespace hivegraph::graph
