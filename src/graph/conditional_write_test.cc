#include <absl/strings/escaping.h>

#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using testing::IsEmpty;
using testing::Optional;
using testing::SizeIs;

constexpr uint64_t time_ms = 1000;
const EdgeId follow = make_edge(1, 2);
const EdgeId block = make_edge(3, 4);
const WriteConditions unless_blocked{.guards = {{block, /*must_exist=*/false}}};

bool is_read(const kv::ReceivedRequest& request, ReadKind kind) {
  return request.kind == kv::RequestKind::Read &&
         load_value<ReadKind>(request.request.payload.data()) == kind;
}

std::optional<size_t> find_rejection(const absl::StatusOr<bool>& result) {
  return find_rejected_condition(result.status());
}

// The parameter says whether the forward list of `follow` has three parts of its index, apart from
// its links.
class ConditionalWriteTest : public GraphFixture, public testing::WithParamInterface<bool> {
 protected:
  ConditionalWriteTest() {
    for (const EdgeId& edge : {follow, block}) {
      split_shard(Section(edge.get_reverse_list()).get_start_key());
      split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    }
    if (GetParam()) {
      split_shard(Section(follow.get_forward_list()).get_start_key());
      for (const uint64_t target : {15, 25}) {
        split_shard(get_edge_key(make_edge(1, target), 0, SectionKind::Index).view());
      }
    }
    simulation.run_for(10ms);
  }

  TestShard& find_owner(const EdgeId& edge, SectionKind kind) {
    return find_shard(get_edge_key(edge, time_ms, kind).view());
  }

  void start_add(const EdgeId& edge, const WriteConditions& conditions, PendingResult<bool>& result,
                 std::string_view properties = "value") {
    draw_service().add_edge_if(edge, time_ms, properties, conditions, get_deadline(),
                               store_result(result));
  }

  absl::StatusOr<bool> add_edge_if(const EdgeId& edge, const WriteConditions& conditions,
                                   std::string_view properties = "value") {
    PendingResult<bool> result;
    start_add(edge, conditions, result, properties);
    return wait_for_result(result);
  }

  absl::StatusOr<bool> remove_edge_if(const EdgeId& edge, uint64_t expected_time_ms) {
    return call_service<bool>(&GraphService::remove_edge_if, edge, expected_time_ms);
  }

  // Delays the first request that satisfies `predicate`, and returns once that has been sent.
  void delay_request(Duration delay, auto predicate) {
    bool is_delayed = false;
    request_filter = [&](const kv::ReceivedRequest& request) {
      if (is_delayed || !predicate(request)) return true;
      deliver_later(request, delay);
      is_delayed = true;
      return false;
    };
    wait_until([&] { return is_delayed; });
    request_filter = nullptr;
  }

  // Returns how many of 40 concurrent adds were created. `disturb` runs while they are in progress.
  size_t race_limited_adds(uint32_t max_degree, auto disturb) {
    std::vector<PendingResult<bool>> results(40);
    for (size_t target = 0; target < results.size(); ++target) {
      start_add(make_edge(1, target), {.max_degree = max_degree}, results[target]);
    }
    disturb();
    size_t created_count = 0;
    for (const auto& pending : results) {
      const absl::StatusOr<bool> result = wait_for_result(pending);
      if (result.value_or(false)) {
        ++created_count;
      } else {
        EXPECT_THAT(find_rejection(result), Optional(degree_condition_index)) << result.status();
      }
    }
    return created_count;
  }

  // The add of `follow` gets the lower version, but its intent is logged only after the other add
  // has sent its reads. That one is then still being checked. Returns how many were created.
  size_t race_with_late_intent(const WriteConditions& conditions, const EdgeId& other_edge,
                               WriteConditions other_conditions) {
    TestShard& shard = find_owner(follow, SectionKind::Index);
    shard.is_log_paused = true;
    simulation.schedule_after(40ms, [&shard] { shard.is_log_paused = false; });
    std::array<PendingResult<bool>, 2> results;
    start_add(follow, conditions, results[0]);
    simulation.run_for(10ms);
    const EdgeId slow_guard = make_edge(8, 9);
    other_conditions.guards.push_back({slow_guard, /*must_exist=*/false});
    start_add(other_edge, other_conditions, results[1]);
    delay_request(200ms, [&](const kv::ReceivedRequest& received) {
      return received.request.key == get_edge_key(slow_guard, 0, SectionKind::Index).view();
    });
    return std::ranges::count_if(results, [&](const auto& pending) {
      const absl::StatusOr<bool> result = wait_for_result(pending);
      EXPECT_TRUE(result.ok() || find_rejection(result)) << result.status();
      return result.value_or(false);
    });
  }

  void remove_all_follows() {
    for (const Link link : scan_list(follow.get_forward_list())) {
      ASSERT_TRUE(remove_edge({follow.type, follow.source, link.neighbor}).value());
    }
  }
};

INSTANTIATE_TEST_SUITE_P(SplitForwardList, ConditionalWriteTest, testing::Bool());

TEST(WriteConditionsTest, HasStoredFormat) {
  const WriteConditions conditions{EdgeCondition::Absent, {{block, /*must_exist=*/true}}, 0x1234};
  ByteBuffer bytes;
  append_conditions(conditions, bytes);
  EXPECT_EQ(absl::BytesToHexString(std::string(bytes.view())),
            "0101010034120000"
            "030000000000000004000000000000000700010000000000");
  EXPECT_EQ(parse_conditions(bytes.view()), conditions);
}

TEST_P(ConditionalWriteTest, KeepsPropertiesOfExistingEdgeIfRequiredAbsent) {
  EXPECT_TRUE(add_edge_if(follow, {.edge = EdgeCondition::Absent}, "first").value());
  EXPECT_FALSE(add_edge_if(follow, {.edge = EdgeCondition::Absent}, "second").value());
  EXPECT_EQ(get_edge(follow), StoredEdge({time_ms, "first"}));
}

TEST_P(ConditionalWriteTest, OnlyUpdatesEdgeIfRequiredPresent) {
  const WriteConditions conditions{.edge = EdgeCondition::Present};
  EXPECT_THAT(find_rejection(add_edge_if(follow, conditions)), Optional(edge_condition_index));
  EXPECT_EQ(count_rows(), 0);
  ASSERT_TRUE(add_edge(follow, 5, "first").value());
  EXPECT_FALSE(add_edge_if(follow, conditions, "second").value());
  EXPECT_EQ(get_edge(follow), StoredEdge({5, "second"}));
}

TEST_P(ConditionalWriteTest, RemovesOnlyEdgeWithExpectedTime) {
  EXPECT_THAT(find_rejection(remove_edge_if(follow, 0)), Optional(edge_condition_index));
  ASSERT_TRUE(add_edge(follow, time_ms).value());
  EXPECT_THAT(find_rejection(remove_edge_if(follow, time_ms + 1)), Optional(edge_condition_index));
  expect_edge_time(follow, time_ms);
  EXPECT_TRUE(remove_edge_if(follow, time_ms).value());
  expect_edge_time(follow, std::nullopt);
}

TEST_P(ConditionalWriteTest, DuplicateOfRejectedWriteNeverApplies) {
  request_filter = [this](const kv::ReceivedRequest& request) {
    if (is_step(request, WriteStep::Begin)) deliver_later(request, 500ms);
    return true;
  };
  ASSERT_TRUE(add_edge(block, time_ms).value());
  EXPECT_TRUE(find_rejection(remove_edge_if(follow, time_ms)));
  EXPECT_TRUE(find_rejection(add_edge_if(follow, {.edge = EdgeCondition::Present})));
  const EdgeId other_follow = make_edge(5, 6);
  EXPECT_TRUE(find_rejection(add_edge_if(other_follow, unless_blocked)));
  request_filter = nullptr;
  ASSERT_TRUE(remove_edge(block).value());
  ASSERT_TRUE(add_edge(follow, time_ms, "kept").value());
  simulation.run_for(1s);
  EXPECT_EQ(get_edge(follow), StoredEdge({time_ms, "kept"}));
  expect_edge_time(other_follow, std::nullopt);
}

TEST_P(ConditionalWriteTest, NamesFirstFalseConditionAndLeavesNoRow) {
  ASSERT_TRUE(add_edge(block, time_ms).value());
  const size_t row_count = count_rows();
  WriteConditions conditions{
      .guards = {{block, true}, {make_edge(8, 9), false}, {make_edge(9, 8), true}, {block, false}},
      .max_degree = 0};
  EXPECT_THAT(find_rejection(add_edge_if(follow, conditions)), Optional(2));
  conditions.guards.resize(2);
  EXPECT_THAT(find_rejection(add_edge_if(follow, conditions)), Optional(degree_condition_index));
  EXPECT_EQ(count_rows(), row_count);
  conditions.max_degree = 1;
  EXPECT_TRUE(add_edge_if(follow, conditions).value());
  expect_edge_time(follow, time_ms);
}

TEST_P(ConditionalWriteTest, IgnoresGuardsAndLimitIfEdgeExists) {
  ASSERT_TRUE(add_edge(follow, 5).value());
  EXPECT_FALSE(add_edge_if(follow, {.guards = {{block, true}}, .max_degree = 0}).value());
  EXPECT_EQ(get_edge(follow), StoredEdge({5, "value"}));
}

TEST_P(ConditionalWriteTest, NoReadShowsWriteThatIsLaterRejected) {
  ASSERT_TRUE(add_edge(block, time_ms).value());
  PendingResult<bool> result;
  start_add(follow, unless_blocked, result);
  delay_request(200ms, [](const auto& request) { return is_read(request, ReadKind::CheckGuard); });
  const auto parts = call_service<std::vector<SubPartition>>(&GraphService::locate_list,
                                                             follow.get_forward_list());
  EXPECT_EQ(parts.value().at(0).link_count, 0);
  ASSERT_FALSE(result.has_value());
  const VertexPageRequest request{.type = follow.type, .direction = Direction::Out};
  for (VertexPageRequest next = request;;) {
    const VertexPage page = call_service<VertexPage>(&GraphService::list_vertices, next).value();
    EXPECT_THAT(page.vertices, testing::Not(testing::Contains(follow.source)));
    next.cursor = page.next_cursor;
    if (next.cursor == 0) break;
  }
  expect_edge_time(follow, std::nullopt);
  EXPECT_THAT(find_rejection(wait_for_result(result)), Optional(0));
}

TEST_P(ConditionalWriteTest, NoFollowOutlivesBlockWhenAnyLeaderFailsAtAnyStep) {
  size_t created_count = 0;
  for (const SectionKind kind : {SectionKind::Index, SectionKind::Forward, SectionKind::Reverse}) {
    for (Duration delay = 0ms; delay < 20ms; delay += 250us) {
      PendingResult<bool> result;
      start_add(follow, unless_blocked, result);
      simulation.run_for(delay);
      replace_leader(find_owner(follow, kind));
      ASSERT_TRUE(add_edge(block, time_ms).value());
      const bool was_removed = remove_edge(follow).value();
      const absl::StatusOr<bool> is_created = wait_for_result(result);
      ASSERT_TRUE(is_created.ok() || find_rejection(is_created)) << is_created.status();
      ASSERT_EQ(is_created.value_or(false), was_removed);
      created_count += was_removed ? 1 : 0;
      expect_edge_time(follow, std::nullopt);
      ASSERT_TRUE(remove_edge(block).value());
    }
  }
  EXPECT_GT(created_count, 0);
}

TEST_P(ConditionalWriteTest, NoHolderCommitsUncheckedIntentAfterSplitOrFailover) {
  ASSERT_TRUE(add_edge(block, time_ms).value());
  for (const bool is_split : {false, true}) {
    PendingResult<bool> result;
    start_add(follow, unless_blocked, result);
    delay_request(1s, [](const auto& request) { return is_read(request, ReadKind::CheckGuard); });
    if (is_split) split_shard(Section(follow.get_forward_list()).get_start_key());
    replace_leader(find_owner(follow, SectionKind::Index));
    EXPECT_THAT(find_rejection(wait_for_result(result)), Optional(0));
    expect_edge_time(follow, std::nullopt);
  }
}

TEST_P(ConditionalWriteTest, DelayedStepOfVetoedWriteChangesNothing) {
  const WriteStep first_step = GetParam() ? WriteStep::Prepare : WriteStep::Commit;
  for (const bool is_blocked : {false, true}) {
    PendingResult<bool> result;
    start_add(follow, unless_blocked, result);
    // The successor vetoes only if the result of the check has not been logged.
    delay_request(200ms, [&](const auto& request) {
      find_owner(follow, SectionKind::Index).is_log_paused |=
          is_read(request, ReadKind::CheckGuard);
      return is_step(request, first_step);
    });
    if (is_blocked) ASSERT_TRUE(add_edge(block, time_ms).value());
    replace_leader(find_owner(follow, SectionKind::Index));
    EXPECT_EQ(wait_for_result(result).value_or(false), !is_blocked);
    simulation.run_for(1s);
    expect_edge_time(follow, is_blocked ? std::nullopt : std::optional(time_ms));
    remove_all_follows();
  }
}

TEST_P(ConditionalWriteTest, SeesGuardWhoseCommitItsIndexShardHasNotLearned) {
  PendingResult<bool> block_result;
  draw_service().add_edge(block, time_ms, {}, get_deadline(), store_result(block_result));
  delay_request(5ms, [](const auto& request) { return is_step(request, WriteStep::Commit); });
  // The successor has only the intent, and its own commit is delayed.
  replace_leader(find_owner(block, SectionKind::Index));
  delay_request(100ms, [](const auto& request) { return is_step(request, WriteStep::Commit); });
  simulation.run_for(20ms);
  ASSERT_THAT(scan_list(block.get_reverse_list()), SizeIs(1));
  EXPECT_THAT(find_rejection(add_edge_if(follow, unless_blocked)), Optional(0));
  EXPECT_TRUE(wait_for_result(block_result).value());
}

TEST_P(ConditionalWriteTest, ExactlyOneOfTwoMutuallyGuardedAddsSucceeds) {
  for (Duration delay = 0ms; delay < 4ms; delay += 50us) {
    const MonotonicTime deadline = get_deadline(200ms);
    std::array<PendingResult<bool>, 2> results;
    start_add(follow, unless_blocked, results[0]);
    simulation.run_for(delay);
    start_add(block, {.guards = {{follow, false}}}, results[1]);
    const bool has_follow_won = wait_for_result(results[0]).value_or(false);
    EXPECT_EQ(wait_for_result(results[1]).value_or(false), !has_follow_won);
    EXPECT_TRUE(find_rejection(*results.at(has_follow_won ? 1 : 0)));
    EXPECT_LT(get_deadline(0s), deadline) << "a timeout has ended a deadlock";
    EXPECT_EQ(remove_edge(follow).value(), has_follow_won);
    EXPECT_EQ(remove_edge(block).value(), !has_follow_won);
  }
}

TEST_P(ConditionalWriteTest, CycleOfThreeGuardedAddsEndsWithoutTimeoutInASerialOrder) {
  const std::array edges{follow, block, make_edge(5, 6)};
  for (Duration delay = 0ms; delay < 3ms; delay += 50us) {
    const MonotonicTime deadline = get_deadline(200ms);
    std::array<PendingResult<bool>, 3> results;
    for (size_t index = 0; index < 3; ++index) {
      start_add(edges.at(index), {.guards = {{edges.at((index + 1) % 3), false}}},
                results.at(index));
      simulation.run_for(delay);
    }
    std::array<bool, 3> is_created{};
    for (size_t index = 0; index < 3; ++index) {
      is_created.at(index) = wait_for_result(results.at(index)).value_or(false);
    }
    EXPECT_LT(get_deadline(0s), deadline) << "a timeout has ended a deadlock";
    EXPECT_LT(std::ranges::count(is_created, true), 3);
    for (size_t index = 0; index < 3; ++index) {
      if (!is_created.at(index)) {
        EXPECT_THAT(find_rejection(wait_for_result(results.at(index))), Optional(0));
        EXPECT_TRUE(is_created.at((index + 1) % 3));
      }
      EXPECT_EQ(remove_edge(edges.at(index)).value(), is_created.at(index));
    }
  }
}

TEST_P(ConditionalWriteTest, ResentWriteThatTookEffectIsNotRejected) {
  const auto resend_after = [this](Duration delay, const PendingResult<bool>& result) {
    simulation.run_for(delay);
    replace_leader(find_owner(follow, SectionKind::Index));
    return wait_for_result(result);
  };
  for (Duration delay = 0ms; delay < 15ms; delay += 250us) {
    std::array<PendingResult<bool>, 2> results;
    start_add(follow, {.edge = EdgeCondition::Absent, .max_degree = 1}, results[0]);
    ASSERT_EQ(resend_after(delay, results[0]), absl::StatusOr<bool>(true));
    draw_service().remove_edge_if(follow, time_ms, get_deadline(), store_result(results[1]));
    ASSERT_EQ(resend_after(delay, results[1]), absl::StatusOr<bool>(true));
    expect_edge_time(follow, std::nullopt);
  }
}

TEST_P(ConditionalWriteTest, YieldsToLaterAddThatHasMissedItsIntent) {
  EXPECT_EQ(race_with_late_intent(unless_blocked, block, {.guards = {{follow, false}}}), 1);
}

TEST_P(ConditionalWriteTest, LimitCountsEarlierAddWhoseIntentIsLoggedLate) {
  EXPECT_EQ(race_with_late_intent({.max_degree = 1}, make_edge(1, 30), {.max_degree = 1}), 1);
}

TEST_P(ConditionalWriteTest, UnavailableGuardFailsCertainlyAndReleasesReaders) {
  find_owner(block, SectionKind::Index).is_paused = true;
  PendingResult<bool> result;
  start_add(follow, unless_blocked, result);
  simulation.run_for(100ms);
  const MonotonicTime deadline = get_deadline(1100ms);
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(scan_list(follow.get_forward_list()), IsEmpty());
  }
  EXPECT_LT(get_deadline(0s), deadline);
  EXPECT_TRUE(absl::IsUnavailable(wait_for_result(result).status())) << result->status();
  expect_edge_time(follow, std::nullopt);
}

TEST_P(ConditionalWriteTest, ConcurrentLimitedAddsFillExactlyTheLimit) {
  for (const uint32_t max_degree : {0, 1, 2, 3, 7, 19, 39, 40, 41}) {
    const size_t expected_count = std::min<size_t>(max_degree, 40);
    EXPECT_EQ(race_limited_adds(max_degree, [] {}), expected_count);
    EXPECT_THAT(scan_list(follow.get_forward_list()), SizeIs(expected_count));
    remove_all_follows();
  }
}

TEST_P(ConditionalWriteTest, LimitHoldsWhileIndexSplitsMergesAndFailsOver) {
  for (Duration delay = 0ms; delay < 12ms; delay += 200us) {
    const auto disturb = [&] {
      simulation.run_for(delay);
      const Key key = get_edge_key(make_edge(1, simulation.draw_below(40)), 0, SectionKind::Index);
      const uint64_t choice = simulation.draw_below(3);
      if (choice == 0) split_shard(key.view());
      if (choice == 1) merge_with_next(find_shard(key.view()));
      if (choice == 2) replace_leader(find_shard(key.view()));
    };
    ASSERT_EQ(race_limited_adds(5, disturb), 5);
    ASSERT_THAT(scan_list(follow.get_forward_list()), SizeIs(5));
    remove_all_follows();
  }
}

TEST_P(ConditionalWriteTest, AddThatGuardRejectsFreesItsPartOfLimit) {
  ASSERT_TRUE(add_edge(block, time_ms).value());
  PendingResult<bool> result;
  start_add(follow, {.guards = unless_blocked.guards, .max_degree = 1}, result);
  delay_request(200ms, [](const auto& request) { return is_read(request, ReadKind::CheckGuard); });
  EXPECT_TRUE(add_edge_if(make_edge(1, 30), {.max_degree = 1}).value());
  EXPECT_THAT(find_rejection(wait_for_result(result)), Optional(0));
}

TEST_P(ConditionalWriteTest, LimitCountsEdgeWhoseRemovalAborts) {
  ASSERT_TRUE(add_edge(follow, time_ms).value());
  request_filter = [](const kv::ReceivedRequest& request) {
    return !is_step(request, WriteStep::Commit) ||
           WriteCommand(request.request.payload).get_header().is_add != 0;
  };
  PendingResult<bool> removal;
  draw_service().remove_edge(follow, get_deadline(100ms), store_result(removal));
  simulation.run_for(20ms);
  PendingResult<bool> result;
  start_add(make_edge(1, 30), {.max_degree = 1}, result);
  simulation.run_for(150ms);
  request_filter = nullptr;
  EXPECT_THAT(find_rejection(wait_for_result(result)), Optional(degree_condition_index));
  expect_edge_time(follow, time_ms);
}

}  // namespace
}  // namespace hivegraph::graph
