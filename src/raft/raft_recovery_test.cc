#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

TEST(RecoveryTest, OldDiskAndLaggingReplicaFormNoMajority) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.isolate_node(2);
  ASSERT_TRUE(group.commit_entry(0));
  group.crash_node(0);
  group.restore_disk(1);
  group.heal_links();
  group.broadcast_liveness(0, /*is_down=*/true);
  EXPECT_FALSE(group.wait_for_new_leader(-1, 10s));
  group.restart_node(0);
  group.broadcast_liveness(0, /*is_down=*/false);
  EXPECT_TRUE(group.run_until(1s, [&] { return group.is_idle(); }));
  EXPECT_EQ(group.find_leader(), 0);
}

TEST(RecoveryTest, QuarantinedFollowerSupportsNoCommitOrRead) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.isolate_node(2);
  group.restore_disk(1);
  group.start_read(0);
  EXPECT_FALSE(group.commit_entry(0, 500ms));
  EXPECT_EQ(group.get_confirmed_read_count(), 0);
  EXPECT_EQ(group.get_raft(1).get_last_index(), group.get_raft(0).get_last_index());

  group.set_link_blocked(1, 2, false);
  group.set_link_blocked(2, 1, false);
  group.run_for(1s);
  EXPECT_EQ(group.get_confirmed_read_count(), 1);
  EXPECT_EQ(group.get_committed_index(), group.get_raft(0).get_last_index());
}

TEST(RecoveryTest, MostRecentLogWinsWhenAllDisksAreCopies) {
  for (const int voter_count : {1, 3, 5}) {
    TestGroup group(voter_count, voter_count);
    group.elect_first_node();
    ASSERT_TRUE(group.commit_entry(0));
    group.copy_disk(0);
    for (int node = 0; node < voter_count; ++node) group.restore_disk(node);
    ASSERT_EQ(group.get_raft(0).needs_confirmation(), voter_count == 1);
    if (voter_count == 1) group.get_raft(0).confirm_configuration();
    EXPECT_TRUE(group.run_until(1s, [&] { return group.is_idle(); }));
    EXPECT_EQ(group.find_leader(), 0);
  }
}

TEST(RecoveryTest, OnlyARestoredMajorityNeedsConfirmation) {
  for (const int restored_count : {1, 2, 3}) {
    SCOPED_TRACE(restored_count);
    TestGroup group(3, 3);
    group.confirms_configurations = false;
    group.elect_first_node();
    for (int node = 0; node < restored_count; ++node) {
      group.copy_disk(node);
      group.restore_disk(node);
    }
    group.run_for(5s);
    for (int node = 0; node < restored_count; ++node) {
      EXPECT_EQ(group.get_raft(node).needs_confirmation(), restored_count > 1);
      EXPECT_EQ(group.is_quarantined(node), restored_count > 1);
    }
  }
}

TEST(RecoveryTest, EachVoterOfARestoredMajorityHasTheLossTermOfTheIntactLog) {
  TestGroup group(3, 3);
  group.elect_first_node();
  ASSERT_TRUE(group.commit_entry(0));
  const Term term = group.get_raft(0).get_hard_state().term;
  group.restore_disk(1);
  ASSERT_TRUE(group.run_until(1s, [&] { return !group.is_quarantined(1); }));
  EXPECT_EQ(group.get_raft(1).get_hard_state().loss_term, 0);

  group.set_link_blocked(0, 2, true);
  for (const int node : {1, 2}) group.restore_disk(node);
  group.run_for(2s);
  ASSERT_FALSE(group.is_quarantined(1));
  group.heal_links();
  ASSERT_TRUE(group.run_until(5s, [&] { return !group.is_quarantined(2); }));
  for (const int node : {1, 2}) EXPECT_EQ(group.get_raft(node).get_hard_state().loss_term, term);
}

TEST(RecoveryTest, LossTermPrecedesTheFirstLeaderAfterARestore) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    TestGroup group(3, 3, seed);
    group.elect_first_node();
    group.network_jitter = 1ms;
    group.isolate_node(2);
    for (const int node : {0, 1, 2}) {
      group.copy_disk(node);
      group.restore_disk(node);
      group.run_for(group.draw_below(300) * 1ms);
    }
    group.heal_links();
    ASSERT_TRUE(group.wait_for_new_leader(-1, 10s));
    const HardState leader_state = group.get_raft(group.find_leader()).get_hard_state();
    EXPECT_GT(leader_state.loss_term, 0) << seed;
    group.run_for(5s);
    for (const int node : {0, 1, 2}) {
      EXPECT_LT(group.get_raft(node).get_hard_state().loss_term, leader_state.term) << seed;
    }
  }
}

TEST(RecoveryTest, ForgottenAcknowledgmentDoesNotCompleteLaterQuorum) {
  TestGroup group(5, 5);
  group.elect_first_node();
  for (const int node : {2, 3, 4}) group.set_link_blocked(0, node, true);
  ASSERT_FALSE(group.commit_entry(0));  // Only nodes 0 and 1 hold the entry.
  group.isolate_node(0);
  group.restore_disk(1);
  ASSERT_TRUE(group.run_until(10ms, [&] { return !group.is_quarantined(1); }));

  group.set_link_blocked(0, 2, false);
  group.set_link_blocked(2, 0, false);
  group.run_for(1s);
  const Index index = group.get_raft(0).get_last_index();
  EXPECT_EQ(group.get_raft(0).get_match_index(ReplicaId{3}), index);
  EXPECT_LT(group.get_committed_index(), index);
}

TEST(RecoveryTest, FollowerCountsOnlyOnceEndOfQuarantineIsDurable) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.copy_disk(2);
  group.sync_delay = 1s;
  group.restore_disk(2);
  for (const bool is_down : {true, false}) group.broadcast_liveness(2, is_down);
  group.run_for(500ms);
  ASSERT_FALSE(group.get_raft(2).get_hard_state().is_quarantined);
  ASSERT_TRUE(group.is_quarantined(2));
  EXPECT_EQ(group.get_raft(0).get_counted_index(ReplicaId{3}), 0);
  group.run_for(1s);
  EXPECT_EQ(group.get_raft(0).get_counted_index(ReplicaId{3}), group.get_committed_index());
}

TEST(RecoveryTest, ReportCountsOnceItsSenderHasLeftQuarantine) {
  TestGroup group(5, 5);
  group.elect_first_node();
  group.set_link_blocked(4, 1, true);
  for (const int node : {2, 1}) group.restore_disk(node);
  group.run_for(2s);
  ASSERT_FALSE(group.is_quarantined(2));
  EXPECT_FALSE(group.is_quarantined(1));
}

// Each new token costs a candidate its votes and a leader its acknowledgments.
TEST(RecoveryTest, RetransmittedReportRequestsShareOneToken) {
  TestGroup group(3, 3);
  group.elect_first_node();
  for (const int node : {0, 1}) group.set_link_blocked(node, 2, true);
  group.restore_disk(2);
  std::set<uint32_t> tokens;
  group.observe_message = [&](const Message& message) {
    if (message.from.node == NodeId{1}) tokens.insert(message.report_token);
  };
  group.run_for(3s);
  EXPECT_EQ(tokens.size(), 1);
}

TEST(RecoveryTest, VotersOfStaleConfigurationCannotEndQuarantine) {
  TestGroup group(3, 4);
  group.elect_first_node();
  ASSERT_TRUE(group.get_raft(0).add_learner(NodeId{4}).ok());
  ASSERT_TRUE(group.commit_entry(0));
  ASSERT_TRUE(group.get_raft(0).change_voters({NodeId{1}, NodeId{2}, NodeId{4}}).ok());
  group.flush_output(0);
  group.run_for(2s);
  group.isolate_node(3);
  group.restore_disk(1);
  group.run_for(1s);
  EXPECT_TRUE(group.is_quarantined(1));
  group.heal_links();
  group.run_for(1s);
  EXPECT_FALSE(group.is_quarantined(1));
}

}  // namespace
}  // namespace hivegraph::raft
