#include "graph/shard/outcome_table.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

TEST(OutcomeTableTest, CountsMemorySharedBySplitOnceUntilBothHalvesExpire) {
  const auto total_size_bytes = std::make_shared<size_t>();
  OutcomeTable left(total_size_bytes);
  OutcomeTable right(total_size_bytes);
  const OutcomeKey key{ClusterTime(1s), /*sequence=*/1, /*scope=*/2};
  left.record_outcome(key, Outcome::Applied);
  const size_t size_bytes = *total_size_bytes;
  EXPECT_GT(size_bytes, 0);

  right.add_outcomes(left);
  EXPECT_EQ(*total_size_bytes, size_bytes);
  left.remove_expired(ClusterTime(2s));
  EXPECT_EQ(right.find_outcome(key), Outcome::Applied);
  EXPECT_EQ(*total_size_bytes, size_bytes);
  right.remove_expired(ClusterTime(2s));
  EXPECT_EQ(*total_size_bytes, 0);
}

}  // namespace
}  // namespace hivegraph::graph
