#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

// The parameter is a seed, which decides which of two histories has the greater term.
class DivergenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Nodes 0 and 1 commit an entry in a new term. Node 1 forgets both, and commits another entry
  // with node 2. Node 0 is then isolated.
  void SetUp() override {
    group_.allow_divergence();
    group_.elect_first_node();
    group_.crash_node(2);
    ASSERT_TRUE(group_.commit_entry(0));
    group_.copy_disk(1);
    ASSERT_EQ(group_.get_raft(0).transfer_leadership(TestGroup::get_node_id(1)), absl::OkStatus());
    group_.flush_output(0);
    ASSERT_TRUE(group_.wait_for_new_leader(0, 1s));
    ASSERT_TRUE(group_.commit_entry(1));
    group_.run_for(100ms);
    group_.isolate_node(0);

    group_.roll_back_disk(1);
    group_.restart_node(2);
    ASSERT_TRUE(group_.wait_for_new_leader(0, 2s));
    ASSERT_TRUE(group_.commit_entry(1));
    group_.run_for(100ms);
    majority_entry_ = group_.get_raft(1).get_entry(group_.get_raft(1).get_commit_index());
  }

  TestGroup group_{3, 3, GetParam()};
  Entry majority_entry_;
};

TEST_P(DivergenceTest, ReplicaThatRepeatsAnElectionGetsAnotherTerm) {
  group_.heal_links();
  for (const bool is_down : {true, false}) group_.broadcast_liveness(0, is_down);
  EXPECT_TRUE(
      group_.run_until(5s, [&] { return group_.get_raft(0).get_hard_state().is_divergent; }));
}

TEST_P(DivergenceTest, VotersElectNoLogThatLacksTheirCommittedEntries) {
  group_.heal_links();
  // Only node 0 reaches a majority.
  group_.set_link_blocked(1, 2, true);
  group_.set_link_blocked(2, 1, true);
  group_.broadcast_liveness(1, /*is_down=*/true);
  EXPECT_FALSE(group_.run_until(5s, [&] { return group_.get_raft(0).is_leader(); }));

  group_.heal_links();
  for (const bool is_down : {true, false}) {
    for (const int node : {0, 1, 2}) group_.broadcast_liveness(node, is_down);
  }
  group_.run_for(5s);
  ASSERT_TRUE(group_.wait_for_new_leader(-1, 1s));
  for (const int node : {1, 2}) {
    const Entry& entry = group_.get_raft(node).get_entry(majority_entry_.position.index);
    EXPECT_EQ(entry.payload, majority_entry_.payload);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DivergenceTest, testing::Range<uint64_t>(1, 9));

TEST(TermHistoryTest, FindsTheRelationOfCompactedAndLaterPositions) {
  using enum LogRelation;
  const TermHistory history{.term_starts = {{3, 10}, {5, 20}}, .last_position = {5, 30}};
  EXPECT_EQ(history.find_relation({3, 19}), Contains);
  EXPECT_EQ(history.find_relation({3, 20}), Differs);
  EXPECT_EQ(history.find_relation({4, 31}), Differs);
  EXPECT_EQ(history.find_relation({5, 31}), Unknown);
  EXPECT_EQ(history.find_relation({4, 9}), Differs);
  EXPECT_EQ(history.find_relation({3, 9}), Unknown);
}

}  // namespace
}  // namespace hivegraph::raft
