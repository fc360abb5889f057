// Usage: typed_client_test HOST:PORT EDGE_TYPE
#include <gtest/gtest.h>
#include <hivegraph/graph.h>
#include <hivegraph/routing.h>

namespace hivegraph::client {
namespace {

using Links = std::vector<Link>;

std::vector<std::string> command_line;

class GraphTest : public testing::Test {
 protected:
  Client client_{{.addresses = {command_line.at(1)}}};
  Graph graph_{client_, command_line.at(2)};
};

TEST_F(GraphTest, AddsReadsAndRemovesEdge) {
  EXPECT_TRUE(graph_.add_edge(1, UINT64_MAX, {.time_ms = 5}));
  EXPECT_FALSE(graph_.add_edge(1, UINT64_MAX, {.properties = "muted"}));
  EXPECT_EQ(graph_.get_edge(1, UINT64_MAX), (Link{UINT64_MAX, 5, "muted"}));
  EXPECT_EQ(graph_.read_page(Direction::In, UINT64_MAX, {.with_properties = true}).links,
            (Links{{1, 5, "muted"}}));
  EXPECT_EQ(graph_.check_neighbors(Direction::In, UINT64_MAX, std::vector<uint64_t>{1, 2}),
            (std::vector{true, false}));
  EXPECT_EQ(graph_.get_degree(Direction::Out, 1), 1);
  EXPECT_TRUE(graph_.remove_edge(1, UINT64_MAX));
  EXPECT_FALSE(graph_.remove_edge(1, UINT64_MAX));
  EXPECT_EQ(graph_.get_edge(1, UINT64_MAX), std::nullopt);
}

TEST_F(GraphTest, ThrowsRejectionOfConditionalWrite) {
  const auto expect_rejection = [](auto write, const std::string& condition) {
    try {
      write();
      ADD_FAILURE() << condition << " was not rejected";
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::Rejected);
      EXPECT_TRUE(std::string(error.what()).starts_with("REJECTED " + condition)) << error.what();
    }
  };
  const EdgeName guard{command_line.at(2), 50, 51};
  expect_rejection([&] { graph_.add_edge(50, 51, {.mode = AddMode::IfPresent}); }, "XX");
  expect_rejection([&] { graph_.add_edge(50, 52, {.if_edges = {guard}}); }, "IF");
  EXPECT_TRUE(graph_.add_edge(50, 51, {.time_ms = 5, .max_degree = 1}));
  EXPECT_FALSE(graph_.add_edge(50, 51, {.properties = "ignored", .mode = AddMode::IfAbsent}));
  EXPECT_EQ(graph_.get_edge(50, 51), (Link{51, 5, ""}));
  expect_rejection([&] { graph_.add_edge(50, 52, {.unless_edges = {guard}}); }, "UNLESS");
  expect_rejection([&] { graph_.add_edge(50, 52, {.max_degree = 1}); }, "MAXDEGREE");
  expect_rejection([&] { graph_.remove_edge(50, 51, {.if_time_ms = 6}); }, "IFTIME");
  EXPECT_TRUE(graph_.remove_edge(50, 51, {.if_time_ms = 5}));
}

TEST_F(GraphTest, PagesWithinTimeBounds) {
  for (uint64_t target = 1; target <= 5; ++target) graph_.add_edge(7, target, {.time_ms = target});
  PageOptions options{.limit = 2, .since_ms = 2, .until_ms = 4};
  const Page first_page = graph_.read_page(Direction::Out, 7, options);
  EXPECT_EQ(first_page.links, (Links{{4, 4}, {3, 3}}));
  options.cursor = first_page.next_cursor;
  const Page last_page = graph_.read_page(Direction::Out, 7, options);
  EXPECT_EQ(last_page.links, (Links{{2, 2}}));
  EXPECT_TRUE(last_page.is_last());
}

TEST_F(GraphTest, QueriesTimeWindowOldestFirst) {
  for (uint64_t source = 1; source <= 5; ++source)
    graph_.add_edge(100 + source, 8, {.time_ms = source});
  const TimeWindow window{.since_ms = 2, .until_ms = 3};
  EXPECT_EQ(graph_.get_degree(Direction::In, 8, window), 2);
  const PageOptions options{.cursor = graph_.get_scan_cursors(Direction::In, 8, 1, window).at(0),
                            .is_ascending = true};
  EXPECT_EQ(graph_.read_page(Direction::In, 8, options).links, (Links{{102, 2}, {103, 3}}));
}

TEST_F(GraphTest, MergesAndIntersectsLists) {
  graph_.add_edge(20, 30, {.time_ms = 1});
  graph_.add_edge(21, 31, {.time_ms = 2});
  graph_.add_edge(20, 31, {.time_ms = 3});
  const std::vector<uint64_t> sources{20, 21};
  const MergePage first_page = graph_.merge_lists(Direction::Out, sources, {.limit = 2});
  EXPECT_EQ(first_page.links, (std::vector<MergedLink>{{20, 31, 3}, {21, 31, 2}}));
  const MergePage last_page =
      graph_.merge_lists(Direction::Out, sources, {.cursor = first_page.next_cursor});
  EXPECT_EQ(last_page.links, (std::vector<MergedLink>{{20, 30, 1}}));
  EXPECT_TRUE(last_page.is_last());
  EXPECT_TRUE(graph_.merge_lists(Direction::Out, {}).is_last());

  const IntersectionPage page =
      graph_.intersect_lists(Direction::Out, 20, {command_line.at(2), Direction::Out, 21});
  EXPECT_EQ(page.neighbors, std::vector<uint64_t>{31});
  EXPECT_TRUE(page.is_last());
}

TEST_F(GraphTest, RoutesMostVerticesToTheirLeaders) {
  RoutingClient router(client_.get_options());
  int match_count = 0;
  for (uint64_t vertex = 0; vertex < 200; ++vertex) {
    Client& client = router.get_client(vertex);
    const Reply parts = client.execute({"EDGE.LOCATE", "follow", "OUT", std::to_string(vertex)});
    match_count += parts.get_element(0).get_element(2).get_string() == client.get_address();
  }
  // Routes are hints, and leaders can move during the test.
  EXPECT_GT(match_count, 120);
}

TEST_F(GraphTest, ThrowsForUnknownType) {
  EXPECT_THROW(Graph(client_, "unknown").add_edge(1, 2), Error);
}

}  // namespace
}  // namespace hivegraph::client

int main(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  hivegraph::client::command_line.assign(arguments, arguments + argument_count);
  return RUN_ALL_TESTS();
}
