#include <gtest/gtest-spi.h>

#include "graph/testing/graph_fixture.h"
#include "runtime/interactive_load.h"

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

class LargePropertyPageTest : public GraphFixture, public testing::WithParamInterface<Direction> {
 protected:
  LargePropertyPageTest() : GraphFixture(GraphOptions{}) {}

  // Adds links that are older than the earlier ones.
  void add_links(size_t link_count, size_t size_bytes) {
    for (size_t count = 0; count < link_count; ++count) {
      const uint64_t time_ms = 100'000 - expected.size();
      expected.emplace_back(size_bytes, static_cast<char>(time_ms));
      ASSERT_TRUE(
          add_edge(get_list_edge(list, VertexId{time_ms}), time_ms, expected.back()).value());
    }
  }

  // Appends the properties of the next page to `actual`.
  absl::Status read_next_page(size_t credit_bytes = kv::unlimited_credit) {
    absl::Status status;
    const auto append_page = [&](const absl::StatusOr<Page>& page) {
      status = page.status();
      if (!page.ok()) return;
      range = page->remaining_range;
      actual.insert(actual.end(), page->properties.begin(), page->properties.end());
    };
    PageRequest request{list, range.value(), max_page_limit, true};
    request.credit_bytes = credit_bytes;
    request.order = order;
    visit_result(append_page, &GraphService::read_page, request);
    return status;
  }

  // Simulated reactors share one request counter, and a reactor samples it only in an iteration
  // that finds it changed. Without this step, the next page would count the earlier requests.
  void end_interactive_load() {
    simulation.run_for(1s);
    ++routed_interactive_request_count;
    for (size_t index = 0; index < node_count; ++index) {
      runtime.get_reactor(index).defer(Phase::Process, [] {});
    }
    simulation.run_for(1s);
  }

  ListId list{test_type, GetParam(), VertexId{1}};
  ScanOrder order = ScanOrder::Descending;
  std::optional<LinkRange> range = LinkRange{};
  std::vector<std::string> expected;
  std::vector<std::string> actual;
};

TEST_P(LargePropertyPageTest, TakesFewMoreRoundTripsThanSmallPage) {
  order = ScanOrder::Ascending;  // No single request can answer it.
  const auto measure_page = [&] {
    actual.clear();
    range = LinkRange{};
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_EQ(read_next_page(), absl::OkStatus());
    EXPECT_TRUE(std::equal(actual.begin(), actual.end(), expected.rbegin(), expected.rend()));
    return (simulation.get_elapsed_time() - start_time).count();
  };
  add_links(128, 100);
  const int64_t small_page_ns = measure_page();
  add_links(31 * size_t{128}, 100);
  // Known issue: the page is sliced, because the adds count as interactive load.
  const int64_t sliced_page_ns = measure_page();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(sliced_page_ns, 4 * small_page_ns), "sliced_page_ns");
  EXPECT_LT(sliced_page_ns, 8 * small_page_ns);
  for (size_t page_index = 0; page_index < 3 * node_count; ++page_index) {
    end_interactive_load();
    EXPECT_LT(measure_page(), 4 * small_page_ns) << page_index;
  }
  evict_keys();
  measure_page();
}

TEST_P(LargePropertyPageTest, EndsAtSizeLimitWhenLargeValuesFollowSmallOnes) {
  add_links(200, 1);
  add_links(70, max_properties_size_bytes);
  add_links(200, 0);
  ASSERT_EQ(read_next_page(), absl::OkStatus());
  EXPECT_EQ(actual.size(), 200 + (max_page_properties_size_bytes / max_properties_size_bytes));
  ASSERT_EQ(read_next_page(), absl::OkStatus());
  EXPECT_TRUE(actual == expected && !range);
}

TEST_P(LargePropertyPageTest, FailsOnlyIfPropertiesExceedCredit) {
  add_links(1, 3000);
  add_links(300, 2);
  add_links(2, 700);
  add_links(5, 0);
  EXPECT_EQ(read_next_page(/*credit_bytes=*/4999), kv::create_credit_error());
  EXPECT_EQ(read_next_page(/*credit_bytes=*/5000), absl::OkStatus());
  EXPECT_TRUE(actual == expected);
}

INSTANTIATE_TEST_SUITE_P(BothDirections, LargePropertyPageTest,
                         testing::Values(Direction::Out, Direction::In));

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
