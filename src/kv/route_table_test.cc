#include "kv/route_table.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace hivegraph::kv {
namespace {

Route make_route(uint64_t shard, const KeyRange& range, uint64_t epoch) {
  return {.descriptor = {.id = ShardId{shard}, .range = range, .epoch = epoch}};
}

TEST(RouteTableTest, FindsNoRouteOutsideKnownRanges) {
  RouteTable table;
  table.update_route(make_route(1, {"b", "d"}, 1));
  EXPECT_EQ(table.find_route("a"), nullptr);
  EXPECT_NE(table.find_route("b"), nullptr);
  EXPECT_EQ(table.find_route("d"), nullptr);
}

TEST(RouteTableTest, KeepsOldRouteForKeysWithoutNewerOne) {
  RouteTable table;
  table.update_route(make_route(1, {"a", "z"}, 1));
  EXPECT_TRUE(table.update_route(make_route(1, {"a", "long-prefix-5"}, 2)));
  EXPECT_FALSE(table.update_route(make_route(1, {"a", "z"}, 1)));
  EXPECT_EQ(table.find_route("long-prefix-4")->descriptor.epoch, 2U);
  EXPECT_EQ(table.find_route("long-prefix-5")->descriptor.epoch, 1U);
}

TEST(RouteTableTest, ConvergesForEveryOrderOfUpdates) {
  const std::vector<Route> history = {make_route(1, {"a", "z"}, 1), make_route(1, {"a", "m"}, 2),
                                      make_route(2, {"m", "z"}, 2), make_route(2, {"m", "t"}, 3),
                                      make_route(3, {"t", "z"}, 3), make_route(1, {"a", "t"}, 4)};
  std::vector<size_t> order = {0, 1, 2, 3, 4, 5};
  do {
    RouteTable table;
    for (const size_t index : order) table.update_route(history[index]);
    ASSERT_EQ(table.list_routes(), (std::vector{history[5], history[4]}));
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace hivegraph::kv
