#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

TEST(ElectionTest, IdleGroupHasNoDeadline) {
  TestGroup group(3, 3);
  ASSERT_TRUE(group.wait_for_new_leader(-1, 400ms));
  EXPECT_TRUE(group.run_until(10ms, [&] { return group.is_idle(); }));
}

TEST(ElectionTest, SingleVoterServesAtOnce) {
  TestGroup group(1, 1);
  ASSERT_TRUE(group.wait_for_new_leader(-1, 3ms));
  EXPECT_TRUE(group.commit_entry(0));
  group.start_read(0);
  EXPECT_EQ(group.get_confirmed_read_count(), 1);
  EXPECT_TRUE(group.is_idle());
}

TEST(ElectionTest, FailoverIsFastAndSpreadsLeaders) {
  for (const int voter_count : {3, 5}) {
    std::map<int, int> win_counts;
    for (uint64_t seed = 0; seed < 200; ++seed) {
      TestGroup group(voter_count, voter_count, seed);
      group.elect_first_node();
      group.crash_node(0);
      for (int node = 1; node < voter_count; ++node) {
        group.run_for(1ms * group.draw_below(4));
        group.report_liveness(node, 0, /*is_down=*/true);
      }
      ASSERT_TRUE(group.wait_for_new_leader(0, 50ms)) << "seed " << seed;
      ++win_counts[group.find_leader()];
    }
    for (int node = 1; node < voter_count; ++node) EXPECT_GT(win_counts[node], 10);
  }
}

TEST(ElectionTest, CampaignWinsBeforeOtherReplicasAreInitialized) {
  TestGroup group(3, 3);
  group.erase_replica(1);
  group.erase_replica(2);
  group.get_raft(0).campaign();
  group.flush_output(0);
  group.run_for(5ms);
  EXPECT_EQ(group.find_leader(), 0);
  group.initialize_replica(1);
  EXPECT_TRUE(group.wait_for_new_leader(-1, 4ms));
  group.run_for(900ms);
  EXPECT_EQ(group.get_snapshot_request_count(), 0);
  EXPECT_TRUE(group.run_until(1s, [&] { return group.is_idle(); }));
  EXPECT_EQ(group.get_snapshot_request_count(), 1);
}

TEST(ElectionTest, PartialPartitionDoesNotDisruptLeader) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.set_link_blocked(0, 2, true);
  group.set_link_blocked(2, 0, true);
  group.report_liveness(2, 0, /*is_down=*/true);
  group.run_for(20s);
  group.heal_links();
  group.report_liveness(2, 0, /*is_down=*/false);
  EXPECT_TRUE(group.run_until(30ms, [&] { return group.is_idle(); }));
  EXPECT_EQ(group.get_raft(2).get_leader_node(), TestGroup::get_node_id(0));
  EXPECT_EQ(count_elections(group.get_raft(2)), 1);
}

TEST(ElectionTest, RequestFindsUnreportedLeaderFailure) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.crash_node(0);
  group.run_for(1s);
  group.get_raft(1).ensure_leader();
  group.flush_output(1);
  EXPECT_TRUE(group.wait_for_new_leader(0, 4s));
}

TEST(ElectionTest, LeaderThatReceivesNothingIsReplaced) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.set_link_blocked(1, 0, true);
  group.set_link_blocked(2, 0, true);
  EXPECT_FALSE(group.commit_entry(0, 1900ms));
  EXPECT_EQ(group.find_leader(), 0);
  EXPECT_TRUE(group.wait_for_new_leader(0, 500ms));
}

TEST(ElectionTest, LeaderStepsDownWhenMajorityIsReportedDown) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.report_liveness(0, 1, /*is_down=*/true);
  EXPECT_TRUE(group.get_raft(0).is_leader());
  group.report_liveness(0, 2, /*is_down=*/true);
  EXPECT_FALSE(group.get_raft(0).is_leader());
}

TEST(ElectionTest, SlowSyncsCauseNoElection) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.sync_delay = 10s;
  EXPECT_TRUE(group.commit_entry(0, 11s));
  EXPECT_EQ(count_elections(group.get_raft(0)), 1);
}

TEST(ElectionTest, ElectionSucceedsDespiteSlowSyncs) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    TestGroup group(3, 3, seed);
    group.sync_delay = 3s;
    EXPECT_TRUE(group.wait_for_new_leader(-1, 7s)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hivegraph::raft
