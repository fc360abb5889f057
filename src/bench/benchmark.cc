#include "bench/benchmark.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "bench/workloads/workloads.h"

namespace hivegraph::bench {
namespace {

struct WorkloadSpec {
  std::string_view name;
  void (*run)(WorkloadRunner&);
  bool supports_search = false;
  bool supports_several_clients = false;
};

constexpr WorkloadSpec workloads[] = {
    {"standard", run_standard, true, true},
    {"hot-hub", run_hot_hub, true, true},
    {"overload", run_overload, false, true},
    {"unloaded", run_unloaded},
    {"hub-growth", run_hub_growth},
    {"scan", run_scan},
    {"churn", run_churn},
    {"add-load", run_add_load},
    {"commands", run_commands},
};

void validate_options(const Store& store, const BenchmarkOptions& options,
                      const WorkloadSpec& workload) {
  const auto require = [](bool condition, const std::string& message) {
    if (!condition) throw std::invalid_argument(message);
  };
  require(!options.searches_rate || workload.supports_search,
          fmt::format("--search does not apply to workload {}", workload.name));
  require(!options.saturates || workload.supports_search,
          fmt::format("--saturate does not apply to workload {}", workload.name));
  const bool is_portable = workload.run == run_standard || workload.run == run_overload ||
                           workload.run == run_unloaded ||
                           (workload.run == run_hot_hub && options.hot_lookup_share == 0);
  require(is_portable || store.supports_raw_commands(),
          "this store runs only standard, overload, unloaded, and hot-hub with --lookup-share 0");
  if (options.client.count == 1) return;
  require(workload.supports_several_clients,
          fmt::format("--client-count must be 1 for workload {}", workload.name));
  require(!options.searches_rate, "--client-count must be 1 with --search");
  require(options.start_unix_seconds.has_value(), "--client-count above 1 requires --start-time");
}

}  // namespace

std::vector<std::string> get_workload_names() {
  std::vector<std::string> names;
  for (const WorkloadSpec& workload : workloads) names.emplace_back(workload.name);
  return names;
}

Report run_benchmark(Store& store, const BenchmarkOptions& options) {
  const auto* workload = std::ranges::find(workloads, options.workload, &WorkloadSpec::name);
  HIVEGRAPH_CHECK(workload != std::end(workloads), "unknown workload {}", options.workload);
  validate_options(store, options, *workload);
  WorkloadRunner runner(store, options);
  workload->run(runner);
  return runner.get_report();
}

}  // namespace hivegraph::bench
