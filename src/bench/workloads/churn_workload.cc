// First-page latency of a new hub before and after most of its followers are removed.
#include <algorithm>

#include "bench/generator.h"
#include "bench/workloads/list_reader.h"
#include "bench/workloads/script.h"
#include "bench/workloads/workloads.h"

namespace hivegraph::bench {
namespace {

constexpr uint64_t toggled_follower_count = 1000;

class ChurnedHub {
 public:
  ChurnedHub(WorkloadRunner& runner, std::string name)
      : runner_(runner),
        name_(std::move(name)),
        model_({.seed = runner.create_seed(),
                .scale = GraphOptions::min_scale,
                .hub_follower_count = runner.get_options().edge_count}),
        list_(model_.get_extra_hub_list()),
        client_(runner.get_options().connection),
        graph_(client_, std::string(workload_edge_type)) {
    load_edges(model_.get_extra_edge_sets(), {}, runner.get_store(), /*connection_count=*/8);
    LinkIterator iterator(model_, list_);
    while (const auto link = iterator.read_link()) followers_.push_back(link->link.neighbor);
    initial_p50_ms_ = measure_pages("before").get_percentile_ms(50);
  }

  // `is_kept` receives a follower's position in the list, newest first.
  void remove_followers(const std::function<bool(uint64_t position)>& is_kept) {
    std::vector<uint64_t> kept;
    std::vector<uint64_t> removed;
    for (size_t position = 0; position < followers_.size(); ++position) {
      (is_kept(position) ? kept : removed).push_back(followers_[position]);
    }
    followers_ = std::move(kept);
    const auto build_removal = [&](uint64_t index) {
      return graph_.build_remove_command(removed[index], list_.vertex);
    };
    run_script(runner_, {build_removal, expect_integer(1), removed.size()},
               runner_.create_closed_loop(name_ + " removal", runner_.get_options().pipeline_depth,
                                          unlimited_seconds));
    compare_with_start();
  }

  void toggle_followers() {
    std::vector<client::Command> adds;
    std::vector<client::Command> removals;
    for (uint64_t index = 0; index < toggled_follower_count; ++index) {
      const uint64_t follower = model_.get_ids().get_id(GraphModel::first_unused_index + index);
      adds.push_back(graph_.build_add_command(follower, list_.vertex));
      removals.push_back(graph_.build_remove_command(follower, list_.vertex));
    }
    uint64_t write_count = 0;
    uint64_t applied_count = 0;
    measure_pages("during", [&] {
      const auto end_time = Clock::now() + convert_seconds(runner_.get_options().duration_seconds);
      while (Clock::now() < end_time) {
        for (const auto* commands : {&adds, &removals}) {
          write_count += commands->size();
          for (const auto& reply :
               client_.execute_pipeline(*commands, client::Retry::IfNotApplied)) {
            applied_count += reply.get_integer();
          }
        }
      }
    });
    runner_.get_report().metrics[name_ + "_write_count"] = write_count;
    runner_.record_verdict({true, applied_count == write_count ? "" : "a write returned 0"});
    compare_with_start();
  }

 private:
  Histogram measure_pages(const std::string& stage, std::function<void()> task = nullptr) {
    const bool is_toggling = task != nullptr;
    const auto build_page = [&](uint64_t) {
      return client::Command{"EDGE.PAGE", std::string(workload_edge_type), "IN",
                             std::to_string(list_.vertex)};
    };
    const auto is_right_page = [&](uint64_t, const client::Reply& reply) {
      std::vector<uint64_t> neighbors = decode_neighbors(reply);
      if (neighbors.size() != std::min(page_limit, followers_.size())) return false;
      std::erase_if(neighbors, [&](uint64_t id) {
        return is_toggling && model_.get_ids().get_index(id) - GraphModel::first_unused_index <
                                  toggled_follower_count;
      });
      return std::equal(neighbors.begin(), neighbors.end(), followers_.begin());
    };
    RunOptions run = runner_.create_open_loop(
        name_ + " " + stage, runner_.get_rate(),
        is_toggling ? unlimited_seconds : runner_.get_options().step_seconds);
    run.warmup_seconds = 0;
    run.tick = 0us;
    run.foreground_task = std::move(task);
    return run_script(runner_, {build_page, is_right_page}, run).merge_classes();
  }

  void compare_with_start() {
    const Histogram pages = measure_pages("after");
    auto& metrics = runner_.get_report().metrics;
    metrics[name_ + "_p50_ratio"] = pages.get_percentile_ms(50) / initial_p50_ms_;
    metrics[name_ + "_p99_ms"] = pages.get_percentile_ms(99);
    const bool is_right = scan_neighbors(client_, list_) == followers_;
    runner_.record_verdict({true, is_right ? "" : "a scan differs from the remaining followers"});
    runner_.record_verdict(
        check_settled_degree(graph_, list_, followers_.size(), followers_.size()));
  }

  WorkloadRunner& runner_;
  std::string name_;
  GraphModel model_;
  ListId list_;
  client::Client client_;
  client::Graph graph_;
  std::vector<uint64_t> followers_;  // Newest first.
  double initial_p50_ms_ = 0;
};

}  // namespace

void run_churn(WorkloadRunner& runner) {
  const uint64_t count = runner.get_options().edge_count;
  ChurnedHub(runner, "newest").remove_followers([&](uint64_t position) {
    return position >= count - count / 10;
  });
  ChurnedHub(runner, "oldest").remove_followers([&](uint64_t position) {
    return position < count / 10;
  });
  ChurnedHub(runner, "random").remove_followers([](uint64_t position) {
    return hash_integer(position, 0) % 10 == 0;
  });
  ChurnedHub(runner, "toggle").toggle_followers();
}

}  // namespace hivegraph::bench
