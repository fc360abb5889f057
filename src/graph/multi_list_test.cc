// Merges and intersections that exceed the bounds of one request.
#include "graph/service/query_limiter.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

bool is_read(const kv::ReceivedRequest& received, ReadKind kind) {
  return received.kind == kv::RequestKind::Read &&
         load_value<ReadKind>(received.request.payload.data()) == kind;
}

class MultiListTest : public GraphFixture, public testing::WithParamInterface<Direction> {
 protected:
  MultiListTest() : GraphFixture(GraphOptions{}) {}

  static ListId get_list(uint64_t vertex) { return {test_type, GetParam(), VertexId{vertex}}; }

  // Adds the multiples of `step` below `end` as neighbors. Four neighbors share each time.
  void add_list(uint64_t vertex, uint64_t end, uint64_t step = 1) {
    std::vector<BulkEdge> edges;
    for (uint64_t neighbor = 0; neighbor < end; neighbor += step) {
      const EdgeId edge = get_list_edge(get_list(vertex), VertexId{neighbor});
      edges.push_back({edge.source, edge.target, neighbor / 4});
      links.push_back({{neighbor / 4, VertexId{neighbor}}, VertexId{vertex}});
    }
    vertices.push_back(VertexId{vertex});
    ASSERT_EQ(call_service<uint64_t>(&GraphService::add_edges, test_type, edges).value(),
              edges.size());
  }

  void split_list(uint64_t vertex, uint64_t time_ms) {
    split_shard(Section(get_list(vertex)).get_position_key({time_ms}).view());
  }

  std::vector<VertexLink> merge_all_lists(uint32_t limit) {
    MergeRequest request{test_type, GetParam(), vertices, {}, std::nullopt, limit};
    std::vector<VertexLink> merged;
    while (true) {
      const MergePage page = call_service<MergePage>(&GraphService::merge_lists, request).value();
      merged.insert(merged.end(), page.links.begin(), page.links.end());
      if (!page.has_more) return merged;
      EXPECT_EQ(page.links.size(), limit);
      request.last_link = merged.back();
    }
  }

  IntersectionPage intersect_lists(const IntersectionRequest& request) {
    return call_service<IntersectionPage>(&GraphService::intersect_lists, request).value();
  }

  std::vector<VertexId> vertices;
  std::vector<VertexLink> links;
};

INSTANTIATE_TEST_SUITE_P(Directions, MultiListTest, testing::Values(Direction::Out, Direction::In));

TEST_P(MultiListTest, MergesManyShortListsWithSplitOnes) {
  for (uint64_t vertex = 0; vertex < 1500; ++vertex) add_list(vertex, vertex < 3 ? 3000 : 2);
  split_list(0, 400);
  split_list(1, 749);
  vertices.push_back(vertices.front());
  std::ranges::sort(links, std::greater());
  for (const uint32_t limit : {333, 10'000}) {
    evict_keys();
    EXPECT_EQ(merge_all_lists(limit), links);
  }
}

TEST_P(MultiListTest, MergePageStaysFullWhenEdgeMovesToUnreadSubPartition) {
  add_list(1, 40);
  split_list(1, 9);
  bool is_blocked = false;
  request_filter = [&](const kv::ReceivedRequest& received) {
    if (!is_read(received, ReadKind::MergePage) ||
        received.request.key.size() == section_key_size_bytes) {
      return true;
    }
    is_blocked = true;
    return false;
  };
  PendingResult<MergePage> result;
  get_service(0).merge_lists({test_type, GetParam(), vertices, {}, std::nullopt, 10},
                             get_deadline(), store_result(result));
  wait_until([&] { return is_blocked; });
  for (const uint64_t neighbor : {38, 39}) {
    const EdgeId edge = get_list_edge(get_list(1), VertexId{neighbor});
    ASSERT_TRUE(remove_edge(edge).value() && add_edge(edge, 8).value());
  }
  request_filter = nullptr;
  resend_requests(find_shard(Section(get_list(1)).get_position_key(min_link).view()));
  const MergePage page = wait_for_result(result).value();
  EXPECT_EQ(page.links, std::vector(links.rbegin(), links.rbegin() + 10));
  EXPECT_TRUE(page.has_more);
}

TEST_P(MultiListTest, LargeMergesWaitForEachOtherButNotForUnavailableShard) {
  add_list(1, 40);
  split_list(1, 5);
  find_shard(Section(get_list(1)).get_position_key(min_link).view()).is_paused = true;
  const auto start_merge = [&](uint64_t since_ms, uint32_t limit,
                               PendingResult<MergePage>& result) {
    const LinkRange range = LinkRange::from_times(since_ms, max_time_ms);
    get_service(0).merge_lists({test_type, GetParam(), vertices, range, std::nullopt, limit},
                               get_deadline(), store_result(result));
  };
  std::array<PendingResult<MergePage>, 2> blocked_results;
  for (auto& result : blocked_results) start_merge(0, max_page_limit, result);
  PendingResult<MergePage> large_result;
  PendingResult<MergePage> small_result;
  start_merge(9, max_page_limit, large_result);
  start_merge(9, 100, small_result);
  simulation.run_for(QueryLimiter::max_running_duration - 1ms);
  EXPECT_TRUE(small_result.has_value());
  EXPECT_FALSE(large_result.has_value());
  EXPECT_EQ(wait_for_result(large_result).value().links.size(), 4);
  for (const auto& result : blocked_results) EXPECT_FALSE(result.has_value());
  for (const auto& result : blocked_results) EXPECT_FALSE(wait_for_result(result).ok());
}

TEST_P(MultiListTest, IntersectionScansShorterListThoughItsNewestSubPartitionIsLarger) {
  add_list(1, 100, 10);
  add_list(2, 100);
  split_list(2, 24);
  for (const size_t shorter_index : {0, 1}) {
    const IntersectionPage page = intersect_lists(
        {.lists = {get_list(1 + shorter_index), get_list(2 - shorter_index)}, .limit = 2});
    EXPECT_THAT(page.neighbors, testing::ElementsAre(VertexId{90}, VertexId{80}));
    EXPECT_THAT(page.next_position, testing::Optional(testing::Field(
                                        &IntersectionPosition::scanned_list_index, shorter_index)));
  }
}

TEST_P(MultiListTest, IntersectionOfLongListsReturnsShortPages) {
  add_list(1, 10'000);
  add_list(2, 12'000'000, 1000);
  IntersectionRequest request{.lists = {get_list(1), get_list(2)}};
  std::vector<size_t> page_sizes;
  do {
    const IntersectionPage page = intersect_lists(request);
    page_sizes.push_back(page.neighbors.size());
    request.position = page.next_position;
  } while (request.position);
  EXPECT_THAT(page_sizes, testing::ElementsAre(4, 4, 2));
}

}  // namespace
}  // namespace hivegraph::graph
