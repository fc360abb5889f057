#include "bench/workloads/workload_runner.h"

#include <algorithm>
#include <utility>

#include "base/progress.h"
#include "bench/driver/rate_search.h"

namespace hivegraph::bench {
namespace {

ClientIdentity create_identity(const BenchmarkOptions& options, WallTime start_time) {
  const std::vector<std::string> names = get_workload_names();
  const auto name = std::ranges::find(names, options.workload);
  return {.index = options.client.index,
          .count = options.client.count,
          .run_id = static_cast<uint64_t>(start_time.time_since_epoch().count()),
          .start_time = start_time,
          .workload_index = static_cast<size_t>(name - names.begin()),
          .workload_count = names.size()};
}

}  // namespace

WorkloadRunner::WorkloadRunner(Store& store, const BenchmarkOptions& options)
    : store_(store),
      options_(options),
      model_(options.graph),
      origin_wall_time_(options.start_unix_seconds
                            ? WallTime(convert_seconds(*options.start_unix_seconds))
                            : std::chrono::system_clock::now()),
      origin_time_(Clock::now() + (origin_wall_time_ - std::chrono::system_clock::now())),
      client_(create_identity(options, origin_wall_time_)),
      graph_(model_, store, client_, options.check_interval),
      report_{.workload = options.workload} {}

// The hot keys are reproducible on a newly loaded store, and differ in each later invocation.
SourceOptions WorkloadRunner::get_source_options(size_t thread_index) const {
  const uint64_t earlier_removal_count =
      graph_.planner.get_sequences().get_first_value(WriteSequences::removal_sequence) -
      client_.index;
  const uint64_t seed = hash_integer(earlier_removal_count, options_.graph.seed);
  return {.seed = hash_integer(thread_index * client_.count + client_.index, seed),
          .hot_key_seed = seed,
          .check_interval = options_.check_interval,
          .origin_time = origin_time_,
          .origin_unix_ms = static_cast<uint64_t>(origin_wall_time_.time_since_epoch() / 1ms)};
}

RunOptions WorkloadRunner::create_open_loop(std::string name, double rate,
                                            double duration_seconds) const {
  return {.name = std::move(name),
          .phases = {{rate, duration_seconds}},
          .warmup_seconds = options_.warmup_seconds,
          .separates_writes = options_.separates_writes,
          .is_pooled = options_.is_pooled,
          .connection_count = options_.connection_count,
          .tick = std::chrono::microseconds(options_.tick_us)};
}

RunOptions WorkloadRunner::create_closed_loop(std::string name, size_t pipeline_depth,
                                              double duration_seconds) const {
  return {.name = std::move(name),
          .phases = {{.duration_seconds = duration_seconds}},
          .pipeline_depth = pipeline_depth,
          .connection_count = options_.connection_count};
}

RunResult WorkloadRunner::execute_run(const Sources& sources, RunOptions run) {
  graph_.planner.reserve_writes(run.get_operation_count() +
                                run.phases.front().rate * run.warmup_seconds);
  for (RatePhase& phase : run.phases) phase.rate /= client_.count;
  if (options_.start_unix_seconds && report_.runs.empty()) run.start_time = origin_time_;
  report_.runs.push_back(run_load(store_, sources, run));
  print_message(format_summary(report_.runs.back()));
  if (const uint64_t count = graph_.planner.get_substitution_count(); count > 0) {
    report_.metrics["substituted_write_count"] = count;
  }
  try {
    graph_.planner.reserve_writes(0);
  } catch (const std::runtime_error& error) {
    // The reservation stays in force, which is safe, and the measurement is still valid.
    print_message(std::string("cannot release the unused write sequences: ") + error.what());
  }
  return report_.runs.back();
}

void WorkloadRunner::run_or_search(const Sources& sources) {
  if (options_.saturates) {
    RunOptions run = create_open_loop("saturation", get_rate(), options_.duration_seconds);
    run.pipeline_depth = options_.is_pooled ? 1 : options_.pipeline_depth;
    execute_run(sources, std::move(run));
    return;
  }
  if (!options_.searches_rate) {
    execute_run(sources,
                create_open_loop(options_.workload, get_rate(), options_.duration_seconds));
    return;
  }
  report_.metrics["max_rate"] = find_max_rate(get_rate(), [&](double rate, bool is_confirmation) {
    RunOptions run = is_confirmation
                         ? create_open_loop("confirmation", rate, options_.duration_seconds)
                         : create_open_loop("step", rate, options_.step_seconds);
    run.aborts_on_miss = true;
    return execute_run(sources, std::move(run));
  });
}

void WorkloadRunner::record_verdict(Verdict verdict) {
  if (!verdict.violation.empty()) print_message("wrong answer: " + verdict.violation);
  report_.runs.back().record_verdict(std::move(verdict));
}

}  // namespace hivegraph::bench
