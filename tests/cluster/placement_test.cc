#include <set>

#include "cluster/cluster_fixture.h"
#include "cluster/placement/shard_weight.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

// The least and the greatest load, as multiples of the mean.
using Spread = std::pair<double, double>;

MATCHER_P2(is_within, minimum, maximum, "") {
  return arg.first >= minimum && arg.second <= maximum;
}

class PlacementTest : public ClusterFixture {
 protected:
  enum class Role : uint8_t { Voter, Leader };

  // Measures the hashed shards on each reactor of the live nodes.
  Spread measure_spread(Role role) {
    const ClusterStatus status = get_status();
    std::map<std::pair<NodeId, size_t>, double> shares;
    for (const NodeStatus& node : status.nodes) {
      for (size_t index = 0; node.is_live && index < reactor_count_; ++index)
        shares[{node.record.id, index}] = 0;
    }
    double total = 0;
    for (const ShardReport& shard : status.shards) {
      const kv::Route& route = shard.status.route;
      const ShardWeight weight =
          compute_shard_weight(route.descriptor, options_.key_space_policies);
      for (const NodeId voter : list_voters(route.descriptor)) {
        if (!weight.is_hashed || (role == Role::Leader && voter != route.leader)) continue;
        shares[{voter, get_reactor_index(weight.lane, reactor_count_)}] += weight.replica_weight;
        total += weight.replica_weight;
      }
    }
    const auto [least, greatest] =
        std::ranges::minmax_element(shares, {}, [](const auto& entry) { return entry.second; });
    return {least->second * shares.size() / total, greatest->second * shares.size() / total};
  }

  void expect_distinct_domains() {
    for (const kv::Route& route : list_routes()) {
      std::set<std::string> domains;
      for (const size_t index : list_voter_indexes(route.descriptor)) {
        domains.insert(nodes_[index].options.failure_domain);
      }
      EXPECT_EQ(domains.size(), 3);
    }
  }

  void create_spread_group(int shard_count) {
    for (int index = 0; index <= shard_count; ++index) {
      const std::string key = fmt::format("k{}{:04}", spread_prefix, index);
      for (int attempt_count = 0; find_shard(key).range.start != key; ++attempt_count) {
        const auto status =
            administer<absl::Status>(0, &Administration::split_shard, find_shard(key).id, key);
        ASSERT_LT(attempt_count, 10) << status;  // A move in progress refuses the split.
      }
    }
  }
};

TEST_F(PlacementTest, RebuildsManySmallReplicasWithinFewRounds) {
  options_.merge_delay = 1h;
  create_cluster(3);
  create_spread_group(400);
  ASSERT_TRUE(wait_until_stable(120s));
  crash_node(2);
  nodes_[2].machine.disk.wipe_files();
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_TRUE(wait_until_healthy(1s));
}

TEST_F(PlacementTest, NewClusterIsExactlyBalancedAndNothingMoves) {
  reactor_count_ = 3;
  create_cluster(6);
  const std::vector<kv::Route> initial_routes = list_routes();
  put_all_keys("value");
  simulation_.run_for(90s);
  EXPECT_EQ(list_routes(), initial_routes);
  EXPECT_THAT(measure_spread(Role::Voter), is_within(0.999, 1.001));
  EXPECT_THAT(measure_spread(Role::Leader), is_within(0.999, 1.001));
}

TEST_F(PlacementTest, LeadersReturnToExactBalanceAfterRestarts) {
  create_cluster(9);
  for (const size_t index : {4, 1, 7, 2}) {
    crash_node(index);
    simulation_.run_for(3s);
    start_node(index);
    ASSERT_TRUE(wait_until_healthy(5s));
  }
  simulation_.run_for(3s);
  EXPECT_THAT(measure_spread(Role::Leader), is_within(0.999, 1.001));
  for (const kv::Route& route : list_routes()) EXPECT_EQ(route.descriptor.configuration.version, 1);
}

TEST_F(PlacementTest, GrowsFromThreeNodesToNineAndShrinksBack) {
  create_cluster(3);
  put_all_keys("value");
  add_nodes(6);
  ASSERT_TRUE(wait_until_stable(30s));
  EXPECT_THAT(measure_spread(Role::Voter), is_within(0.85, 1.15));
  EXPECT_THAT(measure_spread(Role::Leader), is_within(0.7, 1.15));
  expect_all_keys("value", 8);

  for (size_t index = 3; index < 9; ++index) {
    decommission_node(index);
    crash_node(index);
  }
  ASSERT_TRUE(wait_until_healthy(1s));
  EXPECT_EQ(get_status().nodes.size(), 3);
  expect_all_keys("value");
}

TEST_F(PlacementTest, RebuildsALostDomainInDistinctDomainsAfterTheTimeout) {
  nodes_per_domain_ = 2;
  options_.dead_node_timeout = 10s;
  create_cluster(8);
  put_all_keys("value");
  expect_distinct_domains();
  for (const size_t index : {2, 3}) crash_node(index);

  EXPECT_FALSE(wait_until_healthy(9s));
  ASSERT_TRUE(wait_until_healthy(10s));
  ASSERT_TRUE(wait_until_stable(30s));
  expect_distinct_domains();
  expect_all_keys("value");

  for (const size_t index : {2, 3}) start_node(index);
  ASSERT_TRUE(
      wait_for_status([](const auto& status) { return status.nodes[2].replica_count > 0; }, 30s));
  ASSERT_TRUE(wait_until_stable(30s));
  EXPECT_THAT(measure_spread(Role::Voter), is_within(0.8, 1.2));
}

TEST_F(PlacementTest, SpreadsAGroupOverAllNodesAndLeavesHashedShardsInPlace) {
  options_.merge_delay = 1h;
  create_cluster(9);
  create_spread_group(/*shard_count=*/30);
  ASSERT_TRUE(wait_until_stable(30s));

  std::vector<int> replica_counts(nodes_.size());
  for (const kv::Route& route : list_routes()) {
    if (compute_shard_weight(route.descriptor, options_.key_space_policies).group.size() == 1)
      continue;
    for (const size_t index : list_voter_indexes(route.descriptor)) ++replica_counts[index];
  }
  EXPECT_THAT(replica_counts, testing::Each(10));
  EXPECT_THAT(measure_spread(Role::Voter), is_within(0.999, 1.001));
  EXPECT_THAT(measure_spread(Role::Leader), is_within(0.999, 1.001));
}

TEST_F(PlacementTest, MergesSmallShardsBackToTheInitialBoundaries) {
  create_cluster(5);
  put_all_keys("value");
  const size_t initial_count = list_routes().size();
  create_spread_group(/*shard_count=*/12);

  ASSERT_TRUE(wait_for_status(
      [&](const auto& status) { return status.shards.size() == initial_count; }, 180s));
  simulation_.run_for(60s);
  EXPECT_EQ(list_routes().size(), initial_count);
  expect_all_keys("value");
}

TEST_F(PlacementTest, NewNodesOfALargeClusterTakeTheirShare) {
  create_cluster(24);
  add_nodes(6);
  ASSERT_TRUE(wait_until_stable(30s));
  EXPECT_THAT(measure_spread(Role::Voter), is_within(0.6, 1.3));
  EXPECT_THAT(measure_spread(Role::Leader), is_within(0.6, 1.3));
}

}  // namespace
}  // namespace hivegraph::cluster
