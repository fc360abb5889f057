#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t boundary_hash = 1000;
constexpr EdgeType earlier_type{6};

// A shard starts among the lists of one vertex, so each type enters it with another cursor.
class VertexScannerTest : public GraphFixture {
 protected:
  void SetUp() override { split_shard(boundary.get_start_key()); }

  VertexId add_list(EdgeType type, uint64_t hash) {
    const VertexId source = invert_vertex_hash(hash);
    EXPECT_TRUE(add_edge({type, source, VertexId{1}}, 1).value());
    return source;
  }

  // Calls `after_page` between pages of one vertex.
  std::vector<VertexId> list_vertices(EdgeType type, const std::function<void()>& after_page = {}) {
    std::vector<VertexId> vertices;
    VertexPageRequest request{.type = type, .direction = Direction::Out, .limit = 1};
    do {
      const auto page = call_service<VertexPage>(&GraphService::list_vertices, request).value();
      vertices.insert(vertices.end(), page.vertices.begin(), page.vertices.end());
      request.cursor = page.next_cursor;
      if (after_page) after_page();
    } while (request.cursor != 0);
    return vertices;
  }

  const Section boundary{boundary_hash, test_type, SectionKind::Index};
};

TEST_F(VertexScannerTest, ReturnsNewListAlthoughEarlierEnumerationHadSameCursor) {
  const std::vector old_sources{add_list(test_type, boundary_hash),
                                add_list(test_type, boundary_hash + 1)};
  EXPECT_EQ(list_vertices(test_type), old_sources);
  const VertexId new_source = add_list(earlier_type, boundary_hash + 2);
  EXPECT_THAT(list_vertices(earlier_type), testing::ElementsAre(new_source));
}

TEST_F(VertexScannerTest, ReturnsEachListOnceUnderWrites) {
  std::vector<VertexId> sources(10);
  for (uint64_t hash = boundary_hash; VertexId & source : sources)
    source = add_list(test_type, hash++);
  uint64_t target = 1;
  const auto add_link = [&] {
    EXPECT_TRUE(add_edge({test_type, sources.front(), VertexId{++target}}, 1).value());
  };
  EXPECT_EQ(list_vertices(test_type, add_link), sources);
}

}  // namespace
}  // namespace hivegraph::graph
