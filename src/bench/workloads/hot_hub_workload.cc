// First pages, adds, degrees and existence checks, all on one list at a time.
#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <thread>

#include "bench/workloads/list_reader.h"
#include "bench/workloads/workloads.h"

namespace hivegraph::bench {
namespace {

// No edge has this vertex index.
constexpr uint64_t absent_index = GraphModel::first_unused_index / 2;

struct HotList {
  uint64_t vertex = 0;
  uint64_t initial_degree = 0;
  std::atomic<uint64_t> sent_add_count = 0;
  std::atomic<uint64_t> acknowledged_add_count = 0;
  std::atomic<uint64_t> last_follower = 0;  // Valid once an add has been acknowledged.
};

class HotHubSource final : public GraphSource {
 public:
  HotHubSource(ExpectedGraph& graph, const SourceOptions& source_options,
               const BenchmarkOptions& options, std::deque<HotList>& lists)
      : GraphSource(graph, source_options), options_(options), lists_(lists) {}

  bool create_operation(Operation& operation) override {
    HotList& list = get_list(operation);
    const double choice = draw_uniform(get_random()) - options_.hot_add_share;
    if (choice < 0) {
      ++list.sent_add_count;
      prepare_add(operation, OperationClass::HotAdd,
                  {get_graph().planner.create_account(), list.vertex});
    } else if (choice < options_.hot_lookup_share) {
      prepare_lookup(operation, list, /*is_degree=*/choice < options_.hot_lookup_share / 2);
    } else {
      prepare_page(operation, OperationClass::HotPage, {Direction::In, list.vertex}, draw_sample());
    }
    return true;
  }

  Verdict complete_operation(const Operation& operation, const Outcome& outcome) override {
    if (!outcome.error.empty()) return {};
    HotList& list = get_list(operation);
    if (operation.kind == OperationKind::Add) {
      list.last_follower = operation.edge.source;
      ++list.acknowledged_add_count;
    }
    if (operation.kind != OperationKind::Raw) {
      return GraphSource::complete_operation(operation, outcome);
    }
    if (is_right_lookup(operation, outcome, list)) return {.is_checked = true};
    return {true, fmt::format("{} of vertex {} returned {:?}", operation.raw_command.front(),
                              list.vertex, outcome.raw_reply)};
  }

 private:
  HotList& get_list(const Operation& operation) const {
    return lists_[get_epoch(operation) % lists_.size()];
  }

  // An existence check asks for an absent account and, if `tag` is set, the newest follower.
  void prepare_lookup(Operation& operation, const HotList& list, bool is_degree) {
    operation.kind = OperationKind::Raw;
    operation.operation_class = is_degree ? OperationClass::HotDegree : OperationClass::HotExists;
    operation.raw_command = {is_degree ? "EDGE.DEGREE" : "EDGE.EXISTS",
                             std::string(workload_edge_type), "IN", std::to_string(list.vertex)};
    if (is_degree) return;
    operation.raw_command.push_back(
        std::to_string(get_graph().model.get_ids().get_id(absent_index)));
    operation.tag = list.acknowledged_add_count > 0;
    if (operation.tag) operation.raw_command.push_back(std::to_string(list.last_follower));
  }

  bool is_right_lookup(const Operation& operation, const Outcome& outcome,
                       const HotList& list) const {
    if (operation.operation_class == OperationClass::HotExists) {
      return outcome.raw_reply == (operation.tag ? "*2\r\n:0\r\n:1\r\n" : "*1\r\n:0\r\n");
    }
    const auto degree = static_cast<uint64_t>(outcome.integer);
    return degree >= list.initial_degree &&
           (options_.client.count > 1 || degree <= list.initial_degree + list.sent_add_count);
  }

  const BenchmarkOptions& options_;
  std::deque<HotList>& lists_;
};

// A moving hot spot alternates between hubs and lists that start empty.
std::vector<uint64_t> choose_hot_vertices(WorkloadRunner& runner) {
  const GraphModel& model = runner.get_graph().model;
  std::vector vertices = {model.get_main_hub_list().vertex};
  for (uint64_t index = 1; runner.get_options().moves_hot_spot && index <= 4; ++index) {
    const uint64_t empty_index = absent_index + 1 + runner.create_seed() % (absent_index / 2);
    vertices.push_back(model.get_ids().get_id(empty_index));
    vertices.push_back(model.get_ids().get_id(index));
  }
  return vertices;
}

}  // namespace

void run_hot_hub(WorkloadRunner& runner) {
  const BenchmarkOptions& options = runner.get_options();
  const bool has_lookups = options.hot_lookup_share > 0;
  client::Client client(options.connection);
  client::Graph graph(client, std::string(workload_edge_type));
  std::deque<HotList> lists;
  // The degree of a split list can be 1 s old, and so miss the writes of a preceding invocation.
  if (has_lookups) std::this_thread::sleep_for(1s);
  for (const uint64_t vertex : choose_hot_vertices(runner)) {
    HotList& list = lists.emplace_back();
    list.vertex = vertex;
    if (has_lookups) list.initial_degree = graph.get_degree(Direction::In, vertex);
    runner.get_graph().history.track_vertex(vertex);
  }
  runner.run_or_search(runner.create_sources<HotHubSource>(options, lists));
  if (!has_lookups || options.client.count > 1) return;
  for (const HotList& list : lists) {
    runner.record_verdict(check_settled_degree(graph, {Direction::In, list.vertex},
                                               list.initial_degree + list.acknowledged_add_count,
                                               list.initial_degree + list.sent_add_count));
  }
}

}  // namespace hivegraph::bench
