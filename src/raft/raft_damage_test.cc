#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

TEST(DamageTest, DamagedLeaderStepsDownAndReceivesOneSnapshot) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.damage_replica(0);
  ASSERT_TRUE(group.wait_for_new_leader(0, 100ms));
  ASSERT_TRUE(group.run_until(3s, [&] { return group.is_idle(); }));
  EXPECT_FALSE(group.is_damaged(0));
  EXPECT_EQ(group.get_snapshot_request_count(), 1);
}

TEST(DamageTest, RestartedFollowerNotifiesIdleLeader) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.isolate_node(2);
  group.damage_replica(2);
  group.run_for(10ms);
  group.restart_node(2);
  group.run_for(5s);
  ASSERT_TRUE(group.is_damaged(2));
  group.heal_links();
  EXPECT_TRUE(group.run_until(3s, [&] { return !group.is_damaged(2); }));
}

TEST(DamageTest, RestartedReplicaNeitherLeadsNorElectsLaggingReplica) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.crash_node(2);
  ASSERT_TRUE(group.commit_entry(0));
  group.crash_node(0);
  group.damage_replica(1);
  for (const int node : {1, 2}) {
    group.run_for(10ms);
    group.restart_node(node);
  }
  group.broadcast_liveness(0, /*is_down=*/true);
  group.run_for(10s);
  EXPECT_EQ(group.find_leader(), -1);
}

TEST(DamageTest, SnapshotKeepsVoteRestrictionOfDiscardedEntries) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.isolate_node(2);
  group.damage_replica(1);
  const Position last_position = group.get_raft(1).get_last_position();
  group.run_for(3s);
  ASSERT_FALSE(group.is_damaged(1));
  EXPECT_EQ(group.get_raft(1).get_hard_state().vote_floor, last_position);
}

TEST(DamageTest, ReplacesReplicaWhoseCommittedEntriesConflict) {
  for (const bool is_compacted : {false, true}) {
    SCOPED_TRACE(is_compacted);
    TestGroup group(3, 3);
    group.elect_first_node();
    group.isolate_node(2);
    group.copy_disk(0);
    for (int count = 0; count < 5; ++count) ASSERT_TRUE(group.commit_entry(0));
    group.run_for(10ms);
    if (is_compacted) group.get_raft(1).compact_log(group.get_raft(1).get_commit_index());
    group.heal_links();
    group.isolate_node(1);
    group.roll_back_disk(0);
    group.forget_commits_after(group.get_raft(0).get_last_index());
    group.restart_node(2);
    ASSERT_TRUE(group.wait_for_new_leader(-1, 2s));

    group.heal_links();
    ASSERT_TRUE(group.run_until(2s, [&] { return group.is_damaged(1); }));
    ASSERT_TRUE(group.run_until(3s, [&] { return group.is_idle(); }));
    EXPECT_EQ(group.get_raft(1).get_last_position(), group.get_raft(0).get_last_position());
  }
}

}  // namespace
}  // namespace hivegraph::raft
