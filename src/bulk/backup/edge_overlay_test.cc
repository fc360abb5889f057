#include "bulk/backup/edge_overlay.h"

#include <gtest/gtest.h>

#include <random>

namespace hivegraph::bulk {
namespace {

using EdgeMap = std::map<std::pair<uint64_t, uint64_t>, std::pair<uint64_t, std::string>>;

class EdgeOverlayTest : public testing::TestWithParam<uint64_t /*expected_change_count*/> {};

TEST_P(EdgeOverlayTest, ResultEqualsReplayOfChanges) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  const auto draw_edge = [&] {
    return TimedEdge{generator() % 100, generator() % 100, generator() % 9};
  };
  std::map<std::string, EdgeMap> scans = {{"follow", {}}, {"like", {}}, {"unchanged", {}}};
  for (auto& [edge_type, edges] : scans) {
    for (int index = 0; index < 5000; ++index) {
      const TimedEdge edge = draw_edge();
      edges[{edge.source, edge.target}] = {edge.time_ms, edge_type};
    }
  }
  std::map<std::string, EdgeMap> expected = scans;
  EdgeOverlay overlay(GetParam(), /*run_size_bytes=*/4096);
  for (int index = 0; index < 20'000; ++index) {
    const std::string edge_type = std::array{"follow", "like", "new"}.at(generator() % 3);
    const auto operation = static_cast<ChangeOperation>(generator() % 3);
    const TimedEdge edge = draw_edge();
    const std::string properties(generator() % 3, 'p');
    overlay.add_change({operation, 1, edge, edge_type, properties});
    expected[edge_type][{edge.source, edge.target}] = {edge.time_ms, properties};
    if (operation == ChangeOperation::Remove) expected[edge_type].erase({edge.source, edge.target});
  }
  for (const auto& [edge_type, expected_edges] : expected) {
    const EdgeMap& scan = scans[edge_type];
    const auto read_scan = [&](EdgeVisitor visit) {
      for (const auto& [key, value] : scan) {
        RETURN_IF_ERROR(visit({{key.first, key.second, value.first}, value.second}));
      }
      return absl::OkStatus();
    };
    EdgeMap edges;
    const auto add_edge = [&](const EdgeRecord& record) {
      const TimedEdge& edge = record.edge;
      EXPECT_TRUE(
          edges.try_emplace({edge.source, edge.target}, edge.time_ms, record.properties).second);
      return absl::OkStatus();
    };
    ASSERT_EQ(overlay.merge_edges(edge_type, read_scan, add_edge), absl::OkStatus());
    EXPECT_EQ(edges, expected_edges) << edge_type;
  }
}

// The filter of the first is saturated.
INSTANTIATE_TEST_SUITE_P(FilterSizes, EdgeOverlayTest, testing::Values(0, 20'000));

}  // namespace
}  // namespace hivegraph::bulk
