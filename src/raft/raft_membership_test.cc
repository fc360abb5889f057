#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

TEST(MembershipTest, OutgoingLeaderHandsOverAndLeaves) {
  TestGroup group(3, 4);
  group.elect_first_node();
  ASSERT_TRUE(group.get_raft(0).add_learner(NodeId{4}).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(group.get_raft(0).remove_learner(NodeId{4})));
  group.flush_output(0);
  ASSERT_TRUE(group.run_until(50ms, [&] { return group.is_idle(); }));
  ASSERT_TRUE(group.get_raft(0).change_voters({NodeId{2}, NodeId{3}, NodeId{4}}).ok());
  group.flush_output(0);
  group.run_for(10ms);

  ASSERT_GT(group.find_leader(), 0);
  const Raft& leader = group.get_raft(group.find_leader());
  EXPECT_FALSE(leader.is_configuration_changing());
  EXPECT_EQ(leader.get_configuration().find_member(NodeId{1}), nullptr);
  group.run_for(30s);  // The removed replica's pre-votes have no effect.
  EXPECT_EQ(count_elections(leader), 2);
  EXPECT_EQ(group.get_raft(0).get_leader_node(), NodeId{});
}

TEST(MembershipTest, LearnerCountsTowardNoQuorum) {
  TestGroup group(2, 3);
  group.elect_first_node();
  ASSERT_TRUE(group.get_raft(0).add_learner(NodeId{3}).ok());
  ASSERT_TRUE(group.commit_entry(0));
  group.crash_node(1);
  group.start_read(0);
  EXPECT_FALSE(group.commit_entry(0, 1s));
  EXPECT_EQ(group.get_raft(0).get_match_index(ReplicaId{3}), group.get_raft(0).get_last_index());
  EXPECT_EQ(group.get_confirmed_read_count(), 0);
}

TEST(MembershipTest, RejectsInvalidNodes) {
  TestGroup group(3, 3);
  group.elect_first_node();
  Raft& raft = group.get_raft(0);
  EXPECT_TRUE(absl::IsInvalidArgument(raft.add_learner(NodeId{2})));
  EXPECT_TRUE(absl::IsInvalidArgument(raft.remove_learner(NodeId{2})));
  EXPECT_TRUE(absl::IsInvalidArgument(raft.change_voters({})));
  EXPECT_TRUE(absl::IsInvalidArgument(raft.change_voters({NodeId{9}})));
  EXPECT_TRUE(absl::IsInvalidArgument(raft.transfer_leadership(NodeId{9})));
  EXPECT_EQ(raft.get_configuration().version, 0);
}

}  // namespace
}  // namespace hivegraph::raft
