#include "graph/layout/keys.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace hivegraph::graph {
namespace {

TEST(KeysTest, VertexHashIsInvertible) {
  EXPECT_TRUE(rc::check([](uint64_t id) {
    RC_ASSERT(invert_vertex_hash(hash_vertex(VertexId{id})) == VertexId{id});
  }));
}

TEST(KeysTest, PositionsAscendFromNewestToOldestWithinTheirSection) {
  EXPECT_TRUE(rc::check([](uint64_t hash, uint16_t type) {
    const auto number = rc::gen::oneOf(rc::gen::element<uint64_t>(0, 1, UINT64_MAX),
                                       rc::gen::arbitrary<uint64_t>());
    const Link first{*number & max_time_ms, VertexId{*number}};
    const Link second{*number & max_time_ms, VertexId{*number}};
    const Section section(hash, EdgeType{type}, SectionKind::Forward);
    const Key key = section.get_position_key(first);
    RC_ASSERT((first > second) == (key.view() < section.get_position_key(second).view()));
    RC_ASSERT(section.parse_position_key(key.view()).value_or(max_link) == first);
    RC_ASSERT(Section::from_key(key.view()) == section);
    RC_ASSERT(section.get_vertex_hash() == hash);
  }));
}

TEST(KeysTest, NoBoundarySeparatesPropertiesFromTheirIndexEntry) {
  const EdgeId edge{EdgeType{1}, VertexId{2}, VertexId{256}};
  const EdgeId next_edge{edge.type, edge.source, VertexId{255}};
  const Key properties = get_properties_key(edge);
  EXPECT_LT(get_edge_key(edge, 77, SectionKind::Index).view(), properties.view());
  EXPECT_LT(properties.view(), get_edge_key(next_edge, 99, SectionKind::Index).view());
}

}  // namespace
}  // namespace hivegraph::graph
