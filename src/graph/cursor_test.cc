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

TEST(CursorTest, DecodesOnlyForItsOwnList) {
  EXPECT_TRUE(rc::check([](uint64_t vertex) {
    const ListId list{EdgeType{1}, Direction::Out, VertexId{vertex}};
    const auto [oldest, newest] = std::minmax({generate_link(), generate_link()});
    const LinkRange range{newest, oldest};
    CursorBuffer buffer;
    const std::string_view cursor = encode_cursor(list, range, buffer);
    RC_ASSERT(decode_cursor(list, cursor).value() == range);
    RC_ASSERT(!decode_cursor({EdgeType{2}, list.direction, list.vertex}, cursor).ok());
    RC_ASSERT(!decode_cursor({list.type, Direction::In, list.vertex}, cursor).ok());
    RC_ASSERT(!decode_cursor({list.type, list.direction, VertexId{vertex + 1}}, cursor).ok());
  }));
}

TEST(CursorTest, RejectsEveryChangedCharacterAndEveryTruncation) {
  CursorBuffer buffer;
  const std::string cursor(encode_cursor({}, LinkRange::from_times(5, 900), buffer));
  for (size_t index = 0; index < cursor.size(); ++index) {
    EXPECT_TRUE(absl::IsInvalidArgument(decode_cursor({}, cursor.substr(0, index)).status()));
    for (int difference = 1; difference < 256; ++difference) {
      std::string damaged = cursor;
      damaged[index] = static_cast<char>(damaged[index] ^ difference);
      ASSERT_TRUE(absl::IsInvalidArgument(decode_cursor({}, damaged).status()));
    }
  }
}

TEST(CursorTest, RefusesUnknownFormatVersion) {
  CursorBuffer buffer;
  const std::string_view cursor = encode_cursor({}, {}, buffer);
  buffer[0] = 'B';  // The first digit holds the upper six bits of the version.
  EXPECT_THAT(decode_cursor({}, cursor).status().ToString(),
              testing::HasSubstr("has format version 5, expected 1"));
}

}  // namespace
}  // namespace hivegraph::graph
