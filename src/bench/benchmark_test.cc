// Runs the real driver against an in-memory store into which defects are injected.
#include "bench/benchmark.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "bench/check/write_sequences.h"
#include "bench/generator.h"
#include "bench/model/edge_properties.h"

namespace hivegraph::bench {
namespace {

enum class Defect : uint8_t {
  None,
  LosesForwardAdds,
  LosesReverseAdds,
  LosesForwardRemovals,
  LosesReverseRemovals,
  KeepsRemovedAdds,
  ReportsAddAsExisting,
  SwapsLinks,
  InventsLink,
  OmitsLastLink,
  RepeatsAtCursor,
  SkipsAtCursor,
  ReturnsWrongTime,
  IgnoresTypeOfPage,
  LosesAddedProperties,
  // These cost time, but give no wrong answer.
  FailsSomeWrites,
  FailsEveryOperation,
  StallsOnce,
};

class MemoryStore final : public Store {
 public:
  MemoryStore(const GraphOptions& graph, Defect defect)
      : defect_(defect), has_properties_(graph.has_properties) {
    const GraphModel model(graph);
    for (const uint64_t index : {0, 1}) {
      load_edges(model.get_edge_sets(), {.index = index, .count = 2}, *this, 1);
    }
  }

  std::unique_ptr<StoreSession> open_session(SessionContext context) override {
    return std::make_unique<Connection>(*this, std::move(context.on_completed));
  }
  std::unique_ptr<EdgeSink> open_sink() override {
    return std::make_unique<Connection>(*this, nullptr);
  }
  std::optional<std::string> read_value(const std::string& key) override {
    const std::scoped_lock lock(mutex_);
    return values_.contains(key) ? std::optional(values_[key]) : std::nullopt;
  }
  void write_value(const std::string& key, const std::string& value) override {
    const std::scoped_lock lock(mutex_);
    if (remaining_value_write_count-- > 0) values_[key] = value;
  }

  int remaining_value_write_count = INT_MAX;
  uint64_t continuation_count = 0;
  // Of the scheduled pages of accounts.
  uint64_t absent_page_count = 0;
  uint64_t timed_page_count = 0;
  uint64_t like_page_count = 0;

 private:
  using CompletionHandler = decltype(SessionContext::on_completed);

  class Connection final : public StoreSession, public EdgeSink {
   public:
    Connection(MemoryStore& store, CompletionHandler on_completed)
        : store_(store), on_completed_(std::move(on_completed)) {}

    bool is_ready() const override { return true; }
    void flush_operations() override {}
    void submit_operation(Operation& operation) override {
      if (store_.defect_ == Defect::FailsEveryOperation) {
        return on_completed_(operation, {.error = "DISCONNECTED"});
      }
      const std::scoped_lock lock(store_.mutex_);
      on_completed_(operation, operation.kind == OperationKind::Page
                                   ? store_.read_page(operation)
                                   : store_.apply_write(operation));
    }
    void write_edges(std::span<const Edge> edges) override {
      for (const Edge& edge : edges) {
        for (const auto& [list, link] : get_list_entries(edge)) store_.get_list(list).insert(link);
        store_.edges_.emplace(edge.type, edge.source, edge.target);
        if (store_.has_properties_) store_.store_properties(edge);
      }
    }

   private:
    MemoryStore& store_;
    CompletionHandler on_completed_;
  };

  using List = std::set<Link, std::greater<>>;

  List& get_list(ListId list) { return lists_[list]; }

  void store_properties(const Edge& edge) {
    properties_[{edge.source, edge.target}] = create_properties(edge);
  }

  Outcome read_page(const Operation& operation) {
    ListId list_id = operation.list;
    if (defect_ == Defect::IgnoresTypeOfPage) list_id.type = EdgeType::Follow;
    const List& list = get_list(list_id);
    if (operation.operation_class <= OperationClass::PageIn) {
      absent_page_count += list.empty();
      timed_page_count += operation.needs_times;
      like_page_count += list_id.type == EdgeType::Like;
    }
    auto next = list.begin();
    if (!operation.cursor.empty()) {
      ++continuation_count;
      const auto last = load_value<Link>(operation.cursor.data());
      next = defect_ == Defect::RepeatsAtCursor ? list.lower_bound(last) : list.upper_bound(last);
      if (defect_ == Defect::SkipsAtCursor && next != list.end()) ++next;
    }
    times_ms_.clear();
    page_properties_.clear();
    for (page_.clear(); next != list.end() && page_.size() < page_limit; last_link_ = *next++) {
      page_.push_back(next->neighbor);
      if (operation.needs_times) times_ms_.push_back(next->time_ms);
      if (operation.has_properties) {
        page_properties_.push_back(properties_[{operation.list.vertex, next->neighbor}]);
      }
    }
    if (defect_ == Defect::ReturnsWrongTime && !times_ms_.empty()) ++times_ms_.back();
    if (page_.size() > 2) {
      if (defect_ == Defect::SwapsLinks) std::swap(page_[0], page_[1]);
      if (defect_ == Defect::InventsLink) page_[0] ^= 1;
      if (defect_ == Defect::OmitsLastLink && next == list.end()) page_.pop_back();
    }
    return {.integer = std::ssize(page_),
            .is_last_page = next == list.end(),
            .cursor = view_bytes(last_link_),
            .neighbors = page_,
            .times_ms = times_ms_,
            .properties = page_properties_};
  }

  bool is_lost(const Operation& operation, Direction direction) const {
    const bool is_out = direction == Direction::Out;
    if (operation.kind == OperationKind::Add) {
      return defect_ == (is_out ? Defect::LosesForwardAdds : Defect::LosesReverseAdds);
    }
    return defect_ == (is_out ? Defect::LosesForwardRemovals : Defect::LosesReverseRemovals) ||
           (defect_ == Defect::KeepsRemovedAdds && operation.edge.time_ms > generated_end_time_ms);
  }

  Outcome apply_write(const Operation& operation) {
    if (++write_count_ == 1 && defect_ == Defect::StallsOnce) std::this_thread::sleep_for(100ms);
    const bool fails = defect_ == Defect::FailsSomeWrites && write_count_ % 5 == 0;
    if (fails && write_count_ % 2 == 0) return {.error = "INDETERMINATE and not applied"};
    const bool is_add = operation.kind == OperationKind::Add;
    const std::tuple key(operation.edge.type, operation.edge.source, operation.edge.target);
    if (is_add ? !edges_.insert(key).second : edges_.erase(key) == 0) return {.integer = 0};
    for (const auto& [list, link] : get_list_entries(operation.edge)) {
      if (is_lost(operation, list.direction)) continue;
      get_list(list).erase(link);
      if (is_add) get_list(list).insert(link);
    }
    if (operation.has_properties && defect_ != Defect::LosesAddedProperties) {
      store_properties(operation.edge);
    }
    if (fails) return {.error = "INDETERMINATE and applied"};
    return {.integer = is_add && defect_ == Defect::ReportsAddAsExisting ? 0 : 1};
  }

  Defect defect_;
  bool has_properties_;
  std::mutex mutex_;
  std::map<std::string, std::string> values_;
  std::set<std::tuple<EdgeType, uint64_t, uint64_t>> edges_;
  std::map<ListId, List> lists_;
  std::vector<uint64_t> page_;
  std::vector<uint64_t> times_ms_;
  std::map<std::pair<uint64_t, uint64_t>, std::string> properties_;
  std::vector<std::string_view> page_properties_;
  Link last_link_;
  uint64_t write_count_ = 0;
};

// An open loop sends every scheduled operation, however slow the machine is.
BenchmarkOptions create_options() {
  return {.graph = {.scale = 0.004, .hub_follower_count = 500},
          .rate = 200'000,
          .duration_seconds = 0.1,
          .warmup_seconds = 0,
          .thread_count = 2,
          .check_interval = 1};
}

TEST(BenchmarkTest, SendsStandardMixAndAcceptsCorrectStore) {
  BenchmarkOptions options = create_options();
  options.graph.scale = 0.01;
  options.duration_seconds = 0.25;
  MemoryStore store(options.graph, Defect::None);
  RunResult run = run_benchmark(store, options).runs.at(0);

  EXPECT_THAT(run.violations, testing::IsEmpty());
  const auto get_count = [&](OperationClass id) { return run.get_class(id).get_total_count(); };
  const double total = run.merge_classes().get_total_count();
  EXPECT_NEAR(total, 50'000, 1500);
  EXPECT_NEAR(get_count(OperationClass::PageOut) / total, 0.6, 0.012);
  EXPECT_NEAR(get_count(OperationClass::PageIn) / total, 0.15, 0.01);
  EXPECT_NEAR(get_count(OperationClass::HubPage) / total, 0.083, 0.007);
  EXPECT_NEAR(get_count(OperationClass::Add) / total, 0.111, 0.008);
  EXPECT_NEAR(get_count(OperationClass::Remove) / total, 0.056, 0.006);
  EXPECT_NEAR(store.continuation_count / total, 0.0083, 0.0025);
  EXPECT_EQ(run.checked_count, total + get_count(OperationClass::Probe));
}

BenchmarkOptions create_deployment_options() {
  BenchmarkOptions options = create_options();
  options.graph = {.scale = GraphOptions::min_scale, .is_deployment = true};
  return options;
}

TEST(BenchmarkTest, SendsDeploymentMixAndAcceptsCorrectStore) {
  BenchmarkOptions options = create_deployment_options();
  options.duration_seconds = 0.25;
  MemoryStore store(options.graph, Defect::None);
  RunResult run = run_benchmark(store, options).runs.at(0);

  EXPECT_THAT(run.violations, testing::IsEmpty());
  const double total = run.merge_classes().get_total_count();
  EXPECT_NEAR(run.get_class(OperationClass::Add).get_total_count() / total, 0.0835, 0.007);
  EXPECT_NEAR(run.get_class(OperationClass::Remove).get_total_count() / total, 0.0835, 0.007);
  EXPECT_NEAR(store.absent_page_count / total, 0.75 / 5, 0.015);
  EXPECT_NEAR(store.timed_page_count / total, 0.6 / 2, 0.012);
  EXPECT_NEAR(store.like_page_count / total, 0.75 * 0.064, 0.006);
}

TEST(BenchmarkTest, DeploymentMixDetectsWrongTimesAndTypes) {
  const BenchmarkOptions options = create_deployment_options();
  for (const Defect defect : {Defect::ReturnsWrongTime, Defect::IgnoresTypeOfPage}) {
    MemoryStore store(options.graph, defect);
    EXPECT_GT(run_benchmark(store, options).get_wrong_count(), 0);
  }
}

TEST(BenchmarkTest, ChecksPropertiesOfGeneratedAndAddedEdges) {
  BenchmarkOptions options = create_deployment_options();
  options.graph.has_properties = true;
  options.graph.id_scheme = IdScheme::TimeOrdered;
  for (const Defect defect : {Defect::None, Defect::LosesAddedProperties}) {
    MemoryStore store(options.graph, defect);
    EXPECT_EQ(run_benchmark(store, options).get_wrong_count() > 0, defect != Defect::None);
  }
}

TEST(BenchmarkTest, WritesStayValidInLaterInvocations) {
  const BenchmarkOptions options = create_options();
  MemoryStore store(options.graph, Defect::None);
  // With one write, only the reservation is stored, as if the driver had been killed.
  for (const int value_write_count : {2, 1, 2}) {
    store.remaining_value_write_count = value_write_count;
    EXPECT_THAT(run_benchmark(store, options).runs.at(0).violations, testing::IsEmpty());
  }
}

TEST(BenchmarkTest, SimultaneousWorkloadsKeepTheirOwnCounters) {
  const GraphOptions graph = create_options().graph;
  MemoryStore store(graph, Defect::None);
  const auto open_sequences = [&](uint64_t run_id, size_t workload_index) {
    return WriteSequences(
        store, graph, {.run_id = run_id, .workload_index = workload_index, .workload_count = 2});
  };
  WriteSequences first = open_sequences(1, 0);
  WriteSequences second = open_sequences(1, 1);
  const uint64_t used_value = first.take_value(WriteSequences::removal_sequence);
  first.reserve_values(0);
  second.reserve_values(0);

  for (const size_t workload_index : {0, 1}) {
    EXPECT_GT(open_sequences(2, workload_index).take_value(WriteSequences::removal_sequence),
              used_value);
  }
}

TEST(BenchmarkTest, ClientsAgreeOnCountersWhenEarlierRunEndsBetweenTheirStarts) {
  const GraphOptions graph = create_options().graph;
  MemoryStore store(graph, Defect::None);
  const auto open_sequences = [&](uint64_t run_id, uint64_t index) {
    const WallTime start_time = std::chrono::system_clock::now() + 60s;
    return WriteSequences(store, graph,
                          {.index = index, .count = 2, .run_id = run_id, .start_time = start_time});
  };
  WriteSequences early_client = open_sequences(1, 0);
  early_client.reserve_values(1000);
  WriteSequences late_client = open_sequences(1, 1);
  late_client.reserve_values(1000);
  early_client.reserve_values(0);

  WriteSequences first = open_sequences(2, 0);
  late_client.reserve_values(0);
  auto second = std::async(std::launch::async, open_sequences, 2, 1);
  second.wait_for(200ms);
  first.reserve_values(1000);

  EXPECT_EQ(second.get().get_first_value(WriteSequences::first_add_sequence),
            first.get_first_value(WriteSequences::first_add_sequence) + 1);
}

TEST(BenchmarkTest, ClientFailsIfFirstClientMissesStartTime) {
  const GraphOptions graph = create_options().graph;
  MemoryStore store(graph, Defect::None);
  EXPECT_THAT([&] { WriteSequences(store, graph, {.index = 1, .count = 2, .run_id = 1}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("--client-index 0")));
}

TEST(BenchmarkTest, ClientsWriteDisjointEdgesAndTheirReportsMerge) {
  BenchmarkOptions options = create_options();
  MemoryStore store(options.graph, Defect::None);
  run_benchmark(store, options);
  options.start_unix_seconds =
      Seconds(std::chrono::system_clock::now().time_since_epoch()).count() + 2;
  std::vector<std::future<Report>> clients;
  for (const uint64_t index : {0, 1, 2}) {
    options.client = {.index = index, .count = 3};
    clients.push_back(std::async(std::launch::async, run_benchmark, std::ref(store), options));
  }
  std::vector<std::string> paths;
  Histogram expected;
  for (auto& client : clients) {
    const Report report = client.get();
    expected.merge_from(report.runs.at(0).merge_classes());
    paths.push_back(fmt::format("{}bench-{}-{}.json", testing::TempDir(), getpid(), paths.size()));
    std::ofstream(paths.back()) << format_json(report);
  }
  const RunResult merged = merge_report_files(paths).runs.at(0);
  for (const std::string& path : paths) std::filesystem::remove(path);

  EXPECT_THAT(merged.violations, testing::IsEmpty());
  EXPECT_NEAR(merged.offered_rate, *options.rate, 1);
  EXPECT_EQ(merged.merge_classes().get_buckets(), expected.get_buckets());
}

TEST(BenchmarkTest, FailedWritesAreMissesButNotWrongAnswers) {
  MemoryStore store(create_options().graph, Defect::FailsSomeWrites);
  const RunResult run = run_benchmark(store, create_options()).runs.at(0);
  EXPECT_THAT(run.violations, testing::IsEmpty());
  EXPECT_EQ(run.get_worst_p99_ms(), INFINITY);
  EXPECT_EQ(run.error_counts.at("INDETERMINATE"), run.merge_classes().get_failure_count());
}

TEST(BenchmarkTest, ClosedLoopFailsOneOperationPerTickOnDeadStore) {
  BenchmarkOptions options = create_options();
  options.saturates = true;
  MemoryStore store(options.graph, Defect::FailsEveryOperation);
  const RunResult run = run_benchmark(store, options).runs.at(0);
  EXPECT_LT(run.merge_classes().get_failure_count(), 1000);
}

TEST(BenchmarkTest, OneStallDelaysEveryOperationScheduledDuringIt) {
  MemoryStore store(create_options().graph, Defect::StallsOnce);
  const RunResult run = run_benchmark(store, create_options()).runs.at(0);
  EXPECT_GT(run.merge_classes().get_percentile_ms(50), 40);
}

class DefectTest : public testing::TestWithParam<Defect> {};

TEST_P(DefectTest, IsReportedAsWrongAnswer) {
  MemoryStore store(create_options().graph, GetParam());
  EXPECT_GT(run_benchmark(store, create_options()).get_wrong_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(, DefectTest,
                         testing::Values(Defect::KeepsRemovedAdds, Defect::ReportsAddAsExisting,
                                         Defect::SwapsLinks, Defect::InventsLink,
                                         Defect::OmitsLastLink, Defect::RepeatsAtCursor,
                                         Defect::SkipsAtCursor));

class OneSidedWriteTest : public DefectTest {};

TEST_P(OneSidedWriteTest, IsReportedWithDefaultSampling) {
  BenchmarkOptions options = create_options();
  options.check_interval = BenchmarkOptions().check_interval;
  MemoryStore store(options.graph, GetParam());
  EXPECT_GT(run_benchmark(store, options).get_wrong_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(, OneSidedWriteTest,
                         testing::Values(Defect::LosesForwardAdds, Defect::LosesReverseAdds,
                                         Defect::LosesForwardRemovals,
                                         Defect::LosesReverseRemovals));

}  // namespace
}  // namespace hivegraph::bench
