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

  // Scans the first shard while a write that has just been sent waits for the shard of
  // `awaited_list`. The scan completes after the write has failed.
  std::vector<VertexId> scan_while_write_is_undone(const ListId& awaited_list,
                                                   const PendingResult<bool>& write_result) {
    TestShard& awaited_shard = find_shard(Section(awaited_list).get_start_key());
    TestShard& scanned_shard = *list_shards().front();
    awaited_shard.is_paused = scanned_shard.is_scan_completion_paused = true;
    simulation.run_for(20ms);
    PendingResult<VertexPage> page;
    draw_service().list_vertices({.type = test_type, .direction = Direction::Out}, get_deadline(),
                                 store_result(page));
    simulation.run_for(20ms);
    EXPECT_FALSE(write_result.has_value());
    awaited_shard.is_paused = false;
    awaited_shard.wake_reads();
    EXPECT_FALSE(wait_for_result(write_result).ok());
    scanned_shard.is_scan_completion_paused = false;
    return wait_for_result(page).value().vertices;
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

TEST_F(VertexScannerTest, EnumeratesAllTypesOfVertexThatSpansShards) {
  using List = std::pair<EdgeType, VertexId>;
  std::vector<List> expected_lists;
  for (const uint64_t hash : {uint64_t{0}, boundary_hash, UINT64_MAX}) {
    for (const EdgeType type : {earlier_type, test_type, EdgeType{UINT16_MAX}}) {
      expected_lists.emplace_back(type, add_list(type, hash));
    }
  }
  for (const uint32_t limit : {1, 2, 100}) {
    std::vector<List> lists;
    VertexPageRequest request{
        .direction = Direction::Out, .limit = limit, .includes_all_types = true};
    do {
      const auto page = call_service<VertexPage>(&GraphService::list_vertices, request).value();
      for (size_t index = 0; index < page.vertices.size(); ++index) {
        lists.emplace_back(page.types.at(index), page.vertices[index]);
      }
      request.cursor = page.next_cursor;
      request.type = page.next_type;
    } while (request.cursor != 0 || request.type != EdgeType{});
    EXPECT_EQ(lists, expected_lists);
  }
}

TEST_F(VertexScannerTest, ReturnsSplitListOnlyWhileItHasALink) {
  for (const Direction direction : {Direction::Out, Direction::In}) {
    const ListId hub{test_type, direction, VertexId{1000}};
    ASSERT_TRUE(
        add_edge(get_list_edge({earlier_type, direction, hub.vertex}, VertexId{1}), 1).ok());
    const auto list_types = [&] {
      std::vector<EdgeType> types;
      VertexPageRequest request{.direction = direction, .includes_all_types = true};
      do {
        const auto page = call_service<VertexPage>(&GraphService::list_vertices, request).value();
        EXPECT_EQ(page.vertices, std::vector(page.types.size(), hub.vertex));
        types.insert(types.end(), page.types.begin(), page.types.end());
        std::tie(request.cursor, request.type) = std::pair(page.next_cursor, page.next_type);
      } while (request.cursor != 0);
      return types;
    };
    for (uint64_t index = 1; index <= 50; ++index) {
      ASSERT_TRUE(add_edge(get_list_edge(hub, VertexId{index}), index).value());
    }
    do simulation.run_for(300ms);
    while (apply_requested_splits());
    for (uint64_t index = 50; index > 0; --index) {
      EXPECT_THAT(list_types(), testing::ElementsAre(earlier_type, test_type));
      ASSERT_TRUE(remove_edge(get_list_edge(hub, VertexId{index})).value());
    }
    ASSERT_GT(call_service<std::vector<SubPartition>>(&GraphService::locate_list, hub)->size(), 1);
    EXPECT_THAT(list_types(), testing::ElementsAre(earlier_type));
    EXPECT_THAT(list_vertices(test_type), testing::IsEmpty());
    ASSERT_TRUE(
        remove_edge(get_list_edge({earlier_type, direction, hub.vertex}, VertexId{1})).ok());
  }
}

TEST_F(VertexScannerTest, OmitsListOfAnAddThatNeverCommits) {
  const EdgeId edge{test_type, invert_vertex_hash(1), VertexId{1}};
  request_filter = [](const auto& request) { return !is_step(request, WriteStep::Commit); };
  ASSERT_FALSE(add_edge(edge, 1).ok());
  PendingResult<VertexPage> page;
  draw_service().list_vertices({.type = test_type, .direction = Direction::Out}, get_deadline(),
                               store_result(page));
  simulation.run_for(1s);
  request_filter = nullptr;
  resend_requests(find_shard(Section(edge.get_reverse_list()).get_start_key()));
  EXPECT_THAT(wait_for_result(page).value().vertices, testing::IsEmpty());
  expect_edge_time(edge, std::nullopt);
}

TEST_F(VertexScannerTest, OmitsListOfAnAddThatIsRejectedDuringTheScan) {
  const EdgeId edge{test_type, invert_vertex_hash(1), VertexId{1}};
  const EdgeId guard = make_edge(3, 4);
  PendingResult<bool> result;
  draw_service().add_edge_if(edge, 1, {}, {.guards = {{guard, /*must_exist=*/true}}},
                             get_deadline(), store_result(result));
  EXPECT_THAT(scan_while_write_is_undone(guard.get_forward_list(), result), testing::IsEmpty());
  EXPECT_TRUE(find_rejected_condition(wait_for_result(result).status()));
}

TEST_F(VertexScannerTest, ReturnsListOfARemovalThatIsRefusedDuringTheScan) {
  const EdgeId edge{test_type, add_list(test_type, 1), VertexId{1}};
  report_loss(find_shard(Section(edge.get_reverse_list()).get_start_key()));
  PendingResult<bool> result;
  draw_service().remove_edge(edge, get_deadline(), store_result(result));
  EXPECT_THAT(scan_while_write_is_undone(edge.get_reverse_list(), result),
              testing::ElementsAre(edge.source));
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
