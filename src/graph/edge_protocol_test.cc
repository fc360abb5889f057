#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;
const EdgeId edge = make_edge(1, 2);

// The parameter says whether the forward link is in another shard than the index entry.
class EdgeProtocolTest : public GraphFixture, public testing::WithParamInterface<bool> {
 protected:
  EdgeProtocolTest() {
    split_shard(Section(edge.get_reverse_list()).get_start_key());
    split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    if (GetParam()) split_shard(Section(edge.get_forward_list()).get_start_key());
    // Otherwise the notifications of these splits would turn the first request into a retry.
    simulation.run_for(10ms);
  }

  TestShard& find_owner(SectionKind kind) {
    return find_shard(get_edge_key(edge, time_ms, kind).view());
  }

  void start_add(PendingResult<bool>& result) {
    draw_service().add_edge(edge, time_ms, "value", get_deadline(), store_result(result));
  }

  void drop_requests(WriteStep step) {
    request_filter = [step](const kv::ReceivedRequest& request) { return !is_step(request, step); };
  }

  // Delays the next Begin by `delay`, makes its router resend it, and passes that and every later
  // Begin to `refuse`. Returns the result of the add.
  absl::StatusOr<bool> add_with_delayed_attempt(Duration delay, auto refuse) {
    request_filter = [=, this](const kv::ReceivedRequest& received) {
      if (!is_step(received, WriteStep::Begin)) return true;
      deliver_later(received, delay);
      return false;
    };
    PendingResult<bool> result;
    start_add(result);
    simulation.run_for(10ms);
    TestShard& index_shard = find_owner(SectionKind::Index);
    request_filter = [=, &index_shard](const kv::ReceivedRequest& received) {
      if (!is_step(received, WriteStep::Begin)) return true;
      refuse(index_shard, received.request.responder);
      return false;
    };
    resend_requests(index_shard);
    wait_until([&] { return result.has_value(); });
    request_filter = nullptr;
    return *result;
  }

  // Makes the forward link answer a final step before the index shard applies that step.
  void delay_final_steps() {
    request_filter = [this](const kv::ReceivedRequest& received) {
      if (is_step(received, WriteStep::Confirm)) {
        restore_confirmation_count +=
            WriteCommand(received.request.payload).get_header().is_restore;
      } else if (is_step(received, WriteStep::Commit) || is_step(received, WriteStep::Query)) {
        TestShard& index_shard = find_owner(SectionKind::Index);
        index_shard.is_paused = true;
        simulation.schedule_after(10ms, [&index_shard] {
          index_shard.is_paused = false;
          index_shard.wake_reads();
        });
      }
      return true;
    };
  }

  void repair_edge(uint64_t link_time_ms) {
    visit_result([](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); },
                 &GraphService::repair_edge, edge, link_time_ms, RepairAction::Restore);
  }

  size_t restore_confirmation_count = 0;
};

INSTANTIATE_TEST_SUITE_P(SplitForwardList, EdgeProtocolTest, testing::Bool());

TEST_P(EdgeProtocolTest, AddsUpdatesAndRemovesInBothDirections) {
  EXPECT_FALSE(remove_edge(edge).value());
  EXPECT_TRUE(add_edge(edge, time_ms, "first").value());
  EXPECT_FALSE(add_edge(edge, time_ms + 1).value());
  EXPECT_EQ(get_edge(edge), StoredEdge({time_ms, "first"}));
  EXPECT_FALSE(add_edge(edge, time_ms + 2, "second").value());
  EXPECT_EQ(get_edge(edge), StoredEdge({time_ms, "second"}));
  expect_edge_time(edge, time_ms);

  EXPECT_TRUE(remove_edge(edge).value());
  expect_edge_time(edge, std::nullopt);
  EXPECT_TRUE(add_edge(edge, 5).value());
  EXPECT_EQ(get_edge(edge), StoredEdge({5, ""}));
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_EQ(count_rows(), 0);
}

TEST_P(EdgeProtocolTest, StoresExtremeIdsAndTimesAndSelfEdges) {
  for (const uint64_t id : {uint64_t{0}, UINT64_MAX}) {
    EXPECT_TRUE(add_edge(make_edge(id, id), id & max_time_ms).value());
    expect_edge_time(make_edge(id, id), id & max_time_ms);
  }
  EXPECT_TRUE(absl::IsInvalidArgument(add_edge(edge, max_time_ms + 1).status()));
}

TEST_P(EdgeProtocolTest, CreatesEdgeOnceAmongConcurrentAdds) {
  std::vector<PendingResult<bool>> results(20);
  for (auto& result : results) start_add(result);
  size_t created_count = 0;
  for (const auto& result : results) created_count += wait_for_result(result).value() ? 1 : 0;
  EXPECT_EQ(created_count, 1);
  expect_edge_time(edge, time_ms);
}

TEST_P(EdgeProtocolTest, ReportsExactOutcomeWhenAnyLeaderFailsAtAnyStep) {
  for (const SectionKind kind : {SectionKind::Index, SectionKind::Forward, SectionKind::Reverse}) {
    for (Duration delay = 0ms; delay < 16ms; delay += 250us) {
      PendingResult<bool> result;
      start_add(result);
      simulation.run_for(delay);
      replace_leader(find_owner(kind));
      ASSERT_TRUE(wait_for_result(result).value());
      expect_edge_time(edge, time_ms);
      ASSERT_TRUE(remove_edge(edge).value());
    }
  }
}

TEST_P(EdgeProtocolTest, CompletesBulkWriteThatSilentLeaderLoses) {
  constexpr Duration failover_duration = 2400ms;  // The target, plus the delay before a proxy.
  request_filter = [](const kv::ReceivedRequest& /*request*/) { return false; };
  const std::array edges{BulkEdge{edge.source, edge.target, time_ms}};
  PendingResult<uint64_t> result;
  draw_service().add_edges(test_type, edges, get_deadline(), store_result(result));
  simulation.run_for(failover_duration);
  request_filter = nullptr;
  replace_leader(find_owner(SectionKind::Index));
  EXPECT_EQ(wait_for_result(result).status(), absl::OkStatus());
  expect_edge_time(edge, time_ms);
}

TEST_P(EdgeProtocolTest, IgnoresDuplicatesThatArriveAfterLaterWrite) {
  request_filter = [this](const kv::ReceivedRequest& request) {
    deliver_later(request, 1s);
    deliver_later(request, 10s);
    return true;
  };
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  EXPECT_FALSE(add_edge(edge, time_ms).value());
  request_filter = nullptr;
  EXPECT_TRUE(remove_edge(edge).value());
  for (const Duration duration : {2s, 10s}) {
    simulation.run_for(duration);
    expect_edge_time(edge, std::nullopt);
  }
}

TEST_P(EdgeProtocolTest, UndoesExpiredWritesUnprompted) {
  const WriteStep first_remote_step = GetParam() ? WriteStep::Prepare : WriteStep::Commit;
  for (const WriteStep lost_step : {first_remote_step, WriteStep::Commit}) {
    const auto expect_unknown_outcome = [&](const absl::StatusOr<bool>& result) {
      EXPECT_TRUE(absl::IsUnknown(result.status())) << result.status();
      request_filter = nullptr;
      simulation.run_for(5s);
    };
    drop_requests(lost_step);
    expect_unknown_outcome(add_edge(edge, time_ms, "value"));
    EXPECT_EQ(count_rows(), 0);

    EXPECT_TRUE(add_edge(edge, time_ms, "value").value());
    drop_requests(lost_step);
    expect_unknown_outcome(remove_edge(edge));
    expect_edge_time(edge, time_ms);
    EXPECT_EQ(get_edge(edge), StoredEdge({time_ms, "value"}));
    EXPECT_TRUE(remove_edge(edge).value());
  }
}

TEST_P(EdgeProtocolTest, RetriesBlockedWriteUntilLastPercentOfItsTimeout) {
  drop_requests(WriteStep::Commit);
  PendingResult<bool> blocking_result;
  start_add(blocking_result);
  simulation.run_for(500ms);
  for (const Duration timeout : {20ms, 40ms, 300ms}) {
    const MonotonicTime deadline = get_deadline(timeout);
    PendingResult<bool> result;
    draw_service().remove_edge(edge, deadline, store_result(result));
    EXPECT_FALSE(wait_for_result(result).ok());
    EXPECT_GE(runtime.get_reactor(0).get_time(), deadline - timeout / 100);
  }
  EXPECT_FALSE(blocking_result.has_value());
}

TEST_P(EdgeProtocolTest, CompletesWriteWhenClusterTimeJumpsPastItsExpiry) {
  for (Duration delay = 0ms; delay < 12ms; delay += 500us) {
    PendingResult<bool> result;
    start_add(result);
    simulation.run_for(delay);
    network.cluster_time_offset += 1min;
    ASSERT_TRUE(wait_for_result(result).value());
    expect_edge_time(edge, time_ms);
    ASSERT_TRUE(remove_edge(edge).value());
  }
}

TEST_P(EdgeProtocolTest, DoesNotRenewExpiryOfWriteWhoseSenderWasSuspended) {
  const rpc::Uptime uptime(simulation.get_elapsed_time() + network.cluster_time_offset);
  PendingResult<bool> result;
  draw_service().add_edge(edge, time_ms, {}, kv::WriteDeadline(get_deadline(), uptime + 5s),
                          store_result(result));
  network.cluster_time_offset += 15s;
  EXPECT_TRUE(absl::IsUnavailable(wait_for_result(result).status()));
  expect_edge_time(edge, std::nullopt);
}

TEST_P(EdgeProtocolTest, MergeDoesNotReportAbortedWriteAsApplied) {
  drop_requests(WriteStep::Commit);
  PendingResult<bool> result;
  start_add(result);
  simulation.run_for(50ms);
  TestShard& left = find_owner(SectionKind::Index);
  request_filter = [](const kv::ReceivedRequest&) { return false; };
  split_shard(Section(edge.get_forward_list()).get_sibling(SectionKind::Index).get_start_key());
  // The left half keeps the provisional outcome, while the right one aborts and expires it.
  left.is_paused = true;
  network.cluster_time_offset += 1min;
  drop_requests(WriteStep::Begin);
  resend_requests(find_owner(SectionKind::Reverse));
  simulation.run_for(2s);

  request_filter = nullptr;
  left.is_paused = false;
  merge_with_next(left);
  EXPECT_TRUE(absl::IsUnknown(wait_for_result(result).status()));
  expect_edge_time(edge, std::nullopt);
}

TEST_P(EdgeProtocolTest, ForwardLinkLearnsOutcomeWithoutConfirmation) {
  drop_requests(WriteStep::Confirm);
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  expect_edge_time(edge, time_ms);
}

TEST_P(EdgeProtocolTest, ReadsWaitOnlyForIntentsThatCouldChangeThem) {
  const ListId list = edge.get_forward_list();
  EXPECT_TRUE(add_edge(make_edge(1, 3), time_ms + 1).value());
  find_owner(SectionKind::Reverse).is_paused = true;
  PendingResult<bool> result;
  start_add(result);
  simulation.run_for(50ms);

  EXPECT_TRUE(get_edge(make_edge(1, 3)).has_value());
  EXPECT_EQ(scan_list(list, 10, LinkRange::from_times(time_ms + 1, max_time_ms)).size(), 1);
  const auto read_page = [&](uint32_t limit) {
    return call_service<Page>(&GraphService::read_page, PageRequest{list, {}, limit});
  };
  EXPECT_TRUE(read_page(1).value().remaining_range.has_value());
  EXPECT_TRUE(absl::IsUnavailable(read_page(2).status()));
  EXPECT_TRUE(
      absl::IsUnavailable(call_service<uint64_t>(&GraphService::get_degree, list).status()));
  EXPECT_FALSE(
      call_service<std::optional<EdgeValue>>(&GraphService::get_edge, edge, kv::unlimited_credit)
          .ok());
}

TEST_P(EdgeProtocolTest, RefusesWritesForStalledShardWithoutLoggingIntents) {
  TestShard& reverse = find_owner(SectionKind::Reverse);
  reverse.is_paused = true;
  PendingResult<bool> result;
  start_add(result);
  simulation.run_for(300ms);
  const EdgeId other{EdgeType{8}, edge.source, edge.target};
  while (&find_shard(get_edge_key(other, 0, SectionKind::Index).view()) !=
         &find_owner(SectionKind::Index)) {
    merge_with_next(find_owner(SectionKind::Index));
  }
  simulation.run_for(10ms);  // As in the constructor.
  EXPECT_TRUE(absl::IsUnavailable(add_edge(other, time_ms).status()));
  EXPECT_EQ(get_degree(other.get_forward_list()), 0);

  simulation.run_for(1s);
  const Duration start = simulation.get_elapsed_time();
  EXPECT_TRUE(absl::IsUnavailable(add_edge(other, time_ms).status()));
  EXPECT_LT(simulation.get_elapsed_time() - start, 20ms);

  reverse.is_paused = false;
  reverse.wake_reads();
  simulation.run_for(200ms);
  expect_edge_time(edge, std::nullopt);
  EXPECT_TRUE(add_edge(other, time_ms).value());
}

TEST_P(EdgeProtocolTest, IdleShardsDropIntentsAndOutcomes) {
  const size_t empty_size_bytes = find_owner(SectionKind::Index).machine->save_state().size();
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  simulation.run_for(7s);
  for (TestShard* shard : list_shards())
    EXPECT_EQ(shard->machine->save_state().size(), empty_size_bytes);
}

TEST_P(EdgeProtocolTest, BlockedPageRepeatsNoNeighborWhoseRemovalIsUnconfirmed) {
  const EdgeId blocking_edge = make_edge(1, 3);
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  simulation.run_for(1s);
  request_filter = [&](const kv::ReceivedRequest& received) {
    if (!is_step(received, WriteStep::Commit) && !is_step(received, WriteStep::Confirm))
      return true;
    const WriteCommand command(received.request.payload);
    if (is_step(received, WriteStep::Confirm)) return command.get_header().is_add != 0;
    if (command.get_record(0).target != blocking_edge.target) return true;
    deliver_later(received, 40ms);
    return false;
  };
  draw_service().add_edge(blocking_edge, time_ms, {}, get_deadline(), [](const auto&) {});
  simulation.run_for(6ms);
  std::optional<size_t> link_count;
  draw_service().read_page(
      {edge.get_forward_list()}, get_deadline(),
      [&](const absl::StatusOr<Page>& page) { link_count = page.value().size(); });
  simulation.run_for(3ms);
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_TRUE(add_edge(edge, time_ms + 1).value());
  EXPECT_EQ(link_count, std::nullopt);
  wait_until([&] { return link_count.has_value(); });
  EXPECT_EQ(link_count, 2);
}

TEST_P(EdgeProtocolTest, RepairRestoresLostLinksAndRemovesStaleOnes) {
  const Section reverse(edge.get_reverse_list());
  const Section forward(edge.get_forward_list());
  EXPECT_TRUE(add_edge(edge, 5).value());
  const Rows stale_list = erase_section(reverse);
  packed_rows.insert(stale_list.begin(), stale_list.end());
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_TRUE(add_edge(edge, time_ms).value());

  erase_section(reverse);
  packed_rows.insert(stale_list.begin(), stale_list.end());
  repair_edge(5);
  repair_edge(time_ms);
  expect_edge_time(edge, time_ms);

  erase_section(forward);
  erase_section(forward.get_sibling(SectionKind::Index));
  repair_edge(time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_P(EdgeProtocolTest, RepairLeavesRemovedEdgeAbsent) {
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  EXPECT_TRUE(remove_edge(edge).value());
  repair_edge(time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_P(EdgeProtocolTest, RepairLeavesEdgeAbsentWhenRemovalOvertakesIt) {
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  request_filter = [this](const kv::ReceivedRequest& request) {
    if (!is_step(request, WriteStep::Begin)) return true;
    deliver_later(request, 1s);
    return false;
  };
  draw_service().repair_edge(edge, time_ms, RepairAction::Restore, get_deadline(),
                             [](const absl::Status&) {});
  simulation.run_for(100ms);
  request_filter = nullptr;
  EXPECT_TRUE(remove_edge(edge).value());
  simulation.run_for(6s);
  expect_edge_time(edge, std::nullopt);
}

TEST_P(EdgeProtocolTest, RepairConcurrentWithRemovalSucceedsAndDelaysNoRequest) {
  delay_final_steps();
  for (Duration delay = 0ms; delay < 8ms; delay += 250us) {
    ASSERT_TRUE(add_edge(edge, time_ms).value());
    const Duration start_time = simulation.get_elapsed_time();
    PendingResult<bool> is_removed;
    draw_service().remove_edge(edge, get_deadline(100ms), store_result(is_removed));
    simulation.run_for(delay);
    repair_edge(time_ms);
    ASSERT_TRUE(wait_for_result(is_removed).value());
    expect_edge_time(edge, std::nullopt);
    ASSERT_LT(simulation.get_elapsed_time() - start_time, 200ms);
  }
  EXPECT_EQ(restore_confirmation_count, 0);
}

TEST_P(EdgeProtocolTest, RepairSucceedsOnlyAfterForwardLinkIsRestored) {
  const Section forward(edge.get_forward_list());
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  for (const bool is_index_lost : {false, true}) {
    simulation.run_for(2s);
    erase_section(forward);
    if (is_index_lost) erase_section(forward.get_sibling(SectionKind::Index));
    drop_requests(WriteStep::Prepare);
    simulation.schedule_after(100ms, [this] {
      network.cluster_time_offset += 1min;
      delay_final_steps();
    });
    repair_edge(time_ms);
    expect_edge_time(edge, time_ms);
  }
}

TEST_P(EdgeProtocolTest, WriteWithUnknownOutcomeCannotFollowNextWrite) {
  const auto expect_removal_is_last = [&](Duration delay, auto refuse) {
    EXPECT_TRUE(absl::IsUnknown(add_with_delayed_attempt(delay, refuse).status()));
    EXPECT_TRUE(remove_edge(edge).ok());
    simulation.run_for(6s);
    expect_edge_time(edge, std::nullopt);
  };
  expect_removal_is_last(1s, [](TestShard& shard, const kv::Responder& responder) {
    shard.send_error(responder, absl::ResourceExhaustedError("the queue is full"));
  });
  const auto send_stalled_reply = [](TestShard& shard, const kv::Responder& responder) {
    store_value(store_value(shard.allocate_reply(responder, 2), /*value=*/true), Outcome::Stalled);
  };
  expect_removal_is_last(4985ms, send_stalled_reply);
  // The router does not know that the refused request is a retry.
  bool has_replied = false;
  expect_removal_is_last(1s, [&](TestShard& shard, const kv::Responder& responder) {
    if (!std::exchange(has_replied, true)) return send_stalled_reply(shard, responder);
    shard.send_error(responder, absl::UnavailableError("a shard is unreachable"));
  });
}

TEST_P(EdgeProtocolTest, FailsReadOfPropertiesThatExceedTheCredit) {
  ASSERT_TRUE(add_edge(edge, time_ms, std::string(100, 'p')).ok());
  const auto read_with_credit = [&](size_t credit_bytes) {
    return call_service<std::optional<EdgeValue>>(&GraphService::get_edge, edge, credit_bytes);
  };
  EXPECT_EQ(read_with_credit(99).status(), kv::create_credit_error());
  EXPECT_EQ(read_with_credit(100).status(), absl::OkStatus());
}

class WriteMemoryTest : public GraphFixture {
 protected:
  WriteMemoryTest() : GraphFixture({.write_state_bytes = 12 * kibibyte}) {}
};

TEST_F(WriteMemoryTest, DelaysWritesUntilOutcomesExpireAndRefusesThemNearTheirDeadline) {
  simulation.run_for(10ms);
  std::vector<BulkEdge> edges(1000);
  // Every shard gets requests and fences, so the memory fills wherever the shards are placed.
  for (uint64_t id = 0; id < edges.size(); ++id) edges[id] = {VertexId{id}, VertexId{id + 10}};
  // This router knows all routes, so no part of the batch arrives after the memory has filled.
  PendingResult<uint64_t> added_count;
  get_service(0).add_edges(test_type, edges, get_deadline(), store_result(added_count));
  EXPECT_EQ(wait_for_result(added_count).value(), 1000);
  PendingResult<bool> urgent_result;
  draw_service().add_edge(edge, time_ms, {}, get_deadline() - 4600ms, store_result(urgent_result));
  EXPECT_TRUE(absl::IsResourceExhausted(wait_for_result(urgent_result).status()));
  PendingResult<bool> delayed_result;
  draw_service().add_edge(make_edge(5000, 5001), time_ms, {}, get_deadline(),
                          store_result(delayed_result));
  edges.resize(1);
  EXPECT_EQ(call_service<uint64_t>(&GraphService::add_edges, test_type, edges).value(), 0);
  EXPECT_GT(simulation.get_elapsed_time(), GraphOptions{}.bulk_write_lifetime);
  EXPECT_TRUE(wait_for_result(delayed_result).value_or(false));
  simulation.run_for(7s);
  EXPECT_TRUE(add_edge(edge, time_ms).value());
}

TEST_F(WriteMemoryTest, AcceptsWritesBesideExpiredOutcomesOfAShardWithoutALeader) {
  const auto find_source_shard = [&](uint64_t source) {
    return &find_shard(Section(make_edge(source, source).get_forward_list()).get_start_key());
  };
  simulation.run_for(10ms);
  std::vector<BulkEdge> edges(1000);
  for (uint64_t id = 0; id < edges.size(); ++id) edges[id] = {VertexId{1}, VertexId{id}, 1};
  ASSERT_EQ(call_service<uint64_t>(&GraphService::add_edges, test_type, edges).value(), 1000);
  simulation.run_for(100ms);
  TestShard& stopped_shard = *find_source_shard(1);
  stopped_shard.stop_serving();
  uint64_t source = 2;
  while (find_source_shard(source) == &stopped_shard) ++source;
  while (find_source_shard(source)->route.leader != stopped_shard.route.leader) {
    replace_leader(*find_source_shard(source));
  }
  simulation.run_for(15s);
  EXPECT_EQ(add_edge(make_edge(source, source), time_ms).status(), absl::OkStatus());
  simulation.run_for(7s);
  edges = {{VertexId{source}, VertexId{source}, 1}};
  EXPECT_EQ(call_service<uint64_t>(&GraphService::add_edges, test_type, edges).status(),
            absl::OkStatus());
}

}  // namespace
}  // namespace hivegraph::graph
