#include "bench/model/graph_model.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>
#include <tuple>

namespace hivegraph::bench {
namespace {

std::vector<Link> read_links(const GraphModel& model, ListId list, Link after = list_start) {
  std::vector<Link> links;
  LinkIterator iterator(model, list, after);
  while (const auto link = iterator.read_link()) links.push_back(link->link);
  return links;
}

class GraphShapeTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(, GraphShapeTest, testing::Bool());

TEST_P(GraphShapeTest, ListsAgreeWithDistinctEnumeratedEdges) {
  const GraphModel model({.seed = 7,
                          .scale = 0.002,
                          .hub_follower_count = 5000,
                          .following_count = 700,
                          .is_deployment = GetParam()});
  std::set<std::tuple<EdgeType, uint64_t, uint64_t>> edges;
  std::map<ListId, std::set<Link, std::greater<>>> lists;
  for (const EdgeSet& edge_set : model.get_edge_sets()) {
    for (uint64_t offset = 0; offset < edge_set.get_edge_count(); ++offset) {
      const Edge edge = edge_set.get_edge(offset);
      ASSERT_TRUE(edges.emplace(edge_set.get_type(), edge.source, edge.target).second);
      ASSERT_EQ(model.find_edge_time(edge), edge.time_ms);
      for (const auto& [list, link] : get_list_entries(edge)) lists[list].insert(link);
    }
  }
  for (const auto& [list, expected_links] : lists) {
    ASSERT_EQ(read_links(model, list), std::vector(expected_links.begin(), expected_links.end()));
    const auto middle = std::next(expected_links.begin(), expected_links.size() / 2);
    ASSERT_EQ(read_links(model, list, *middle),
              std::vector(std::next(middle), expected_links.end()));
  }
  EXPECT_EQ(read_links(model, model.get_extra_hub_list()).size(), 5000);
  EXPECT_EQ(read_links(model, model.get_extra_following_list()).size(), 700);
}

TEST(GraphModelTest, SizesAreProportionalToScale) {
  for (const double scale : {0.01, 1.0, 25.0, GraphOptions::max_scale}) {
    const GraphModel model({.scale = scale});
    uint64_t edge_count = 0;
    for (const EdgeSet& edge_set : model.get_edge_sets()) edge_count += edge_set.get_edge_count();
    EXPECT_NEAR(edge_count / scale, 40e6, 0.1e6);
    const EdgeSet& hubs = model.get_edge_sets().front();
    const auto get_degree = [&](uint64_t index) {
      return hubs.get_stubs({Direction::In, model.get_ids().get_id(index)}).count;
    };
    EXPECT_NEAR(hubs.get_edge_count() / scale, 28e6, 0.5e6);
    EXPECT_EQ(get_degree(0), 60000 * scale);
    EXPECT_EQ(get_degree(model.get_hub_count() - 1), 5000 * scale);
  }
}

TEST(GraphModelTest, DeploymentGraphHasSpecifiedSizes) {
  for (const double scale : {0.01, 0.25, 1.0}) {
    const GraphModel model({.scale = scale, .is_deployment = true});
    std::vector<uint64_t> degrees(model.get_hub_count());
    for (const EdgeSet& edge_set : model.get_edge_sets()) {
      for (size_t index = 0; index < degrees.size(); ++index) {
        degrees[index] += edge_set.get_stubs({Direction::In, model.get_ids().get_id(index)}).count;
      }
    }
    EXPECT_EQ(model.get_account_count(), 8e6 * scale);
    EXPECT_NEAR(model.get_removable_edge_count(), 160e6 * scale, 2);
    EXPECT_NEAR(std::reduce(degrees.begin(), degrees.end()) / scale, 115e6, 3.5e6);
    EXPECT_EQ(degrees.front(), 6e6 * scale);
    EXPECT_EQ(degrees.at(124), 0.5e6 * scale);
  }
}

TEST(IdPermutationTest, IdsHave63BitsAndDependOnSeed) {
  const IdPermutation ids(1);
  uint64_t used_bits = 0;
  for (uint64_t index = 0; index < 1000; ++index) {
    used_bits |= ids.get_id(index);
    EXPECT_EQ(ids.get_index(ids.get_id(index)), index);
    EXPECT_NE(ids.get_id(index), IdPermutation(2).get_id(index));
  }
  EXPECT_EQ(used_bits, INT64_MAX);
}

TEST(IdPermutationTest, DenseAndTimeOrderedIdsIncreaseAndInvert) {
  for (const IdScheme scheme : {IdScheme::Dense, IdScheme::TimeOrdered}) {
    const IdPermutation ids(1, scheme, /*account_count=*/1000);
    for (uint64_t index = 0; index < 2000; ++index) {
      ASSERT_EQ(ids.get_index(ids.get_id(index)), index);
      ASSERT_LT(ids.get_id(index), ids.get_id(index + 1));
      ASSERT_NE(ids.get_index(ids.get_id(index) ^ 1), index);
    }
  }
}

}  // namespace
}  // namespace hivegraph::bench
