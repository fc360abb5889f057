#include "kv/routing/route_table.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/mix_bits.h"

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

// `make_key` turns a random number into a key.
void check_lookups_between_updates(const auto& make_key) {
  RouteTable table;
  std::vector<Route> history;
  for (uint64_t epoch = 1; epoch <= 100; ++epoch) {
    KeyRange range{make_key(mix_bits(epoch)), make_key(mix_bits(~epoch))};
    if (range.start > range.end) std::swap(range.start, range.end);
    history.insert(history.begin(), make_route(epoch, range, epoch));
    table.update_route(history.front());
    for (uint64_t index = 0; index < 500; ++index) {
      const std::string key = make_key(mix_bits(index));
      const auto expected = std::ranges::find_if(
          history, [&](const Route& route) { return route.descriptor.range.contains(key); });
      const Route* actual = table.find_route(key);
      ASSERT_EQ(actual ? actual->descriptor.epoch : 0,
                expected == history.end() ? 0 : expected->descriptor.epoch);
      ASSERT_EQ(table.find_target(key).shard, actual ? actual->descriptor.id : ShardId{});
    }
  }
}

TEST(RouteTableTest, LookupsBetweenUpdatesReturnTheNewestRoute) {
  check_lookups_between_updates([](uint64_t value) {
    return std::string{static_cast<char>('a' + value % 2), static_cast<char>(value >> 8),
                       static_cast<char>(value >> 16 & 0xC0)};
  });
}

TEST(RouteTableTest, FindsTargetsAmongBoundariesWithLongCommonPrefixes) {
  check_lookups_between_updates([](uint64_t value) {
    std::string key = "g" + std::string(3, static_cast<char>(value % 8));
    key.append((value >> 8) % 5 * 8, 0);
    return key.append((value >> 16) % 3, static_cast<char>(value >> 24 & 0xC0));
  });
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
