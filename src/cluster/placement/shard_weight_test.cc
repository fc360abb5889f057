#include "cluster/placement/shard_weight.h"

#include <gtest/gtest.h>

namespace hivegraph::cluster {
namespace {

TEST(ShardWeightTest, MiddleKeyHalvesTheShareOfAHashedRange) {
  std::map<char, KeySpacePolicy> policies;
  policies['g'].get_initial_split_keys = [](size_t) { return std::vector<std::string>(); };
  kv::ShardDescriptor shard{.range = kv::get_key_space_range('g')};
  for (const double expected_share : {1.0, 0.5, 0.25}) {
    EXPECT_DOUBLE_EQ(compute_shard_weight(shard, policies).replica_weight, expected_share);
    shard.range.start = compute_middle_key(shard.range);
  }
  EXPECT_EQ(compute_shard_weight(shard, {}).replica_weight, 1);
}

TEST(ShardWeightTest, RangeThatExtendsBeyondOneHashIsInNoSpreadGroup) {
  const std::map<char, KeySpacePolicy> policies = {
      {'g',
       {[](size_t) { return std::vector<std::string>(); }, [](const KeyRange&) { return "hub"; }}}};
  EXPECT_EQ(compute_shard_weight({.range = {"g12345678a", "g12345678b"}}, policies).group, "ghub");
  const ShardWeight last = compute_shard_weight({.range = {"g12345678b", "g2"}}, policies);
  EXPECT_TRUE(last.is_hashed);
  EXPECT_EQ(last.adjacent_group, "ghub");
}

TEST(LoadFactorFilterTest, FollowsOnlySustainedChanges) {
  LoadFactorFilter filter;
  MonotonicTime now;
  const auto add_samples = [&](double ratio, Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += 1s)
      filter.add_sample(ratio, now, 60s);
    return filter.get_factor();
  };
  EXPECT_EQ(add_samples(5, 50s), 1);
  EXPECT_EQ(add_samples(1.9, 1s), 1);
  EXPECT_EQ(add_samples(5, 50s), 1);
  EXPECT_EQ(add_samples(3, 20s), 3);
  EXPECT_EQ(add_samples(0.1, 50s), 3);
  EXPECT_EQ(add_samples(0.1, 20s), 1);
}

}  // namespace
}  // namespace hivegraph::cluster
