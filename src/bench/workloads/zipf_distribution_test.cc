#include "bench/workloads/zipf_distribution.h"

#include <gtest/gtest.h>

#include <vector>

namespace hivegraph::bench {
namespace {

TEST(ZipfDistributionTest, FrequenciesFollowExponent) {
  constexpr int draw_count = 1'000'000;
  std::vector<int> counts(100);
  const ZipfDistribution distribution(counts.size());
  RandomGenerator random(1);
  for (int draw = 0; draw < draw_count; ++draw) ++counts.at(distribution.draw_rank(random));

  double total_weight = 0;
  for (size_t rank = 0; rank < counts.size(); ++rank) total_weight += std::pow(rank + 1, -0.9);
  for (size_t rank = 0; rank < counts.size(); ++rank) {
    const double expected = draw_count * std::pow(rank + 1, -0.9) / total_weight;
    EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected)) << "rank " << rank;
  }
}

}  // namespace
}  // namespace hivegraph::bench
