// The workloads that grow or scan very large lists while the standard mix runs.
#include <algorithm>
#include <future>
#include <stdexcept>

#include "bench/generator.h"
#include "bench/stores/hivegraph_store.h"
#include "bench/workloads/list_reader.h"
#include "bench/workloads/standard_source.h"
#include "bench/workloads/workloads.h"

namespace hivegraph::bench {
namespace {

constexpr size_t growth_connection_count = 8;

std::vector<ListId> get_extra_lists(const GraphModel& model) {
  std::vector<ListId> lists;
  if (model.get_options().hub_follower_count > 0) lists.push_back(model.get_extra_hub_list());
  if (model.get_options().following_count > 0) lists.push_back(model.get_extra_following_list());
  return lists;
}

// Scans lists. It checks them after the run beside it, whose latencies then cover only the scans.
class ListScanner {
 public:
  explicit ListScanner(WorkloadRunner& runner)
      : runner_(runner),
        client_(runner.get_options().connection),
        graph_(client_, std::string(workload_edge_type)) {}

  client::Graph& get_graph() { return graph_; }

  void run_beside_standard_mix(std::function<void()> task) {
    RunOptions run = runner_.create_open_loop(runner_.get_options().workload, runner_.get_rate(),
                                              unlimited_seconds);
    run.foreground_task = std::move(task);
    runner_.execute_run(runner_.create_sources<StandardSource>(), run);
    PageChecker checker(runner_.get_graph());
    for (const auto& [list, start_time, neighbors] : scans_) {
      runner_.record_verdict(checker.check_page(
          {.list = list, .neighbors = neighbors, .is_last = true, .send_time = start_time}));
    }
  }

  // Returns the link count.
  size_t scan_list(ListId list, size_t cursor_count) {
    const Clock::time_point start_time = Clock::now();
    std::vector<std::future<std::vector<uint64_t>>> intervals;
    for (const std::string& cursor :
         graph_.get_scan_cursors(list.direction, list.vertex, cursor_count)) {
      const auto options = rotate_addresses(client_.get_options(), intervals.size());
      intervals.push_back(std::async(std::launch::async, [=] {
        client::Client client(options);
        return scan_neighbors(client, list, cursor);
      }));
    }
    for (const auto& interval : intervals) interval.wait();
    const double seconds = Seconds(Clock::now() - start_time).count();

    scans_.push_back({.list = list, .start_time = start_time});
    std::vector<uint64_t>& neighbors = scans_.back().neighbors;
    for (auto& interval : intervals) std::ranges::copy(interval.get(), back_inserter(neighbors));
    const std::string name = fmt::format(
        "scan_{}_{}_cursors", list.direction == Direction::In ? "in" : "out", cursor_count);
    runner_.get_report().metrics[name + "_seconds"] = seconds;
    runner_.get_report().metrics[name + "_links_per_second"] = neighbors.size() / seconds;
    return neighbors.size();
  }

 private:
  struct CompletedScan {
    ListId list;
    Clock::time_point start_time;
    std::vector<uint64_t> neighbors;
  };

  WorkloadRunner& runner_;
  client::Client client_;
  client::Graph graph_;
  std::vector<CompletedScan> scans_;
};

}  // namespace

void run_scan(WorkloadRunner& runner) {
  const GraphModel& model = runner.get_graph().model;
  std::vector<ListId> lists = get_extra_lists(model);
  if (lists.empty()) lists.push_back(model.get_main_hub_list());
  ListScanner scanner(runner);
  scanner.run_beside_standard_mix([&] {
    for (const ListId list : lists) {
      scanner.scan_list(list, 1);
      scanner.scan_list(list, runner.get_options().cursor_count);
    }
  });
}

void run_hub_growth(WorkloadRunner& runner) {
  ExpectedGraph& graph = runner.get_graph();
  const std::vector<ListId> lists = get_extra_lists(graph.model);
  if (lists.empty()) {
    throw std::invalid_argument("workload hub-growth requires --hub-followers or --following");
  }
  ListScanner scanner(runner);
  GenerateSummary summary;
  std::vector<size_t> link_counts;
  graph.extra_edges_loaded_time = Clock::time_point::max();
  scanner.run_beside_standard_mix([&] {
    summary = load_edges(graph.model.get_extra_edge_sets(), {}, runner.get_store(),
                         growth_connection_count);
    graph.extra_edges_loaded_time = Clock::now();
    for (const ListId list : lists) {
      link_counts.push_back(scanner.scan_list(list, runner.get_options().cursor_count));
    }
  });
  runner.get_report().metrics["growth_edges_per_second"] = summary.edge_count / summary.seconds;
  for (size_t index = 0; index < lists.size(); ++index) {
    runner.record_verdict(check_settled_degree(scanner.get_graph(), lists[index],
                                               link_counts[index], link_counts[index]));
  }
}

}  // namespace hivegraph::bench
