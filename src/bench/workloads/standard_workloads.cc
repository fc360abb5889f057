// The workloads that send the standard mix at different rates.
#include <cmath>

#include "bench/workloads/standard_source.h"
#include "bench/workloads/workloads.h"

namespace hivegraph::bench {

void run_standard(WorkloadRunner& runner) {
  runner.run_or_search(runner.create_sources<StandardSource>());
}

void run_unloaded(WorkloadRunner& runner) {
  const BenchmarkOptions& options = runner.get_options();
  RunOptions run =
      runner.create_open_loop("unloaded", options.rate.value_or(500), options.duration_seconds);
  run.tick = 0us;
  RunResult result = runner.execute_run(runner.create_sources<StandardSource>(), run);
  runner.get_report().metrics = {
      {"page_p50_ms", result.get_class(OperationClass::PageOut).get_percentile_ms(50)},
      {"write_p50_ms", result.get_class(OperationClass::Add).get_percentile_ms(50)}};
}

// The rate option is the capacity.
void run_overload(WorkloadRunner& runner) {
  constexpr size_t start_second = 3;
  constexpr size_t recovery_window_seconds = 10;
  const double capacity = runner.get_rate();
  const double overload_seconds = std::ceil(runner.get_options().duration_seconds);
  RunOptions run = runner.create_open_loop("overload", 0.6 * capacity, start_second);
  run.phases.push_back({3 * capacity, overload_seconds});
  run.phases.push_back({0.6 * capacity, recovery_window_seconds});
  RunResult result = runner.execute_run(runner.create_sources<StandardSource>(), run);

  const size_t end_second = start_second + static_cast<size_t>(overload_seconds);
  double completed_count = 0;
  for (size_t index = start_second; index < end_second; ++index) {
    completed_count += result.get_second(index).completed_count;
  }
  double recovery_seconds = 0;
  for (size_t offset = 0; offset < recovery_window_seconds; ++offset) {
    const TimelineSecond& second = result.get_second(end_second + offset);
    for (const Histogram* histogram : {&second.reads, &second.writes}) {
      if (histogram->get_percentile_ms(99) >= latency_target_ms) recovery_seconds = offset + 1;
    }
  }
  if (recovery_seconds == recovery_window_seconds) recovery_seconds = INFINITY;
  runner.get_report().metrics = {
      {"overload_percent_of_capacity",
       100 * completed_count * runner.get_options().client.count / (overload_seconds * capacity)},
      {"recovery_seconds", recovery_seconds}};
}

}  // namespace hivegraph::bench
