#include "graph/bulk/bulk_messages.h"
#include "graph/bulk/bulk_service.h"
#include "graph/bulk/row_batch.h"
#include "graph/shard/graph_state_machine.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;

constexpr EdgeType other_type{8};

struct InputEdge {
  uint64_t source = 0;
  uint64_t target = 0;
  uint64_t time_ms = 0;
  std::string properties;
};

std::string format_rows(std::span<const InputEdge> edges) {
  RowBatchBuilder rows;
  for (const auto& [source, target, time_ms, properties] : edges) {
    const uint64_t source_hash = hash_vertex(VertexId{source});
    rows.add_link(Direction::Out, source_hash, {time_ms, VertexId{target}});
    rows.add_link(Direction::In, hash_vertex(VertexId{target}), {time_ms, VertexId{source}});
    if (!properties.empty())
      rows.add_properties(source_hash, {time_ms, VertexId{target}}, properties);
  }
  return std::string(rows.get_bytes());
}

class BulkLoadTest : public GraphFixture {
 protected:
  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> result;
    spawn_task(std::move(task), [&](T value) { result = std::move(value); });
    wait_until([&] { return result.has_value(); });
    return *std::move(result);
  }

  BulkService& draw_bulk_service() { return draw_service().get_bulk_service(); }
  BulkRun fetch_run() {
    return run_task(draw_bulk_service().fetch_run(test_type, get_deadline())).value();
  }
  absl::StatusOr<BulkRun> begin_run(uint32_t partition_count = 1, uint64_t fingerprint = 0) {
    return run_task(draw_bulk_service().begin_run({.type = test_type,
                                                   .name = "test",
                                                   .partition_count = partition_count,
                                                   .stages_properties = partition_count > 1,
                                                   .input_fingerprint = fingerprint},
                                                  get_deadline()));
  }
  // Between polls, it splits the shards that ask for that, as their replicas would, and calls
  // `disturb`.
  BulkRun wait_for_state(RunState state, const std::function<void()>& disturb = [] {}) {
    for (int poll_count = 0; poll_count < 20'000; ++poll_count) {
      if (BulkRun run = fetch_run(); run.state == state) return run;
      apply_requested_splits();
      disturb();
    }
    ADD_FAILURE() << "the run stays in state " << static_cast<int>(fetch_run().state);
    return {};
  }
  void start_loading(uint32_t partition_count = 1) {
    token_ = begin_run(partition_count).value().token;
    wait_for_state(RunState::Loading);
  }
  absl::Status load_edges(const std::vector<InputEdge>& edges) {
    const std::string batch = format_rows(edges);
    return run_task(draw_bulk_service().load_rows(test_type, token_, batch, get_deadline()));
  }
  BulkRun finish_partition(uint32_t index = 0) {
    return run_task(draw_bulk_service().finish_partition(test_type, token_, index, get_deadline()))
        .value();
  }
  BulkRun abort_run() {
    return run_task(draw_bulk_service().abort_run(test_type, get_deadline())).value();
  }
  absl::Status read_degree(const ListId& list) {
    return call_service<uint64_t>(&GraphService::get_degree, list).status();
  }

  // Vertex 0 has long lists in both directions, and many edges have several times.
  std::vector<InputEdge> draw_edges(size_t count) {
    std::vector<InputEdge> edges;
    const auto draw_vertex = [&] { return simulation.draw_below(simulation.draw_below(400) + 1); };
    while (edges.size() < count) {
      InputEdge edge{simulation.draw_boolean(0.4) ? 0 : draw_vertex() / 8, draw_vertex(),
                     simulation.draw_below(50)};
      if (simulation.draw_boolean(0.2)) std::swap(edge.source, edge.target);
      if (edge.time_ms % 3 == 0) edge.properties = fmt::format("p{}", edge.time_ms);
      edges.push_back(edge);
    }
    return edges;
  }

  // Splits, merges, replaces a leader or empties the cache.
  void disturb_cluster() {
    const std::vector<TestShard*> shards = list_shards();
    TestShard& shard = *shards[simulation.draw_below(shards.size())];
    const uint64_t choice = simulation.draw_below(24);
    if (choice < 2 && !packed_rows.empty()) {
      const auto row = std::next(packed_rows.begin(),
                                 static_cast<int>(simulation.draw_below(packed_rows.size())));
      split_shard(std::string(row->first));
    } else if (choice < 4) {
      merge_with_next(shard);
    } else if (choice == 4) {
      replace_leader(shard);
    } else if (choice == 5) {
      evict_keys();
    }
  }
  void duplicate_requests() {
    request_filter = [this](const kv::ReceivedRequest& request) {
      if (is_bulk_message(request.request.payload) && simulation.draw_boolean(0.2)) {
        deliver_later(request, simulation.draw_delay({1ms, 300ms}));
      }
      return true;
    };
  }

  // Compares all rows with those of an ordinary import of the oldest of each edge.
  void expect_stored_edges(const std::vector<InputEdge>& edges) {
    std::map<EdgeId, InputEdge> oldest_edges;
    for (const InputEdge& edge : edges) {
      InputEdge& oldest =
          oldest_edges.try_emplace(make_edge(edge.source, edge.target), edge).first->second;
      if (edge.time_ms < oldest.time_ms) oldest = edge;
    }
    std::map<VertexId, size_t> degrees;
    for (const auto& [id, edge] : oldest_edges) ++degrees[id.source];
    Rows expected_packed_rows;
    Rows expected_general_rows;
    for (const auto& [id, edge] : oldest_edges) {
      for (const SectionKind kind : {SectionKind::Forward, SectionKind::Reverse}) {
        expected_packed_rows.emplace(get_edge_key(id, edge.time_ms, kind).view(), "");
      }
      // A shorter list has an index if a boundary has divided it at some time.
      const Section index(hash_vertex(id.source), id.type, SectionKind::Index);
      const auto first_row = packed_rows.lower_bound(index.get_start_key());
      if (degrees[id.source] >= small_options.min_indexed_link_count ||
          (first_row != packed_rows.end() && first_row->first.starts_with(index.get_start_key()))) {
        expected_packed_rows.emplace(get_edge_key(id, 0, SectionKind::Index).view(),
                                     view_bytes(edge.time_ms).substr(0, index_value_size_bytes));
      }
      if (!edge.properties.empty()) {
        expected_general_rows.emplace(get_properties_key(id).view(), edge.properties);
      }
      ASSERT_EQ(get_edge(id), StoredEdge({edge.time_ms, edge.properties}));
    }
    EXPECT_TRUE(packed_rows == expected_packed_rows);
    EXPECT_TRUE(general_rows == expected_general_rows);
    EXPECT_EQ(fetch_run().edge_count, oldest_edges.size());
  }

  uint64_t token_ = 0;
};

TEST_F(BulkLoadTest, ClosesOnlyItsTypeUntilTheLastPartitionHasFinished) {
  const EdgeId edge = make_edge(1, 2);
  start_loading(/*partition_count=*/2);
  ASSERT_TRUE(load_edges({{1, 2, 30}}).ok());
  EXPECT_EQ(finish_partition(1).state, RunState::Loading);
  EXPECT_TRUE(absl::IsUnavailable(read_degree(edge.get_forward_list())));
  EXPECT_TRUE(absl::IsUnavailable(read_degree(edge.get_reverse_list())));
  EXPECT_TRUE(absl::IsUnavailable(add_edge(make_edge(3, 4), 5).status()));
  EXPECT_TRUE(add_edge({other_type, VertexId{1}, VertexId{2}}, 5).value());

  finish_partition(0);
  wait_for_state(RunState::Complete);
  expect_edge_time(edge, 30);
  EXPECT_TRUE(remove_edge(edge).value());
  expect_edge_time(edge, std::nullopt);
}

TEST_F(BulkLoadTest, RefusesOnlyTheEnumerationsThatIncludeItsType) {
  start_loading();
  const auto enumerate_lists = [&](const VertexPageRequest& request) {
    return call_service<VertexPage>(&GraphService::list_vertices, request).status();
  };
  EXPECT_TRUE(absl::IsUnavailable(enumerate_lists({.includes_all_types = true})));
  EXPECT_TRUE(absl::IsUnavailable(enumerate_lists({.type = test_type})));
  EXPECT_TRUE(enumerate_lists({.type = other_type}).ok());
}

TEST_F(BulkLoadTest, KeepsTheOldestDuplicateWithItsProperties) {
  start_loading(/*partition_count=*/2);
  const std::vector<InputEdge> edges{
      {1, 2, 9, "new"}, {1, 2, 3, "old"}, {1, 2, 5, "middle"}, {4, 5, 1}, {4, 5, 2, "new"}};
  ASSERT_TRUE(load_edges(edges).ok());
  finish_partition(0);
  finish_partition(1);
  EXPECT_EQ(wait_for_state(RunState::Complete).duplicate_count, 3);
  expect_stored_edges(edges);
}

TEST_F(BulkLoadTest, RefusesATypeWithEdgesWithoutClosingIt) {
  ASSERT_TRUE(add_edge(make_edge(1, 2), 5).ok());
  EXPECT_THAT(begin_run().status().ToString(), HasSubstr("not empty"));
  EXPECT_EQ(fetch_run().state, RunState::None);
  expect_edge_time(make_edge(1, 2), 5);
}

TEST_F(BulkLoadTest, AbortsForAnAddThatWasUndecidedAtItsStartAndKeepsIt) {
  const EdgeId edge = make_edge(1, 2);
  // The add begins between the first search and the fence, and its commit is dropped.
  PendingResult<bool> added;
  request_filter = [&](const kv::ReceivedRequest& request) {
    const std::string_view payload = request.request.payload;
    if (!is_bulk_message(payload)) return !is_step(request, WriteStep::Commit);
    if (get_bulk_message_kind(payload) != BulkMessageKind::UpdateRun) return true;
    get_service(0).add_edge(edge, 5, {}, get_deadline(), store_result(added));
    deliver_later(request, 100ms);
    return false;
  };
  ASSERT_TRUE(begin_run().ok());
  simulation.run_for(500ms);
  EXPECT_EQ(fetch_run().state, RunState::Checking);

  request_filter = nullptr;
  for (TestShard* shard : list_shards()) resend_requests(*shard);
  EXPECT_THAT(wait_for_state(RunState::Aborted).abort_reason, HasSubstr("not empty"));
  EXPECT_TRUE(wait_for_result(added).value());
  expect_edge_time(edge, 5);
}

TEST_F(BulkLoadTest, RepetitionJoinsTheRunOnlyWithTheSameParameters) {
  EXPECT_EQ(begin_run(/*partition_count=*/2, /*fingerprint=*/11).value().state, RunState::None);
  token_ = begin_run(2).value().token;
  EXPECT_EQ(begin_run(2, 11).value().token, token_);
  EXPECT_THAT(begin_run(2, 12).status().ToString(), HasSubstr("other input"));
  EXPECT_THAT(begin_run(3, 11).status().ToString(), HasSubstr("2 partitions"));
  wait_for_state(RunState::Loading);
  ASSERT_TRUE(load_edges({{1, 2, 3}}).ok());
  finish_partition(0);
  EXPECT_TRUE(begin_run(2, 11).value().is_partition_finished(0));
  finish_partition(1);
  wait_for_state(RunState::Complete);

  EXPECT_EQ(begin_run(2).value().state, RunState::Complete);
  EXPECT_EQ(begin_run(2, 11).value().state, RunState::Complete);
  EXPECT_THAT(begin_run(2, 12).status().ToString(), HasSubstr("not empty"));
  EXPECT_EQ(abort_run().state, RunState::Complete);
  ASSERT_TRUE(remove_edge(make_edge(1, 2)).value());
  EXPECT_GT(begin_run(2).value().token, token_);
}

TEST_F(BulkLoadTest, RefusesRowsOutsideTheLoadingState) {
  start_loading();
  abort_run();
  wait_for_state(RunState::Aborted);
  EXPECT_TRUE(absl::IsFailedPrecondition(load_edges({{1, 2, 3}})));

  const uint64_t old_token = token_;
  start_loading();
  const uint64_t new_token = std::exchange(token_, old_token);
  EXPECT_TRUE(absl::IsFailedPrecondition(load_edges({{1, 2, 3}})));
  token_ = new_token;
  finish_partition();
  wait_for_state(RunState::Complete);
  EXPECT_TRUE(absl::IsFailedPrecondition(load_edges({{1, 2, 3}})));
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(BulkLoadTest, DeposedLeaderWithoutTheFenceGivesNoFinalError) {
  const Key key = get_edge_key(make_edge(1, 2), 3, SectionKind::Forward);
  split_shard(Section::from_key(key.view()).get_sibling(SectionKind::Index).get_start_key());
  const std::string old_state(find_shard(key.view()).machine->save_state());
  start_loading();
  replace_leader(find_shard(key.view()), old_state);
  find_shard(key.view()).is_log_paused = true;
  EXPECT_TRUE(absl::IsUnknown(load_edges({{1, 2, 3}})));
}

TEST_F(BulkLoadTest, IsRefusedWhileChangesAreRecorded) {
  TestShard& shard = find_shard(get_run_record_key());
  dynamic_cast<GraphStateMachine&>(*shard.machine)
      .get_state()
      .changes.offer_retention({.generation = 1, .revision = 1, .seconds = 60});
  simulation.run_for(10ms);
  EXPECT_THAT(begin_run().status().ToString(), HasSubstr("retention"));
}

TEST_F(BulkLoadTest, AbortsAfterAShardHasLostWrites) {
  start_loading();
  ASSERT_TRUE(load_edges(draw_edges(50)).ok());
  report_loss(*list_shards().back());
  finish_partition();
  EXPECT_THAT(wait_for_state(RunState::Aborted).abort_reason, HasSubstr("verify --repair"));
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(BulkLoadTest, RecordThatHasLostTheOpeningPurgesNothing) {
  start_loading();
  ASSERT_TRUE(load_edges({{1, 2, 3}}).ok());
  finish_partition();
  const std::string old_state(find_shard(get_run_record_key()).machine->save_state());
  wait_for_state(RunState::Complete);
  ASSERT_TRUE(add_edge(make_edge(4, 5), 6).value());

  replace_leader(find_shard(get_run_record_key()), old_state);
  report_loss(find_shard(get_run_record_key()));
  wait_for_state(RunState::Complete);
  expect_edge_time(make_edge(1, 2), 3);
  expect_edge_time(make_edge(4, 5), 6);
}

TEST_F(BulkLoadTest, ShardThatHasLostTheOpeningOpensByItself) {
  const EdgeId edge = make_edge(1, 2);
  const std::string key(Section(edge.get_forward_list()).get_start_key());
  split_shard(Section(edge.get_forward_list()).get_sibling(SectionKind::Index).get_start_key());
  start_loading();
  ASSERT_TRUE(load_edges({{1, 2, 3}}).ok());
  const std::string old_state(find_shard(key).machine->save_state());
  finish_partition();
  wait_for_state(RunState::Complete);

  replace_leader(find_shard(key), old_state);
  ASSERT_TRUE(absl::IsUnavailable(read_degree(edge.get_forward_list())));
  simulation.run_for(11s);
  expect_edge_time(edge, 3);
}

TEST_F(BulkLoadTest, RunWhoseRecordIsLostAborts) {
  const std::string old_state(find_shard(get_run_record_key()).machine->save_state());
  start_loading();
  ASSERT_TRUE(load_edges(draw_edges(50)).ok());
  replace_leader(find_shard(get_run_record_key()), old_state);
  ASSERT_EQ(fetch_run().state, RunState::None);
  simulation.run_for(11s);
  EXPECT_THAT(wait_for_state(RunState::Aborted).abort_reason, HasSubstr("lost its record"));
  EXPECT_EQ(count_rows(), 0);
  EXPECT_TRUE(add_edge(make_edge(1, 2), 3).value());
}

TEST_F(BulkLoadTest, PlanRequestsSplitsAfterAComputationOfOverHalfItsTimeout) {
  struct SlowExecutor final : Executor {
    explicit SlowExecutor(Reactor& job_reactor) : reactor(job_reactor) {}
    void submit(Callback<> job) override { submit_with_pause(1500ms, std::move(job)); }
    void submit_with_pause(Duration pause, Callback<> job) override {
      run_after(reactor, pause, std::move(job));
    }
    Reactor& reactor;
  } executor(runtime.get_reactor(0));
  start_loading();
  EdgeSample sample{.type = test_type, .weight = 1000};
  for (uint64_t vertex = 0; vertex < 100; ++vertex) {
    sample.edges.push_back({VertexId{vertex}, VertexId{vertex + 100}, 5});
  }
  const size_t old_shard_count = list_shards().size();
  ASSERT_TRUE(run_task(draw_bulk_service().split_shards({sample}, /*split_size_bytes=*/kibibyte,
                                                        executor, executor.reactor.get_time() + 5s))
                  .ok());
  apply_requested_splits();
  EXPECT_GT(list_shards().size(), old_shard_count);
}

TEST_F(BulkLoadTest, PagesFindRowsInSubPartitionsThatWereSealed) {
  const ListId hub = make_edge(0, 9).get_reverse_list();
  for (const uint64_t time_ms : {10, 20, 30, 40}) {
    split_shard(Section(hub).get_position_key({time_ms, VertexId{}}).view());
  }
  const auto has_seal = [](TestShard* shard) {
    return !dynamic_cast<GraphStateMachine&>(*shard->machine).get_state().seals.holder_keys.empty();
  };
  for (int count = 0; count < 20; ++count) {
    scan_list(hub);
    simulation.run_for(small_options.gap_probe_interval);
  }
  ASSERT_TRUE(std::ranges::any_of(list_shards(), has_seal));

  start_loading();
  ASSERT_TRUE(load_edges({{1, 9, 15}, {2, 9, 25}, {3, 9, 35}}).ok());
  finish_partition();
  wait_for_state(RunState::Complete);
  EXPECT_EQ(scan_list(hub).size(), 3);
  EXPECT_TRUE(remove_edge(make_edge(2, 9)).value());
  EXPECT_EQ(scan_list(hub).size(), 2);
}

TEST_F(BulkLoadTest, GivesTheSameRowsUnderSplitsMergesFailoversAndDuplicates) {
  duplicate_requests();
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(round);
    const bool is_aborted = round % 3 == 2;
    start_loading(/*partition_count=*/2);
    std::vector<InputEdge> edges;
    for (int count = 0; count < 12; ++count) {
      const std::vector<InputEdge> batch = draw_edges(100);
      ASSERT_TRUE(load_edges(batch).ok());
      edges.insert(edges.end(), batch.begin(), batch.end());
      disturb_cluster();
    }
    finish_partition(0);
    finish_partition(1);
    if (is_aborted) {
      simulation.run_for(simulation.draw_delay({0ms, 10ms}));
      ASSERT_EQ(abort_run().state, RunState::Purging);
    }
    wait_for_state(is_aborted ? RunState::Aborted : RunState::Complete, [&] { disturb_cluster(); });
    simulation.run_for(400ms);
    expect_stored_edges(is_aborted ? std::vector<InputEdge>() : edges);
    packed_rows.clear();
    general_rows.clear();
  }
}

TEST(RowBatchTest, HasTheDocumentedBytes) {
  RowBatchBuilder rows;
  rows.add_link(Direction::In, 0x0102, {1, VertexId{2}});
  rows.add_properties(0x0102, {1, VertexId{2}}, "ab");
  const std::string header("\x02\x01\0\0\0\0\0\0", 8);
  const std::string suffix = "\xff\xff\xff\xff\xff\xfe\xff\xff\xff\xff\xff\xff\xff\xfd";
  EXPECT_EQ(rows.get_bytes(), header + "\x01\x01" + suffix + header + "\x02\x01" + suffix +
                                  std::string("\x02\0\0\0", 4) + "ab");
}

TEST(RowBatchTest, ValidationNamesTheDefectAndItsOffset) {
  const std::string valid = format_rows(std::vector<InputEdge>{{1, 2, 3, "p"}});
  EXPECT_TRUE(validate_row_batch(valid).ok());
  const auto describe_row = [&](RowKind kind, uint64_t time_ms, std::string_view value) {
    RowBatchBuilder rows;
    rows.append_groups(valid);
    rows.add_row(kind, 1, {time_ms}, value);
    return validate_row_batch(rows.get_bytes()).ToString();
  };
  EXPECT_THAT(describe_row(RowKind::Index, 1, ""), HasSubstr("offset 77 of rows has an unknown"));
  EXPECT_THAT(describe_row(RowKind::Forward, max_time_ms, ""), HasSubstr("reserved time"));
  EXPECT_THAT(describe_row(RowKind::Properties, 1, ""), HasSubstr("empty"));
  EXPECT_THAT(validate_row_batch(valid.substr(0, 30)).ToString(), HasSubstr("truncated"));
}

TEST(SplitPlannerTest, ConvergesToPartsBelowBothLimits) {
  constexpr uint64_t weight = 100;
  constexpr size_t split_size_bytes = 400 * kibibyte;
  const GraphOptions options{.split_link_count = 10'000};
  std::vector<EdgeSample> samples{{test_type, weight}};
  for (uint64_t index = 1; index <= 4000; ++index) {
    samples[0].edges.push_back({VertexId{index}, VertexId{index % 4 == 0 ? 0 : index}, index});
  }
  const SplitPlanner planner(options, split_size_bytes, samples);
  const KeyRange key_space = kv::get_key_space_range(key_space_prefix);
  std::vector<std::string> boundaries{key_space.start, key_space.end};
  for (int round = 0; round < 12; ++round) {
    std::ranges::copy(planner.choose_split_keys(boundaries, 1), std::back_inserter(boundaries));
    std::ranges::sort(boundaries);
  }
  EXPECT_TRUE(planner.choose_split_keys(boundaries, 1).empty());

  std::map<size_t, uint64_t> row_counts;
  std::map<size_t, uint64_t> hub_link_counts;
  for (const auto& [source, target, time_ms] : samples[0].edges) {
    for (const SectionKind kind : {SectionKind::Forward, SectionKind::Reverse}) {
      const Key key = get_edge_key({test_type, source, target}, time_ms, kind);
      const size_t shard = std::ranges::upper_bound(boundaries, key.view()) - boundaries.begin();
      row_counts[shard] += weight;
      if (kind == SectionKind::Reverse && target == VertexId{}) hub_link_counts[shard] += weight;
    }
  }
  for (const auto& [shard, count] : row_counts) EXPECT_LE(count * 16, split_size_bytes);
  for (const auto& [shard, count] : hub_link_counts) EXPECT_LE(count, options.split_link_count);
  // The limits call for 10 sub-partitions and 28 other shards.
  EXPECT_LE(boundaries.size(), 2 * 38);
}

TEST(SplitPlannerTest, PredictsTheMultipleThatItsSplitsCause) {
  std::vector<EdgeSample> samples{{test_type, /*weight=*/100}};
  for (uint64_t index = 1; index <= 8000; ++index) {
    samples[0].edges.push_back({VertexId{index}, VertexId{0}, index});
  }
  const SplitPlanner planner({.split_link_count = 10'000}, /*split_size_bytes=*/1024 * mebibyte,
                             samples);
  const KeyRange key_space = kv::get_key_space_range(key_space_prefix);
  // A multiple of 8 calls for 15 sub-partitions, which raise it to 12. One of 10 calls for 12.
  const size_t multiple = planner.predict_split_multiple({key_space.start, key_space.end}, 1);
  EXPECT_GE(multiple, 8);
  EXPECT_LE(multiple, 10);
  EXPECT_EQ(planner.predict_split_multiple({key_space.start, key_space.end}, 100), 1);
}

}  // namespace
}  // namespace hivegraph::graph
