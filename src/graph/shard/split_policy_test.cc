#include "graph/shard/split_policy.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

TEST(SplitPolicyTest, SubPartitionsGrowWithTheShardCountUpToALimit) {
  const GraphOptions options{.split_link_count = 100};
  EXPECT_EQ(compute_max_link_count(options, /*shard_count=*/1000), 100);
  EXPECT_EQ(compute_max_link_count(options, /*shard_count=*/3000), 300);
  EXPECT_EQ(compute_max_link_count(options, /*shard_count=*/1'000'000), 800);
}

}  // namespace
}  // namespace hivegraph::graph
