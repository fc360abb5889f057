// Conditional adds while a range has an unrepaired loss.
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using enum SectionKind;

constexpr uint64_t time_ms = 1000;
const EdgeId follow = make_edge(1, 2);
const EdgeId block = make_edge(3, 4);
const WriteConditions unless_blocked{.guards = {{block, /*must_exist=*/false}}};

// The parameter says whether the forward link of `follow` is apart from its index entry.
class ConditionalLossTest : public GraphFixture, public testing::WithParamInterface<bool> {
 protected:
  ConditionalLossTest() {
    for (const uint64_t vertex : {1, 2, 3, 4}) {
      for (const SectionKind kind : {Index, Reverse}) {
        split_shard(Section(hash_vertex(VertexId{vertex}), test_type, kind).get_start_key());
      }
    }
    if (GetParam()) split_shard(Section(follow.get_forward_list()).get_start_key());
    simulation.run_for(10ms);
  }

  TestShard& find_owner(const EdgeId& edge, SectionKind kind) {
    return find_shard(get_edge_key(edge, time_ms, kind).view());
  }

  // Through another node than the leader of the index, so that the reverse leader can reply.
  void start_follow(const WriteConditions& conditions) {
    result_.reset();
    get_service(static_cast<size_t>(find_owner(follow, Index).route.leader) % node_count)
        .add_edge_if(follow, time_ms, {}, conditions, get_deadline(), store_result(result_));
  }

  void expect_refusal(const WriteConditions& conditions) {
    start_follow(conditions);
    EXPECT_THAT(wait_for_result(result_).status().ToString(),
                testing::HasSubstr("verify --repair"));
    expect_edge_time(follow, std::nullopt);
  }

  // The reverse shard of `follow` is unreachable for `outage`, and returns with `earlier_state`.
  // The leaders of the other two copies change meanwhile.
  void lose_reverse_link(const std::string& earlier_state, Duration outage) {
    request_filter = [](const kv::ReceivedRequest&) { return false; };
    for (const SectionKind kind : {Index, Forward}) replace_leader(find_owner(follow, kind));
    erase_section(Section(follow.get_reverse_list()));
    packed_rows.insert(stale_reverse_rows_.begin(), stale_reverse_rows_.end());
    replace_leader(find_owner(follow, Reverse), earlier_state);
    simulation.run_for(outage);
    report_loss(find_owner(follow, Reverse));
    request_filter = nullptr;
    for (const TestShard* shard : list_shards()) resend_requests(*shard);
    simulation.run_for(10s);
  }

  std::string save_reverse_state() {
    return std::string(find_owner(follow, Reverse).machine->save_state());
  }

  void expect_forward_copies(bool is_present) {
    EXPECT_EQ(get_edge(follow).has_value(), is_present);
    EXPECT_EQ(scan_list(follow.get_forward_list()).size(), is_present ? 1 : 0);
  }

  void expect_no_blocked_follow(const std::vector<SectionKind>& lost_kinds) {
    ASSERT_TRUE(add_edge(block, time_ms).value());
    find_owner(block, Index).is_paused = true;
    start_follow(unless_blocked);
    simulation.run_for(20ms);
    for (const SectionKind kind : lost_kinds) report_loss(find_owner(follow, kind));
    lose_reverse_link(save_reverse_state(), 20s);
    EXPECT_FALSE(wait_for_result(result_).ok());
    expect_forward_copies(/*is_present=*/false);
  }

  void expect_acknowledged_follow(Duration outage) {
    const std::string earlier_state = save_reverse_state();
    start_follow(unless_blocked);
    ASSERT_TRUE(wait_for_result(result_).value());
    lose_reverse_link(earlier_state, outage);
    expect_forward_copies(/*is_present=*/true);
  }

  PendingResult<bool> result_;
  Rows stale_reverse_rows_;  // They return with the loss.
};

INSTANTIATE_TEST_SUITE_P(SplitForwardList, ConditionalLossTest, testing::Bool());

TEST_P(ConditionalLossTest, AddWhoseCheckWasInterruptedIsUndone) { expect_no_blocked_follow({}); }

TEST_P(ConditionalLossTest, AddWhoseCheckWasInterruptedIsUndoneIfBothLinksHaveALoss) {
  expect_no_blocked_follow({Forward});
}

TEST_P(ConditionalLossTest, StaleReverseLinkDoesNotConfirmAnAddWhoseCheckWasInterrupted) {
  ASSERT_TRUE(add_edge(follow, time_ms).value());
  stale_reverse_rows_ = erase_section(Section(follow.get_reverse_list()));
  ASSERT_TRUE(remove_edge(follow).value());
  simulation.run_for(1s);
  expect_no_blocked_follow(GetParam() ? std::vector{Forward} : std::vector<SectionKind>{});
  EXPECT_EQ(get_degree(follow.get_reverse_list()), 1) << "the repair removes this link";
}

TEST_P(ConditionalLossTest, AcknowledgedAddIsKeptAfterItHasExpired) {
  expect_acknowledged_follow(20s);
}

TEST_P(ConditionalLossTest, AcknowledgedAddIsNotVetoedAfterItsCommitWasLost) {
  expect_acknowledged_follow(100ms);
}

TEST_P(ConditionalLossTest, AddThatIsAcknowledgedWhileItsLogIsSlowIsKept) {
  const std::string earlier_state = save_reverse_state();
  TestShard& shard = find_owner(follow, Index);
  request_filter = [&shard](const kv::ReceivedRequest& request) {
    shard.is_log_paused |= request.kind == kv::RequestKind::Read;
    return true;
  };
  start_follow(unless_blocked);
  simulation.run_for(100ms);
  ASSERT_TRUE(shard.is_log_paused);
  request_filter = nullptr;
  // A failover now would leave no evidence of the check, so the add must not have been
  // acknowledged.
  EXPECT_FALSE(result_.has_value());
  shard.apply_log(/*max_command_count=*/1);
  ASSERT_TRUE(wait_for_result(result_).value());
  lose_reverse_link(earlier_state, 20s);
  expect_forward_copies(/*is_present=*/true);
}

TEST_P(ConditionalLossTest, GuardInARangeWithALossRefusesTheAdd) {
  ASSERT_TRUE(add_edge(block, time_ms).value());
  simulation.run_for(1s);
  erase_section(Section(block.get_forward_list()));
  report_loss(find_owner(block, Index));
  expect_refusal(unless_blocked);
  expect_refusal({.guards = {{block, /*must_exist=*/true}}});
  start_follow({.guards = {{make_edge(4, 3), /*must_exist=*/false}}});
  EXPECT_TRUE(wait_for_result(result_).value()) << "this guard is in an intact range";
}

TEST_P(ConditionalLossTest, GuardRefusesTheAddBeforeItsLossRecordApplies) {
  find_owner(block, Index).is_log_paused = true;
  report_loss(find_owner(block, Index));
  expect_refusal(unless_blocked);
}

TEST_P(ConditionalLossTest, LimitRefusesTheAddIfAnotherPartOfTheIndexHasALoss) {
  const EdgeId other = make_edge(1, 30);
  split_shard(get_edge_key(make_edge(1, 15), time_ms, Index).view());
  ASSERT_TRUE(add_edge(other, time_ms).value());
  simulation.run_for(1s);
  erase_section(Section(other.get_forward_list()).get_sibling(Index));
  report_loss(find_owner(other, Index));
  start_follow({.max_degree = 1});
  EXPECT_THAT(wait_for_result(result_).status().ToString(), testing::HasSubstr("verify --repair"));
  EXPECT_EQ(get_degree(follow.get_forward_list()), 1);
}

}  // namespace
}  // namespace hivegraph::graph
