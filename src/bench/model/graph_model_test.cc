#include "bench/model/graph_model.h"

#include <gtest/gtest.h>

#include <map>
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

TEST(GraphModelTest, ListsAgreeWithDistinctEnumeratedEdges) {
  const GraphModel model(
      {.seed = 7, .scale = 0.002, .hub_follower_count = 5000, .following_count = 700});
  std::set<std::tuple<std::string_view, uint64_t, uint64_t>> edges;
  std::map<std::pair<Direction, uint64_t>, std::set<Link, std::greater<>>> lists;
  for (const EdgeSet& edge_set : model.get_edge_sets()) {
    for (uint64_t offset = 0; offset < edge_set.get_edge_count(); ++offset) {
      const Edge edge = edge_set.get_edge(offset);
      ASSERT_TRUE(edges.emplace(edge_set.get_type(), edge.source, edge.target).second);
      if (edge_set.get_type() != workload_edge_type) continue;
      ASSERT_EQ(model.find_edge_time(edge), edge.time_ms);
      lists[{Direction::Out, edge.source}].insert({edge.time_ms, edge.target});
      lists[{Direction::In, edge.target}].insert({edge.time_ms, edge.source});
    }
  }
  for (const auto& [key, expected_links] : lists) {
    const ListId list{key.first, key.second};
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
    EXPECT_EQ(get_degree(GraphModel::hub_count - 1), 5000 * scale);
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

}  // namespace
}  // namespace hivegraph::bench
