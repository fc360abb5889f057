#include "graph/shard/split_policy.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

TEST(SplitPolicyTest, LimitsRiseWithTheShardsOfEachReactorUpToAMaximum) {
  EXPECT_EQ(kv::compute_split_multiple(/*shard_count=*/400, /*reactor_count=*/192, 16), 1);
  EXPECT_EQ(kv::compute_split_multiple(/*shard_count=*/1920, /*reactor_count=*/192, 16), 7);
  EXPECT_EQ(kv::compute_split_multiple(/*shard_count=*/1920, /*reactor_count=*/8, 16), 16);
}

TEST(SplitPolicyTest, ListOfFiveMillionLinksIsSpreadAtTheGreatestLimit) {
  const GraphOptions options;
  const auto get_limit = [&](size_t sub_partition_count) {
    return compute_max_link_count(options, options.max_split_multiple, sub_partition_count);
  };
  for (size_t count = 1; count < min_spread_sub_partition_count; ++count) {
    EXPECT_LT(count * get_limit(count), 5'000'000);
  }
  EXPECT_EQ(get_limit(min_spread_sub_partition_count), 4'194'304);
}

}  // namespace
}  // namespace hivegraph::graph
