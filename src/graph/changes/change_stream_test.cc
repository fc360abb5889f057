#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/changes/change_service.h"
#include "graph/changes/outbox.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using enum ChangeOperation;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr GraphOptions stream_options{
    .write_state_bytes = 6 * mebibyte, .change_shipment_bytes = 100, .change_segment_bytes = 200};
constexpr ChangeRetention retention{1, 1, 3600, 0, stream_options.change_segment_bytes};

struct Change {
  ChangeOperation operation{};
  std::string properties;
  std::string previous_properties;

  bool operator==(const Change&) const = default;
};

bool is_shipment(const kv::ReceivedRequest& received) {
  const std::string_view payload = received.request.payload;
  return kv::is_change_message(payload) &&
         get_change_message_kind(payload) == ChangeMessageKind::Ship;
}

// The cluster has no shard of keys, so the retention is proposed directly.
class ChangeStreamTest : public GraphFixture {
 protected:
  ChangeStreamTest() : GraphFixture(stream_options) {
    configure_shards(retention);
    cursor_ = create_cursor();
  }

  void configure_shard(TestShard& shard, const ChangeRetention& new_retention) {
    const std::string payload =
        format_change_message(ChangeMessageKind::Configure, ConfigureCommand{new_retention});
    shard.machine->receive_write({.payload = payload, .responder = {{NodeId{1}}}});
    shard.apply_log();
  }

  void configure_shards(const ChangeRetention& new_retention) {
    for (TestShard* shard : list_shards()) configure_shard(*shard, new_retention);
  }

  template <typename T>
  absl::StatusOr<T> run_task(Task<absl::StatusOr<T>> task) {
    std::optional<absl::StatusOr<T>> result;
    spawn_task(std::move(task), [&](absl::StatusOr<T> value) { result = std::move(value); });
    wait_until([&] { return result.has_value(); });
    return std::move(result).value_or(absl::UnknownError(""));
  }

  void sleep_for(Duration duration) {
    bool is_done = false;
    simulation.schedule_after(duration, [&] { is_done = true; });
    wait_until([&] { return is_done; });
  }

  ChangeCursor create_cursor() {
    return run_task(draw_service().get_changes().create_cursors({}, get_deadline()))->front();
  }

  absl::StatusOr<std::vector<Change>> read_changes() {
    sleep_for(1s);
    ASSIGN_OR_RETURN(const ChangePage page, run_task(draw_service().get_changes().read_changes(
                                                {cursor_}, get_deadline())));
    cursor_ = page.next_cursor;
    std::vector<Change> changes;
    for (const ChangeRecord& record : page.records) {
      const ChangeDetails details = ChangeDetails::parse_details(record.details);
      changes.push_back(
          {record.operation, std::string(details.value), std::string(details.previous_value)});
    }
    return changes;
  }

  uint64_t get_wall_time_ms() {
    return runtime.get_reactor(0).get_wall_time().time_since_epoch() / 1ms;
  }

  TestShard& find_source_shard() {
    return find_shard(get_edge_key(edge_, 0, SectionKind::Index).view());
  }

  // Gives the edge's source a shard without a partition.
  TestShard& isolate_source() {
    const uint64_t hash = hash_vertex(edge_.source);
    for (const uint64_t bound : {hash, hash + 1}) {
      split_shard(Section(bound, {}, SectionKind::Index).get_start_key());
    }
    return find_source_shard();
  }

  const EdgeId edge_ = make_edge(1, 2);
  ChangeCursor cursor_;
};

TEST_F(ChangeStreamTest, UndecidedWriteHoldsTheResolvedTimeAndItsAbortIsNotRecorded) {
  request_filter = [](const auto& request) { return !is_step(request, WriteStep::Commit); };
  const uint64_t start_time_ms = get_wall_time_ms();
  EXPECT_FALSE(add_edge(edge_, 5).ok());
  EXPECT_THAT(*read_changes(), IsEmpty());
  EXPECT_LT(cursor_.resolved_time_ms, start_time_ms + 100);
  request_filter = nullptr;
  sleep_for(6s);
  EXPECT_THAT(*read_changes(), IsEmpty());
  EXPECT_GT(cursor_.resolved_time_ms, get_wall_time_ms() - 500);
}

TEST_F(ChangeStreamTest, NoCursorPrecedesTheOutcomeOfAnUnrecordedWrite) {
  configure_shards({.generation = 2});
  request_filter = [&](const auto& request) {
    if (is_step(request, WriteStep::Commit)) deliver_later(request, 3s);
    return !is_step(request, WriteStep::Commit);
  };
  PendingResult<bool> result;
  draw_service().add_edge(edge_, 5, "a", get_deadline(), store_result(result));
  sleep_for(100ms);
  request_filter = [](const auto& request) { return !is_step(request, WriteStep::Commit); };
  configure_shards({3, 3, 3600, 0, stream_options.change_segment_bytes});
  simulation.schedule_after(2500ms, [&] { request_filter = nullptr; });
  cursor_ = create_cursor();
  EXPECT_EQ(result, absl::StatusOr<bool>(true));
  EXPECT_THAT(*read_changes(), IsEmpty());
}

TEST_F(ChangeStreamTest, PreviousPropertiesIncludeUnappliedUpdates) {
  ASSERT_TRUE(*add_edge(edge_, 5, "a"));
  ASSERT_EQ(read_changes()->size(), 1);
  find_source_shard().is_log_paused = true;
  std::array<PendingResult<bool>, 3> results;
  draw_service().add_edge(edge_, 5, "b", get_deadline(), store_result(results[0]));
  sleep_for(300ms);
  draw_service().add_edge(edge_, 5, "c", get_deadline(), store_result(results[1]));
  sleep_for(300ms);
  draw_service().remove_edge(edge_, get_deadline(), store_result(results[2]));
  sleep_for(300ms);
  find_source_shard().is_log_paused = false;
  EXPECT_THAT(*read_changes(), ElementsAre(Change{Update, "b", "a"}, Change{Update, "c", "b"},
                                           Change{Remove, "", "c"}));
}

TEST_F(ChangeStreamTest, UpdatesThatChangeNothingKeepNoProperties) {
  const std::string properties(10'000, 'p');
  for (uint64_t target = 0; target < 10; ++target)
    ASSERT_TRUE(*add_edge(make_edge(1, target), 5, properties));
  const TestShard& shard = isolate_source();
  ASSERT_EQ(read_changes()->size(), 10);
  sleep_for(5s);
  for (uint64_t target = 0; target < 10; ++target)
    ASSERT_FALSE(*add_edge(make_edge(1, target), 5, properties));
  EXPECT_LT(shard.machine->save_state().size(), properties.size());
  EXPECT_THAT(*read_changes(), IsEmpty());
}

TEST_F(ChangeStreamTest, OutboxFollowsSplitsMergesAndLeadersAndDuplicatesAreDropped) {
  request_filter = [](const auto& request) { return !is_shipment(request); };
  std::vector<Change> expected;
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(*add_edge(edge_, 5, "a"));
    TestShard& shard = isolate_source();
    ASSERT_TRUE(*remove_edge(edge_));
    merge_with_next(shard);
    replace_leader(find_source_shard());
    expected.insert(expected.end(), {{Add, "a"}, {Remove, "", "a"}});
  }
  request_filter = [&](const auto& request) {
    if (is_shipment(request)) deliver_later(request, 700ms);
    return true;
  };
  sleep_for(6s);
  EXPECT_EQ(*read_changes(), expected);
}

TEST_F(ChangeStreamTest, FullOutboxRefusesAddsBeforeRemovalsAndLosesNothing) {
  request_filter = [](const auto& request) { return !is_shipment(request); };
  const std::string properties(60'000, 'p');
  uint64_t count = 0;
  absl::StatusOr<bool> result;
  while ((result = add_edge(make_edge(1, count), 5, properties)).ok()) ASSERT_LT(++count, 20);
  EXPECT_TRUE(absl::IsResourceExhausted(result.status())) << result.status();
  EXPECT_TRUE(*remove_edge(make_edge(1, 0)));
  request_filter = nullptr;
  sleep_for(6s);
  EXPECT_EQ(read_changes()->size(), count + 1);
  EXPECT_TRUE(*add_edge(make_edge(1, count), 5, properties));
}

TEST_F(ChangeStreamTest, SourceThatLostItsRetentionEndsCursorsAndRecordsAgain) {
  replace_leader(isolate_source(), /*older_state=*/"");
  TestShard& recovered = find_source_shard();
  recovered.stop_serving();
  recovered.has_lost_writes = true;
  recovered.machine->start_serving();
  sleep_for(5s);
  EXPECT_TRUE(absl::IsNotFound(read_changes().status()));

  cursor_ = create_cursor();
  PendingResult<bool> result;
  draw_service().repair_edge(edge_, 5, RepairAction::Add, get_deadline(),
                             [&](const absl::Status& status) { result = status.ok(); });
  ASSERT_TRUE(*wait_for_result(result));
  EXPECT_THAT(*read_changes(), ElementsAre(Change{Add}));
}

TEST_F(ChangeStreamTest, ExpiryAndStopDeleteEveryRow) {
  const auto add_edges = [&](uint64_t target) {
    for (uint64_t source = 0; source < 200; ++source)
      ASSERT_TRUE(*add_edge(make_edge(source, target), 5));
    sleep_for(1s);
    ASSERT_FALSE(general_rows.empty());
  };
  add_edges(1);
  configure_shards({1, 2, /*seconds=*/1, 0, retention.segment_size_bytes});
  sleep_for(10s);
  EXPECT_THAT(general_rows, IsEmpty());
  EXPECT_TRUE(absl::IsNotFound(read_changes().status()));

  configure_shards({1, 3, /*seconds=*/3600, 0, retention.segment_size_bytes});
  add_edges(2);
  configure_shards({2, 4});
  sleep_for(2s);
  EXPECT_THAT(general_rows, IsEmpty());
}

TEST_F(ChangeStreamTest, WaitersShareTheirPollsAndAllSeeAChange) {
  size_t read_count = 0;
  request_filter = [&](const kv::ReceivedRequest& request) {
    read_count += request.kind == kv::RequestKind::Read ? 1 : 0;
    return true;
  };
  size_t waiter_count = 0;
  for (; waiter_count < 100; ++waiter_count) {
    spawn_task(get_service(0).get_changes().wait_for_changes({cursor_}, get_deadline(60s),
                                                             [] { return false; }),
               [&] { --waiter_count; });
    sleep_for(1ms);
  }
  sleep_for(900ms);
  EXPECT_EQ(waiter_count, 100);
  EXPECT_LT(read_count, 30 * edge_partition_count);
  ASSERT_TRUE(*add_edge(edge_, 5));
  sleep_for(400ms);
  EXPECT_EQ(waiter_count, 0);
}

TEST_F(ChangeStreamTest, SplitsCutAroundAPartition) {
  const KeyRange rows = get_storage_range(3);
  const std::string median_key = get_segment_key(3, 17);
  for (const std::string& expected : {rows.start, rows.end, rows.end}) {
    const std::string key = find_shard(median_key).machine->choose_split_key(median_key);
    EXPECT_EQ(key, expected);
    split_shard(key);
  }
  for (uint64_t source = 0; source < 100; ++source) ASSERT_TRUE(*add_edge(make_edge(source, 1), 5));
  EXPECT_EQ(read_changes()->size(), 100);
}

TEST(OutboxTest, ShipmentEndsBetweenSequenceNumbersAndBeforeLaterCommitTimes) {
  Outbox left;
  left.reset_queues(get_source_range(key_value_partition), /*lineage=*/0);
  Outbox right = left.split_at("km");
  for (const uint64_t time_ms : {30, 20}) {
    for (auto [outbox, key] : {std::pair(&left, "a"), std::pair(&right, "z")}) {
      const std::string details = ChangeDetails{.key = key}.encode_details();
      outbox->add_record({Put, time_ms << version_counter_bit_count, {}, 0, details});
    }
  }
  left.append_outbox(right);
  ASSERT_EQ(left.queues.size(), 1);
  const Shipment shipment = left.create_shipment(left.queues.front(), /*resolved_time_ms=*/99,
                                                 /*max_size_bytes=*/1);
  EXPECT_EQ(shipment.last_sequence, 1);
  EXPECT_EQ(shipment.entries.size(), left.count_bytes() / 2);
  EXPECT_EQ(shipment.resolved_time_ms, 19);
}

// Released cursors and records must stay readable.
TEST(ChangeFormatTest, RecordAndCursorHaveTheirStoredBytes) {
  std::string bytes;
  const std::string details = ChangeDetails{"o", "new", "ol"}.encode_details();
  ChangeRecord{Update, 1, {EdgeType{2}, VertexId{3}, VertexId{4}}, 5, details}.append_to(bytes);
  EXPECT_EQ(absl::BytesToHexString(bytes),
            "01"
            "0100000000000000"
            "0300000000000000"
            "0400000000000000"
            "050000000000"
            "0200"
            "0a"
            "016f"
            "036e6577"
            "026f6c"
            "00");
  const ChangeCursor cursor{1, 2, {{3, 4, {5, 6}}}};
  const std::string text = encode_change_cursor(cursor, /*cluster_id=*/7);
  EXPECT_EQ(text, "xHE9mArM-3IBBwECAwQFBg");
  EXPECT_EQ(*decode_change_cursor(text, 7), cursor);
  EXPECT_TRUE(absl::IsNotFound(decode_change_cursor(text, 8).status()));
}

TEST(ChangeFormatTest, CursorWithValidChecksumNeedsDistinctPartitions) {
  for (const ChangeCursor& cursor : {ChangeCursor{}, ChangeCursor{.parts = {{1}, {1}}},
                                     ChangeCursor{.parts = {{change_partition_count}}}}) {
    EXPECT_TRUE(
        absl::IsInvalidArgument(decode_change_cursor(encode_change_cursor(cursor, 1), 1).status()));
  }
}

TEST_F(ChangeStreamTest, ForgedPositionIsRefused) {
  for (uint64_t target = 0; target < 20; ++target) ASSERT_TRUE(*add_edge(make_edge(1, target), 5));
  const ChangeCursor original = cursor_;
  for (const PartitionPosition position :
       {PartitionPosition{1000, 0}, PartitionPosition{0, 100'000}, PartitionPosition{1, 0}}) {
    cursor_ = original;
    cursor_.parts[get_edge_partition(edge_.source)].position = position;
    EXPECT_TRUE(absl::IsInvalidArgument(read_changes().status()));
  }
}

}  // namespace
}  // namespace hivegraph::graph
