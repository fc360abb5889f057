// Writes and repairs while a range has an unrepaired loss.
#include "graph/shard/loss_set.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using enum SectionKind;
using testing::ElementsAre;

constexpr uint64_t time_ms = 1000;
const EdgeId edge = make_edge(1, 2);

std::string get_section_key(SectionKind kind) {
  const Section section(kind == Reverse ? edge.get_reverse_list() : edge.get_forward_list());
  return std::string(section.get_sibling(kind).get_start_key());
}

// Each copy of `edge` is in a shard of its own.
class LossTest : public GraphFixture {
 protected:
  LossTest() {
    split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    for (const SectionKind kind : {Index, Forward, Reverse}) split_shard(get_section_key(kind));
    simulation.run_for(10ms);
  }

  TestShard& find_owner(SectionKind kind) { return find_shard(get_section_key(kind)); }

  void report_loss(SectionKind kind, bool TestShard::* flag = &TestShard::has_lost_writes) {
    TestCluster::report_loss(find_owner(kind), flag);
  }

  void add_settled_edge() {
    ASSERT_TRUE(add_edge(edge, time_ms, "kept").value());
    simulation.run_for(1s);
  }

  void expect_success(auto method, const auto&... arguments) {
    visit_result([](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); }, method,
                 arguments...);
  }

  void repair_edge(RepairAction action, uint64_t link_time_ms = time_ms) {
    expect_success(&GraphService::repair_edge, edge, link_time_ms, action);
  }

  std::vector<Loss> read_losses(SectionKind kind) {
    return call_service<LossPage>(&GraphService::read_losses, get_section_key(kind)).value().losses;
  }

  void end_loss(SectionKind kind) {
    expect_success(&GraphService::end_repair, get_section_key(kind), read_losses(kind).back().id);
  }

  EdgeIntegrity read_integrity() {
    return call_service<EdgeIntegrity>(&GraphService::read_integrity, edge, time_ms).value();
  }

  static void expect_refusal(const absl::StatusOr<bool>& result) {
    EXPECT_TRUE(absl::IsFailedPrecondition(result.status())) << result.status();
    EXPECT_THAT(result.status().ToString(), testing::HasSubstr("verify --repair"));
  }
};

// The parameter is the copy whose shard has the loss.
class RefusalTest : public LossTest, public testing::WithParamInterface<SectionKind> {};

TEST_P(RefusalTest, RefusedAddHasNoEffect) {
  report_loss(GetParam());
  const Duration start_time = simulation.get_elapsed_time();
  expect_refusal(add_edge(edge, time_ms, "refused"));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 100ms);
  expect_edge_time(edge, std::nullopt);
  end_loss(GetParam());
  simulation.run_for(20s);
  expect_edge_time(edge, std::nullopt);
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  EXPECT_EQ(get_edge(edge), StoredEdge({time_ms, ""}));
}

TEST_P(RefusalTest, RefusedRemovalHasNoEffect) {
  add_settled_edge();
  report_loss(GetParam());
  expect_refusal(remove_edge(edge));
  expect_edge_time(edge, time_ms);
  end_loss(GetParam());
  simulation.run_for(20s);
  expect_edge_time(edge, time_ms);
  EXPECT_EQ(get_edge(edge), StoredEdge({time_ms, "kept"}));
  EXPECT_TRUE(remove_edge(edge).value());
  expect_edge_time(edge, std::nullopt);
}

TEST_P(RefusalTest, DuplicateStepOfARefusedWriteHasNoEffectAfterTheRepair) {
  report_loss(GetParam());
  request_filter = [this](const kv::ReceivedRequest& request) {
    if (is_step(request, WriteStep::Prepare) || is_step(request, WriteStep::Commit)) {
      deliver_later(request, 1s);
    }
    return true;
  };
  expect_refusal(add_edge(edge, time_ms));
  request_filter = nullptr;
  end_loss(GetParam());
  simulation.run_for(2s);
  expect_edge_time(edge, std::nullopt);
}

TEST_P(RefusalTest, RefusalOutlastsSplitsMergesAndLeaderChanges) {
  report_loss(GetParam());
  replace_leader(find_owner(GetParam()));
  split_shard(get_edge_key(edge, time_ms, GetParam()).view());
  simulation.run_for(10ms);
  expect_refusal(add_edge(edge, time_ms));
  for (int count = 0; count < 2; ++count) merge_with_next(find_owner(Index));
  simulation.run_for(10ms);
  expect_refusal(add_edge(edge, time_ms));
  expect_edge_time(edge, std::nullopt);
}

TEST_P(RefusalTest, OtherRangesAcceptWritesEvenAfterAMerge) {
  report_loss(GetParam());
  const KeyRange lost_range = find_owner(GetParam()).route.descriptor.range;
  while (list_shards().size() > 1) merge_with_next(*list_shards().front());
  simulation.run_for(10ms);
  for (uint64_t vertex = 1; vertex < 100; ++vertex) {
    const EdgeId other = make_edge(vertex, vertex + 1);
    const bool is_affected = std::ranges::any_of(
        std::array{Index, Forward, Reverse},
        [&](auto kind) { return lost_range.contains(get_edge_key(other, time_ms, kind).view()); });
    EXPECT_EQ(add_edge(other, time_ms).ok(), !is_affected) << vertex;
  }
}

TEST_P(RefusalTest, RepairsChangeARefusingRange) {
  report_loss(GetParam());
  repair_edge(RepairAction::Add);
  expect_edge_time(edge, time_ms);
  repair_edge(RepairAction::Remove, time_ms + 1);
  expect_edge_time(edge, time_ms);
  repair_edge(RepairAction::Remove);
  expect_edge_time(edge, std::nullopt);
}

TEST_P(RefusalTest, OnlyTheAffectedCopyIsLostUntilTheRepair) {
  report_loss(GetParam());
  EdgeIntegrity expected{};
  expected.at(static_cast<size_t>(GetParam())) = Integrity::Lost;
  EXPECT_EQ(read_integrity(), expected);
  EXPECT_TRUE(find_owner(GetParam()).machine->needs_repair());
  end_loss(GetParam());
  EXPECT_EQ(read_integrity(), EdgeIntegrity{});
  EXPECT_FALSE(find_owner(GetParam()).machine->needs_repair());
}

INSTANTIATE_TEST_SUITE_P(Copies, RefusalTest, testing::Values(Index, Forward, Reverse));

TEST_F(LossTest, WriteThatHasCommittedIsNotRefusedByItsForwardLink) {
  const std::string forward_state(find_owner(Forward).machine->save_state());
  request_filter = [this](const kv::ReceivedRequest& request) {
    if (is_step(request, WriteStep::Commit)) find_owner(Index).is_paused = true;
    return true;
  };
  PendingResult<bool> result;
  draw_service().add_edge(edge, time_ms, {}, get_deadline(), store_result(result));
  wait_until([&] { return !scan_list(edge.get_reverse_list()).empty(); });
  request_filter = nullptr;

  // The forward link loses its fence, and a new leader of the index sends the prepare again.
  replace_leader(find_owner(Forward), forward_state);
  report_loss(Forward);
  replace_leader(find_owner(Index));
  EXPECT_TRUE(wait_for_result(result).value());
  EXPECT_NE(get_edge(edge), std::nullopt);
  EXPECT_EQ(scan_list(edge.get_reverse_list()).size(), 1);
}

TEST_F(LossTest, NewLeaderKeepsAnAcknowledgedAddWhoseCommitWasLost) {
  const std::string earlier_state(find_owner(Reverse).machine->save_state());
  ASSERT_TRUE(add_edge(edge, time_ms).value());
  // No confirmation has been logged yet.
  erase_section(Section(edge.get_reverse_list()));
  for (const SectionKind kind : {Index, Forward}) find_owner(kind).is_paused = true;
  replace_leader(find_owner(Reverse), earlier_state);
  report_loss(Reverse);
  for (const SectionKind kind : {Index, Forward}) replace_leader(find_owner(kind));
  simulation.run_for(1s);
  expect_edge_time(edge, time_ms);
}

// The parameters are whether the write is an add, whether the leaders of its intents change, and
// whether it expires before the reverse shard returns.
class LostCommitTest : public LossTest,
                       public testing::WithParamInterface<std::tuple<bool, bool, bool>> {
 protected:
  // The reverse leader acknowledges the write directly, and then loses it. No intent learns of it.
  void commit_and_lose_write() {
    const auto [is_add, changes_leaders, expires] = GetParam();
    if (!is_add) add_settled_edge();
    const std::string earlier_state(find_owner(Reverse).machine->save_state());
    const Rows earlier_rows = erase_section(Section(edge.get_reverse_list()));
    packed_rows.insert(earlier_rows.begin(), earlier_rows.end());

    // A copy of the Commit with another attempt ID commits, and its sender ignores the reply.
    request_filter = [this, is_first_commit = true](const kv::ReceivedRequest& request) mutable {
      if (is_step(request, WriteStep::Commit) && std::exchange(is_first_commit, false)) {
        std::string message(request.message);
        store_value(message.data(), UINT64_MAX);
        find_owner(Reverse).receive_request(request.request.responder.address, message);
      }
      return !is_step(request, WriteStep::Commit) && !is_step(request, WriteStep::Query);
    };
    GraphService& service =
        get_service(static_cast<size_t>(find_owner(Index).route.leader) % node_count);
    if (is_add) {
      service.add_edge(edge, time_ms, "kept", get_deadline(), store_result(result_));
    } else {
      service.remove_edge(edge, get_deadline(), store_result(result_));
    }
    ASSERT_TRUE(wait_for_result(result_).value());

    erase_section(Section(edge.get_reverse_list()));
    packed_rows.insert(earlier_rows.begin(), earlier_rows.end());
    replace_leader(find_owner(Reverse), earlier_state);
    simulation.run_for(expires ? 20s : 1s);
    report_loss(Reverse);
    if (changes_leaders) {
      for (const SectionKind kind : {Index, Forward}) replace_leader(find_owner(kind));
    }
  }

  void resume_requests() {
    request_filter = nullptr;
    resend_requests(find_owner(Reverse));
    simulation.run_for(10s);
  }

  void expect_write_after_repair() {
    const bool is_add = std::get<0>(GetParam());
    EXPECT_EQ(get_edge(edge), is_add ? StoredEdge({time_ms, "kept"}) : std::nullopt);
    EXPECT_EQ(scan_list(edge.get_forward_list()).size(), is_add ? 1 : 0);
    repair_edge(RepairAction::FollowIndex);
    expect_edge_time(edge, is_add ? std::optional(time_ms) : std::nullopt);
  }

  PendingResult<bool> result_;
};

TEST_P(LostCommitTest, SplitListKeepsTheAcknowledgedWrite) {
  commit_and_lose_write();
  resume_requests();
  expect_write_after_repair();
}

TEST_P(LostCommitTest, UndividedListKeepsTheAcknowledgedWrite) {
  merge_with_next(find_owner(Index));
  ASSERT_EQ(&find_owner(Index), &find_owner(Forward));
  simulation.run_for(10ms);
  commit_and_lose_write();
  resume_requests();
  expect_write_after_repair();
}

TEST_P(LostCommitTest, IndexKeepsTheAcknowledgedWriteIfBothLinksHaveALoss) {
  const bool is_add = std::get<0>(GetParam());
  const std::string forward_state(find_owner(Forward).machine->save_state());
  commit_and_lose_write();
  replace_leader(find_owner(Forward), forward_state);
  report_loss(Forward);
  replace_leader(find_owner(Index));
  resume_requests();
  EXPECT_EQ(get_edge(edge).has_value(), is_add);
}

TEST_P(LostCommitTest, ForwardLinkKeepsTheAcknowledgedWriteIfTheIndexHasALoss) {
  commit_and_lose_write();
  report_loss(Index);
  resume_requests();
  EXPECT_EQ(scan_list(edge.get_forward_list()).size(), std::get<0>(GetParam()) ? 1 : 0);
}

TEST_P(LostCommitTest, RangesWithAnEarlierRepairedLossKeepTheAcknowledgedWrite) {
  for (const SectionKind kind : {Index, Forward}) {
    report_loss(kind);
    end_loss(kind);
  }
  simulation.run_for(1s);
  commit_and_lose_write();
  resume_requests();
  expect_write_after_repair();
}

INSTANTIATE_TEST_SUITE_P(Resends, LostCommitTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_F(LossTest, CopyOfEveryShardAbortsAnExpiredWriteBeforeTheLossRecordsApply) {
  request_filter = [](const kv::ReceivedRequest& request) {
    return !is_step(request, WriteStep::Commit) && !is_step(request, WriteStep::Query);
  };
  EXPECT_TRUE(absl::IsUnknown(add_edge(edge, time_ms).status()));
  simulation.run_for(10s);
  report_loss(Reverse);
  request_filter = nullptr;
  for (const SectionKind kind : {Index, Forward}) {
    find_owner(kind).is_log_paused = true;
    report_loss(kind);
  }
  simulation.run_for(1s);
  for (const SectionKind kind : {Index, Forward}) find_owner(kind).is_log_paused = false;
  simulation.run_for(1s);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, IndexAbortsAnExpiredWriteThatNeverReachedItsIntactForwardLink) {
  request_filter = [](const kv::ReceivedRequest& request) {
    return !is_step(request, WriteStep::Prepare) && !is_step(request, WriteStep::Query);
  };
  EXPECT_TRUE(absl::IsUnknown(add_edge(edge, time_ms).status()));
  simulation.run_for(10s);
  report_loss(Reverse);
  request_filter = nullptr;
  replace_leader(find_owner(Index));
  simulation.run_for(1s);
  expect_edge_time(edge, std::nullopt);
  EXPECT_FALSE(remove_edge(edge).value());
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, StaleReverseLinkDoesNotConfirmAnAddThatNeverReachedItsForwardLink) {
  add_settled_edge();
  const Rows reverse_rows = erase_section(Section(edge.get_reverse_list()));
  ASSERT_TRUE(remove_edge(edge).value());
  request_filter = [](const kv::ReceivedRequest& request) {
    return !is_step(request, WriteStep::Prepare) && !is_step(request, WriteStep::Query);
  };
  EXPECT_TRUE(absl::IsUnknown(add_edge(edge, time_ms).status()));
  simulation.run_for(10s);
  packed_rows.insert(reverse_rows.begin(), reverse_rows.end());
  report_loss(Reverse);
  request_filter = nullptr;
  replace_leader(find_owner(Index));
  simulation.run_for(1s);
  EXPECT_EQ(get_edge(edge), std::nullopt);
  EXPECT_THAT(scan_list(edge.get_forward_list()), testing::IsEmpty());
}

TEST_F(LossTest, RefusedRemovalOfALostLinkHasNoEffectAfterItsFenceExpires) {
  add_settled_edge();
  erase_section(Section(edge.get_reverse_list()));
  report_loss(Reverse);
  request_filter = [](const kv::ReceivedRequest& request) {
    return !is_step(request, WriteStep::Refuse);
  };
  expect_refusal(remove_edge(edge));

  // The forward link keeps its intent, and asks for the outcome only after the expiry.
  request_filter = [](const kv::ReceivedRequest&) { return false; };
  simulation.run_for(20s);
  request_filter = nullptr;
  replace_leader(find_owner(Forward));
  simulation.run_for(1s);
  EXPECT_NE(get_edge(edge), std::nullopt);
  EXPECT_EQ(scan_list(edge.get_forward_list()).size(), 1);
}

TEST_F(LossTest, RepairFollowsTheIndexOrRestoresIt) {
  const auto lose_forward_list = [this] {
    simulation.run_for(1s);
    for (const SectionKind kind : {Index, Forward})
      erase_section(Section::from_key(get_section_key(kind)));
  };
  add_settled_edge();
  report_loss(Index);
  report_loss(Reverse);
  lose_forward_list();
  repair_edge(RepairAction::Restore);
  expect_edge_time(edge, time_ms);
  lose_forward_list();
  repair_edge(RepairAction::FollowIndex);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, RepairDoesNotEndLaterLoss) {
  report_loss(Index);
  const uint64_t first_id = read_losses(Index).back().id;
  report_loss(Index);
  expect_success(&GraphService::end_repair, get_section_key(Index), first_id);
  expect_refusal(add_edge(edge, time_ms));
}

TEST_F(LossTest, PresumedLossAcceptsWritesAndIsNoEvidence) {
  report_loss(Index, &TestShard::was_copied);
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  EXPECT_EQ(read_integrity().front(), Integrity::Unknown);
  end_loss(Index);
  report_loss(Index, &TestShard::was_copied);
  EXPECT_EQ(read_integrity().front(), Integrity::Intact);
}

}  // namespace
}  // namespace hivegraph::graph
