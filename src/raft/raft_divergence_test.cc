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
  }

  TestGroup group_{3, 3, GetParam()};
};

TEST_P(DivergenceTest, ReplicaThatRepeatsAnElectionGetsAnotherTerm) {
  group_.heal_links();
  for (const bool is_down : {true, false}) group_.broadcast_liveness(0, is_down);
  EXPECT_TRUE(
      group_.run_until(5s, [&] { return group_.get_raft(0).get_hard_state().is_divergent; }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DivergenceTest, testing::Range<uint64_t>(1, 9));

TEST(RestartTest, MarkLastsUntilAnEntryOfTheCurrentTermCommits) {
  TestGroup group(3, 3);
  group.elect_first_node();
  Raft& raft = group.get_raft(1);
  raft.mark_restarted();
  const auto members = raft.get_configuration().members;
  const Term old_term = raft.get_hard_state().term;
  const Term new_term = make_next_term(old_term, /*random_bits=*/0, /*is_unconfirmed=*/false);
  for (const Term entry_term : {old_term, new_term}) {
    const Index index = raft.get_last_index() + 1;
    Message request{.kind = MessageKind::Append};
    request.from = members[0].peer;
    request.to = members[1].peer;
    request.term = new_term;
    request.position = raft.get_last_position();
    request.commit_index = index;
    request.entries.push_back({.position = {entry_term, index}});
    raft.receive_message(std::move(request));
    ASSERT_EQ(raft.get_commit_index(), index);
    EXPECT_EQ(raft.is_restarted(), entry_term == old_term);
  }
}

TEST(ForkTest, VotersElectNoLogThatLacksTheirCommittedEntries) {
  TestGroup group(3, 3);
  group.allow_divergence();
  for (int count = 0; count < 4; ++count) {
    for (const int node : {0, 1, 2}) group.restart_node(node);
    ASSERT_TRUE(group.wait_for_new_leader(-1, 2s));
    group.run_for(100ms);
  }
  // Only node 0 keeps those terms.
  group.crash_node(0);
  for (const int node : {1, 2}) group.roll_back_disk(node);
  ASSERT_TRUE(group.wait_for_new_leader(-1, 2s));
  ASSERT_TRUE(group.commit_entry(group.find_leader()));
  group.run_for(100ms);
  const Position position = group.get_raft(1).get_last_position();

  // Only node 0 reaches a majority.
  group.set_link_blocked(1, 2, true);
  group.set_link_blocked(2, 1, true);
  group.restart_node(0);
  group.broadcast_liveness(group.find_leader(), /*is_down=*/true);
  for (const bool is_down : {true, false}) group.broadcast_liveness(0, is_down);
  ASSERT_FALSE(group.run_until(5s, [&] { return group.get_raft(0).is_leader(); }));

  group.heal_links();
  for (const int node : {1, 2}) group.broadcast_liveness(node, /*is_down=*/false);
  ASSERT_TRUE(group.wait_for_new_leader(0, 5s));
  for (const int node : {1, 2}) {
    EXPECT_EQ(group.get_raft(node).get_entry(position.index).position, position);
  }
}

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
