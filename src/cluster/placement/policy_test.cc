#include "cluster/placement/policy.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A model of a cluster in which every action completes at once.
class PolicyTest : public testing::Test {
 protected:
  void add_nodes(const std::vector<std::string>& domains) {
    for (const std::string& domain : domains) {
      nodes_.emplace(NodeId{nodes_.size() + 1},
                     PlacementNode{domain, NodeHealth::Healthy, {.reactor_count = 2}});
    }
  }

  static void set_voters(PlacementShard& shard, const std::vector<NodeId>& voters) {
    kv::Route& route = shard.status.route;
    route.descriptor.configuration.members.clear();
    for (const NodeId voter : voters)
      route.descriptor.configuration.members.push_back({.peer = {.node = voter}});
    if (!route.descriptor.configuration.find_member(route.leader)) route.leader = voters.front();
  }

  // Adds a shard on the first three nodes.
  PlacementShard& add_shard(ShardWeight weight = {}) {
    PlacementShard& shard = shards_.emplace_back(PlacementShard{.weight = std::move(weight)});
    set_voters(shard, {NodeId{1}, NodeId{2}, NodeId{3}});
    return shard;
  }

  absl::btree_map<NodeId, PlacementNode> measure_nodes() const {
    auto nodes = nodes_;
    for (const PlacementShard& shard : shards_) {
      const std::vector<NodeId> voters = list_voters(shard.status.route.descriptor);
      for (const NodeId voter : voters) {
        nodes[voter].load.add_role(
            shard.weight, {true, voter == shard.status.route.leader, voter == voters.front()});
      }
    }
    return nodes;
  }

  PlacementPlan run_round(NodeId self = NodeId{1}) {
    PlacementInput input{.self = self, .max_action_count = 6, .nodes = measure_nodes()};
    std::vector<PlacementShard*> led_shards;
    for (PlacementShard& shard : shards_) {
      if (shard.status.route.leader != self) continue;
      led_shards.push_back(&shard);
      input.shards.push_back(shard);
    }
    const PlacementPlan plan = plan_placement(input);
    for (const PlacementAction& action : plan.actions) {
      PlacementShard& shard = *led_shards[action.shard_index];
      if (action.is_leader_transfer()) {
        shard.status.route.leader = action.target;
      } else {
        ++move_count_;
        set_voters(shard,
                   replace_voter(shard.status.route.descriptor, action.source, action.target));
      }
    }
    return plan;
  }

  bool run_until_converged() {
    for (int round = 0; round < 100; ++round) {
      size_t action_count = 0;
      for (const auto& [id, node] : nodes_) action_count += run_round(id).actions.size();
      if (action_count == 0) return true;
    }
    return false;
  }

  static PlacementAction make_repair(uint64_t source, uint64_t target) {
    return {ActionKind::RepairReplica, 0, NodeId{source}, NodeId{target}};
  }

  absl::btree_map<NodeId, PlacementNode> nodes_;
  std::vector<PlacementShard> shards_;
  size_t move_count_ = 0;
};

TEST_F(PolicyTest, ReplacesADeadVoterOnlyInAnUnusedDomain) {
  add_nodes({"a", "b", "c", "b"});
  add_shard();
  nodes_[NodeId{3}].health = NodeHealth::Dead;
  const PlacementPlan plan = run_round();
  EXPECT_THAT(plan.actions, IsEmpty());
  EXPECT_TRUE(plan.needs_more_candidates);

  add_nodes({"c"});
  EXPECT_THAT(run_round().actions, ElementsAre(make_repair(3, 5)));
}

TEST_F(PolicyTest, ReplacesADeadVoterBeforeALeavingOne) {
  add_nodes({"a", "b", "c", "d"});
  add_shard();
  nodes_[NodeId{2}].health = NodeHealth::Dead;
  nodes_[NodeId{3}].health = NodeHealth::Leaving;
  EXPECT_THAT(run_round().actions, ElementsAre(make_repair(2, 4)));
}

TEST_F(PolicyTest, BalancesNoReplicaWhileAnotherNodeAwaitsARepair) {
  add_nodes({"a", "b", "c", "d", "e"});
  for (int count = 0; count < 8; ++count) add_shard();
  nodes_[NodeId{5}].health = NodeHealth::Dead;
  const auto count_moves = [this] {
    return std::ranges::count(run_round().actions, ActionKind::BalanceReplica,
                              &PlacementAction::kind);
  };
  nodes_[NodeId{4}].load.peers = {NodeId{5}};
  EXPECT_EQ(count_moves() + count_moves(), 0);
  nodes_[NodeId{4}].load.peers = {};
  EXPECT_GT(count_moves(), 0);
}

TEST_F(PolicyTest, SeparatesVotersThatShareADomain) {
  add_nodes({"a", "a", "c", "d"});
  add_shard();
  EXPECT_THAT(run_round().actions, ElementsAre(make_repair(2, 4)));
  EXPECT_THAT(run_round().actions, IsEmpty());
}

TEST_F(PolicyTest, MovesNoReplicaWhileAVoterIsSuspectOrTheShardIsUnpublished) {
  add_nodes({"a", "b", "c", "d"});
  for (int count = 0; count < 8; ++count) add_shard();
  nodes_[NodeId{3}].health = NodeHealth::Suspect;
  ASSERT_TRUE(run_until_converged());
  nodes_[NodeId{3}].health = NodeHealth::Healthy;
  for (PlacementShard& shard : shards_) shard.is_published = false;
  ASSERT_TRUE(run_until_converged());
  for (PlacementShard& shard : shards_) shard.is_published = shard.is_recently_split = true;
  ASSERT_TRUE(run_until_converged());
  EXPECT_THAT(measure_nodes()[NodeId{4}].load.groups, IsEmpty());
}

TEST_F(PolicyTest, MovesTheOnlyInnerSubPartitionAwayFromTheLast) {
  add_nodes({"a", "b", "c", "a", "b", "c"});
  add_shard({.group = "hub"});
  add_shard({.adjacent_group = "hub"});
  ASSERT_TRUE(run_until_converged());
  for (auto& [id, node] : measure_nodes()) {
    EXPECT_THAT(node.load.groups["hub"].replicas, ElementsAre(1));
  }
}

TEST_F(PolicyTest, MovesOneReplicaOfEachOfManyShortHubs) {
  constexpr uint64_t node_count = 12;
  constexpr uint64_t hub_count = 240;
  add_nodes({"a", "b", "c", "a", "b", "c", "a", "b", "c", "a", "b", "c"});
  for (uint64_t hub = 0; hub < hub_count; ++hub) {
    const auto get_voter = [&](uint64_t offset) {
      return NodeId{1 + ((hub + offset) % node_count)};
    };
    const std::vector voters = {get_voter(0), get_voter(1), get_voter(2)};
    const std::string group = fmt::format("hub {}", hub);
    set_voters(add_shard({.group = group}), voters);
    set_voters(add_shard({.group = "g", .replica_weight = 0, .adjacent_group = group}), voters);
  }
  ASSERT_TRUE(run_until_converged());
  EXPECT_LE(move_count_, hub_count * 3 / 2);  // An even spread takes three for each hub.
  std::map<std::string, size_t> node_counts;
  for (const auto& [id, node] : measure_nodes()) {
    double total = 0;
    for (const auto& [name, group] : node.load.groups) {
      if (!is_spread_group(name)) continue;
      total += group.replicas[0];
      node_counts[name] += group.replicas[0] > 0;
      EXPECT_LE(group.leaders[0], 1) << name;
    }
    EXPECT_NEAR(total, 6.0 * hub_count / node_count, 12);
  }
  EXPECT_THAT(node_counts, testing::Each(testing::Pair(testing::_, testing::Gt(3))));
}

TEST_F(PolicyTest, BalancesTheLeadersOfManyHubsWithOneSubPartitionEach) {
  add_nodes({"a", "b", "c"});
  for (int hub = 0; hub < 90; ++hub) add_shard({.group = fmt::format("hub {}", hub)});
  EXPECT_THAT(run_round().actions, testing::SizeIs(1));
  ASSERT_TRUE(run_until_converged());
  for (const auto& [id, node] : nodes_) {
    const auto get_leader = [](const PlacementShard& shard) { return shard.status.route.leader; };
    EXPECT_NEAR(std::ranges::count(shards_, id, get_leader), 30, 2);
  }
  EXPECT_EQ(move_count_, 0);
}

TEST_F(PolicyTest, NodeWithoutLeadersNeedsNoLoads) {
  PlacementInput input{.self = NodeId{1}};
  EXPECT_THAT(plan_placement(input).actions, IsEmpty());
}

TEST_F(PolicyTest, LeaderOfAHotShardLeadsNoOther) {
  add_nodes({"a", "b", "c"});
  add_shard({.load_factor = 4});
  for (int count = 0; count < 8; ++count) add_shard();
  ASSERT_TRUE(run_until_converged());
  for (auto& [id, node] : measure_nodes())
    EXPECT_THAT(node.load.get_group({}).leaders, ElementsAre(4));
}

TEST_F(PolicyTest, ConvergesToBalancedReactorsWithRandomWeights) {
  add_nodes({"a", "b", "c", "a", "b", "c", "d", "e"});
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    shards_.clear();
    for (uint16_t lane = 0; lane < 120; ++lane) {
      add_shard(
          {.lane = Lane{lane}, .is_hashed = true, .replica_weight = (1 + random() % 100) / 1e4});
    }
    ASSERT_TRUE(run_until_converged());
    ReactorWeights first_reactors;
    for (auto& [id, node] : measure_nodes())
      first_reactors.push_back(node.load.groups[""].replicas.at(0));
    EXPECT_LT(std::ranges::max(first_reactors), 1.15 * get_mean_weight(first_reactors));
  }
}

}  // namespace
}  // namespace hivegraph::cluster
