#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using testing::ElementsAre;

// Vertex 1 follows 10, 11 and 12, at those times.
class EdgeReaderTest : public GraphFixture {
 protected:
  void SetUp() override {
    for (const uint64_t target : {10, 11, 12}) {
      ASSERT_TRUE(add_edge(make_edge(1, target), target).value());
    }
    request_filter = [this](const kv::ReceivedRequest& request) {
      if (request.kind == kv::RequestKind::Read) ++read_count;
      return !drops_commits || !is_step(request, WriteStep::Commit);
    };
  }

  // Returns "neighbor=properties" for each link.
  std::vector<std::string> scan_with_properties(uint32_t limit) {
    std::vector<std::string> elements;
    std::optional<LinkRange> range = LinkRange{};
    const auto append_page = [&](const absl::StatusOr<Page>& page) {
      range = page.value().remaining_range;
      for (size_t index = 0; index < page->size(); ++index) {
        elements.push_back(
            fmt::format("{}={}", page->get_link(index).neighbor, page->properties[index]));
      }
    };
    while (range) {
      visit_result(append_page, &GraphService::read_page, PageRequest{list, *range, limit, true});
    }
    return elements;
  }

  std::vector<uint8_t> check_neighbors() {
    const std::vector neighbors{VertexId{10}, VertexId{13}, VertexId{12}};
    std::vector<uint8_t> results;
    visit_result([&](const auto& result) { results.assign(result.value().begin(), result->end()); },
                 &GraphService::check_edges, list, neighbors);
    return results;
  }

  // The forward list holds the link of 13 until its write expires.
  void start_expiring_add() {
    drops_commits = true;
    draw_service().add_edge(make_edge(1, 13), 13, "new", get_deadline(200ms), [](const auto&) {});
    simulation.run_for(50ms);
    simulation.schedule_after(200ms, [this] { drops_commits = false; });
  }

  ListId list = make_edge(1, 0).get_forward_list();
  size_t read_count = 0;
  bool drops_commits = false;
};

TEST_F(EdgeReaderTest, ReadsEachPageWithPropertiesInOneRequest) {
  EXPECT_THAT(scan_with_properties(10), ElementsAre("12=", "11=", "10="));
  EXPECT_EQ(read_count, 1);
  for (const uint64_t target : {10, 11, 12}) {
    ASSERT_FALSE(add_edge(make_edge(1, target), 0, std::string(12 - target, 'p')).value());
  }
  EXPECT_THAT(scan_with_properties(2), ElementsAre("12=", "11=p", "10=pp"));
  EXPECT_EQ(read_count, 3);
  evict_keys();
  EXPECT_THAT(scan_with_properties(2), ElementsAre("12=", "11=p", "10=pp"));
}

TEST_F(EdgeReaderTest, ReadsPropertiesOfReverseListWithOneRequestForEachShard) {
  std::vector<std::string> expected = {"1="};
  for (uint64_t source = 20; source < 60; ++source) {
    ASSERT_TRUE(add_edge(make_edge(source, 10), source, std::string(source % 3, 'p')).value());
    expected.insert(expected.begin(), fmt::format("{}={}", source, std::string(source % 3, 'p')));
  }
  list = make_edge(0, 10).get_reverse_list();
  EXPECT_EQ(scan_with_properties(100), expected);
  EXPECT_EQ(read_count, 1 + list_shards().size());
  evict_keys();
  EXPECT_EQ(scan_with_properties(30), expected);
}

TEST_F(EdgeReaderTest, SharesSimultaneousReversePagesUntilEachDeadline) {
  GraphService& service = draw_service();
  std::vector<bool> results;
  const auto read_pages = [&] {
    for (const Duration timeout : {100ms, 3000ms, 3000ms}) {
      service.read_page(
          {make_edge(0, 10).get_reverse_list(), {}, 10, true}, get_deadline(timeout),
          [&](const auto& page) { results.push_back(page.ok() && page->size() == 1); });
    }
    simulation.run_for(1s);
  };
  read_pages();
  EXPECT_THAT(std::exchange(results, {}), ElementsAre(true, true, true));
  EXPECT_EQ(read_count, 2);

  request_filter = [&](const kv::ReceivedRequest&) { return !results.empty(); };
  read_pages();
  EXPECT_THAT(results, ElementsAre(false, true, true));
}

TEST_F(EdgeReaderTest, ChecksNeighborsOfOneShardInOneRequest) {
  EXPECT_THAT(check_neighbors(), ElementsAre(1, 0, 1));
  EXPECT_EQ(read_count, 1);
  evict_keys();
  EXPECT_THAT(check_neighbors(), ElementsAre(1, 0, 1));
}

TEST_F(EdgeReaderTest, ChecksNeighborsWithStaleRoutes) {
  split_shard(get_edge_key(make_edge(1, 11), 0, SectionKind::Index).view());
  for (int count = 0; count < 20; ++count) EXPECT_THAT(check_neighbors(), ElementsAre(1, 0, 1));
}

TEST_F(EdgeReaderTest, PageWithPropertiesOmitsAddThatAborts) {
  start_expiring_add();
  EXPECT_THAT(scan_with_properties(10), ElementsAre("12=", "11=", "10="));
}

TEST_F(EdgeReaderTest, NeighborCheckOmitsAddThatAborts) {
  start_expiring_add();
  EXPECT_THAT(check_neighbors(), ElementsAre(1, 0, 1));
}

}  // namespace
}  // namespace hivegraph::graph
