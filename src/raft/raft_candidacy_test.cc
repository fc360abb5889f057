#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

TEST(RaftCandidacyTest, ResumesAtOnceWhenTargetRefusesTransfer) {
  TestGroup group(3, 3);
  group.elect_first_node();
  group.set_candidacy(1, Candidacy::LastResort);
  ASSERT_EQ(group.get_raft(0).transfer_leadership(TestGroup::get_node_id(1)), absl::OkStatus());
  group.flush_output(0);
  group.run_for(1ms);
  EXPECT_FALSE(group.get_raft(0).is_transferring_leadership());
  EXPECT_TRUE(group.get_raft(0).has_refused_transfer(TestGroup::get_node_id(1)));
  EXPECT_TRUE(group.commit_entry(0));
  group.run_for(transfer_refusal_duration);
  EXPECT_FALSE(group.get_raft(0).has_refused_transfer(TestGroup::get_node_id(1)));
}

TEST(RaftCandidacyTest, ElectsLastResortOnlyIfNoOtherVoterCampaigns) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    for (const Candidacy other : {Candidacy::Normal, Candidacy::None}) {
      TestGroup group(3, 3, seed);
      group.elect_first_node();
      group.set_candidacy(1, Candidacy::LastResort);
      group.set_candidacy(2, other);
      group.crash_node(0);
      group.broadcast_liveness(0, /*is_down=*/true);
      ASSERT_TRUE(group.wait_for_new_leader(0, 1s));
      EXPECT_EQ(group.find_leader(), other == Candidacy::Normal ? 2 : 1) << "seed " << seed;
    }
  }
}

TEST(RaftCandidacyTest, OutgoingLeaderChoosesLastResortOnlyIfAllOthersRefuse) {
  for (const Candidacy other : {Candidacy::Normal, Candidacy::LastResort}) {
    TestGroup group(3, 3);
    group.elect_first_node();
    group.set_candidacy(1, Candidacy::LastResort);
    group.set_candidacy(2, other);
    const std::vector nodes = {TestGroup::get_node_id(1), TestGroup::get_node_id(2)};
    ASSERT_EQ(group.get_raft(0).change_voters(nodes, /*successor=*/nodes[0]), absl::OkStatus());
    group.flush_output(0);
    ASSERT_TRUE(group.wait_for_new_leader(0, 50ms));
    if (other == Candidacy::Normal) EXPECT_EQ(group.find_leader(), 2);
  }
}

}  // namespace
}  // namespace hivegraph::raft
