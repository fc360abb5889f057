#include "cluster/recovery/recovery_plan.h"

#include <gmock/gmock.h>

namespace hivegraph::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The voters are nodes 1 to 3.
kv::ShardDescriptor make_shard(uint64_t id, KeyRange range, uint64_t epoch) {
  kv::ShardDescriptor shard{ShardId{id}, std::move(range), epoch};
  for (const uint32_t number : {1, 2, 3}) {
    shard.configuration.members.push_back({{ReplicaId{number}, NodeId{number}}});
  }
  return shard;
}

RecoveryPlan create_plan(const std::vector<kv::ShardDescriptor>& lost_shards,
                         const std::vector<Survivor>& survivors, const LogSurvey& log_survey = {}) {
  std::vector<LostRange> lost_ranges;
  lost_ranges.reserve(lost_shards.size());
  for (const kv::ShardDescriptor& shard : lost_shards) lost_ranges.push_back({shard.range, shard});
  return plan_recovery(lost_ranges, survivors, log_survey, /*min_epoch=*/0,
                       [] { return ShardId{100}; });
}

std::vector<std::string> format_steps(const RecoveryPlan& plan) {
  std::vector<std::string> lines;
  for (const RecoveryStep& step : plan.steps) {
    std::string& line =
        lines.emplace_back(fmt::format("node {}{}:", step.source.node, step.source.retired_store));
    for (const kv::ShardDescriptor& shard : step.recovery.shards) {
      line += fmt::format(" {}-{}", shard.range.start, shard.range.end);
    }
  }
  return lines;
}

TEST(RecoveryPlanTest, RangeIsLostOnlyWithoutAUsableMajority) {
  const kv::Route route{make_shard(1, {"a", "d"}, 1)};
  ReplicaSurvey survey = {{NodeId{1}, {{.route = route}}}};
  EXPECT_FALSE(find_lost_ranges({route}, survey).at(0).has_live_majority);
  survey[NodeId{2}] = {{.route = route, .is_quarantined = true}};
  EXPECT_TRUE(find_lost_ranges({route}, survey).at(0).has_live_majority);
  survey[NodeId{2}].front().is_quarantined = false;
  EXPECT_THAT(find_lost_ranges({route}, survey), IsEmpty());
}

TEST(RecoveryPlanTest, RangeIsLostIfTheLoggedConfigurationHasNoQuorum) {
  const kv::Route route{make_shard(1, {"a", "d"}, 1)};
  raft::Configuration joint = route.descriptor.configuration;
  joint.members[1].role = raft::MemberRole::OutgoingVoter;
  joint.members.push_back({{ReplicaId{4}, NodeId{4}}, raft::MemberRole::IncomingVoter});
  const kv::ShardStatus replica{.route = route, .logged_configuration = joint};
  ReplicaSurvey survey = {{NodeId{1}, {replica}}, {NodeId{2}, {replica}}};
  EXPECT_EQ(find_lost_ranges({route}, survey).size(), 1);
  survey[NodeId{4}] = {replica};
  EXPECT_THAT(find_lost_ranges({route}, survey), IsEmpty());
}

TEST(RecoveryPlanTest, EarlierReplicaOnTheNodeOfALoggedVoterGrantsNoVote) {
  kv::Route route{make_shard(1, {"a", "d"}, 1)};
  kv::Route earlier_route = route;
  earlier_route.descriptor.configuration.members.push_back({{ReplicaId{4}, NodeId{4}}});
  route.descriptor.configuration.version = 6;
  raft::Configuration joint = route.descriptor.configuration;
  joint.members[1].role = raft::MemberRole::OutgoingVoter;
  joint.members.push_back({{ReplicaId{5}, NodeId{4}}, raft::MemberRole::IncomingVoter});
  const kv::ShardStatus replica{.route = route,
                                .last_position = {2, 9},
                                .vote_threshold = {2, 9},
                                .logged_configuration = joint};
  const ReplicaSurvey survey = {
      {NodeId{1}, {replica}}, {NodeId{2}, {replica}}, {NodeId{4}, {{.route = earlier_route}}}};
  EXPECT_EQ(find_lost_ranges({route}, survey).size(), 1);
}

TEST(RecoveryPlanTest, RangeIsLostIfNoLogReachesTheVoteThresholdOfANeededVoter) {
  const kv::Route route{make_shard(1, {"a", "d"}, 1)};
  ReplicaSurvey survey = {{NodeId{1}, {{.route = route, .vote_threshold = {2, 9}}}},
                          {NodeId{2}, {{.route = route, .last_position = {2, 8}}}}};
  EXPECT_EQ(find_lost_ranges({route}, survey).size(), 1);
  survey[NodeId{2}].front().last_position = {2, 9};
  EXPECT_THAT(find_lost_ranges({route}, survey), IsEmpty());
}

TEST(RecoveryPlanTest, RangeIsLostIfItsReplicasWereRestoredToAnEarlierConfiguration) {
  const kv::Route restored{make_shard(1, {"a", "d"}, 1), NodeId{1}};
  kv::Route newest{restored.descriptor};
  newest.descriptor.configuration.version = 6;
  newest.descriptor.configuration.members[1].peer.replica = ReplicaId{5};
  ReplicaSurvey survey = {{NodeId{1}, {{.route = restored}}}, {NodeId{2}, {{.route = restored}}}};
  EXPECT_EQ(find_lost_ranges({newest}, survey).size(), 1);
  survey[NodeId{3}] = {{.route = newest}};
  EXPECT_EQ(find_lost_ranges({newest}, survey).size(), 1);
  survey.erase(NodeId{3});
  survey[NodeId{1}] = {{.route = newest}};
  EXPECT_EQ(find_lost_ranges({newest}, survey).size(), 1);
  survey[NodeId{3}] = {{.route = restored}};
  EXPECT_THAT(find_lost_ranges({newest}, survey), IsEmpty());
}

TEST(RecoveryPlanTest, SurvivorFromBeforeSplitsSuppliesOnlyTheLostRanges) {
  const RecoveryPlan plan = create_plan(
      {make_shard(1, {"a", "b"}, 4), make_shard(2, {"b", "c"}, 4), make_shard(3, {"d", "e"}, 4)},
      {{NodeId{1}, "", {make_shard(1, {"a", "e"}, 1)}}});
  ASSERT_THAT(format_steps(plan), ElementsAre("node 1: a-c d-e"));
  EXPECT_GT(plan.steps.front().recovery.shards.front().epoch, recovery_epoch_increment);
}

TEST(RecoveryPlanTest, ExactCopyOutranksARemnantThatMustReplayToItsPosition) {
  const kv::ShardDescriptor shard = make_shard(1, {"a", "e"}, 3);
  const kv::ReplayOrigin remnant{.descriptor = make_shard(2, {"a", "c"}, kv::unassigned_epoch),
                                 .source_epoch = 3,
                                 .source_position = {2, 5},
                                 .source_shard = shard.id};
  LogSurvey log_survey;
  log_survey.logs.add_entry({shard.id, {{2, 6}}});
  const RecoveryPlan plan = create_plan(
      {shard}, {{NodeId{1}, "", remnant}, {NodeId{2}, "/retired-1", {shard, {2, 6}}}}, log_survey);
  EXPECT_THAT(format_steps(plan), ElementsAre("node 2/retired-1: a-e"));
}

TEST(RecoveryPlanTest, EachKeyComesFromItsMostRecentSurvivor) {
  const kv::ShardDescriptor middle = make_shard(2, {"b", "c"}, 3);
  const RecoveryPlan plan = create_plan({make_shard(1, {"a", "e"}, 9)},
                                        {{NodeId{1}, "", {make_shard(1, {"a", "d"}, 1), {7, 90}}},
                                         {NodeId{2}, "", {middle, {2, 5}}},
                                         {NodeId{3}, "/retired-1", {middle, {2, 6}}}});
  EXPECT_THAT(format_steps(plan), ElementsAre("node 1: a-b c-d", "node 3/retired-1: b-c"));
  EXPECT_THAT(plan.shards_without_survivor, ElementsAre(ShardId{1}));
}

}  // namespace
}  // namespace hivegraph::cluster
