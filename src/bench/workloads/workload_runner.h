// The services that every named workload uses.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/benchmark.h"
#include "bench/driver/load_driver.h"
#include "bench/workloads/graph_source.h"

namespace hivegraph::bench {

using Sources = std::vector<std::unique_ptr<OperationSource>>;

// The duration of a run that its operation count or its foreground task ends.
inline constexpr double unlimited_seconds = 86'400;

class WorkloadRunner {
 public:
  WorkloadRunner(Store& store, const BenchmarkOptions& options);

  Store& get_store() const { return store_; }
  const BenchmarkOptions& get_options() const { return options_; }
  ExpectedGraph& get_graph() { return graph_; }
  Report& get_report() { return report_; }
  double get_rate() const { return options_.rate.value_or(20'000); }
  // Returns a different seed in every call and invocation, for data that must be new.
  uint64_t create_seed() { return hash_integer(seed_count_++, client_.run_id); }

  // One for each thread, constructed from the graph, its SourceOptions and `arguments`.
  template <typename Source>
  Sources create_sources(auto&... arguments) {
    Sources sources(options_.thread_count);
    for (size_t index = 0; index < sources.size(); ++index) {
      sources[index] = std::make_unique<Source>(graph_, get_source_options(index), arguments...);
    }
    return sources;
  }

  RunOptions create_open_loop(std::string name, double rate, double duration_seconds) const;
  RunOptions create_closed_loop(std::string name, size_t pipeline_depth,
                                double duration_seconds) const;

  // Runs this client's share of the rates, and appends the result to the report.
  RunResult execute_run(const Sources& sources, RunOptions run);
  // Runs at the given rate or in a closed loop, or searches from that rate.
  void run_or_search(const Sources& sources);
  // Adds the verdict of a check outside the load driver to the last run.
  void record_verdict(Verdict verdict);

 private:
  SourceOptions get_source_options(size_t thread_index) const;

  Store& store_;
  const BenchmarkOptions& options_;
  GraphModel model_;
  WallTime origin_wall_time_;
  Clock::time_point origin_time_;
  ClientIdentity client_;
  ExpectedGraph graph_;
  uint64_t seed_count_ = 0;
  Report report_;
};

}  // namespace hivegraph::bench
