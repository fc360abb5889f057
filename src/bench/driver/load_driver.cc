#include "bench/driver/load_driver.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "bench/driver/driver_thread.h"

namespace hivegraph::bench {
namespace {

struct ResourceSample {
  std::optional<CpuSecondsByServer> server_cpu_seconds;
  Clock::time_point time = Clock::now();
  double driver_cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  double total_ticks = 0;
  double steal_ticks = 0;
};

ResourceSample sample_resources(Store& store) {
  ResourceSample sample{.server_cpu_seconds = store.read_cpu_seconds()};
  std::ifstream statistics("/proc/stat");
  std::string label;
  statistics >> label;
  constexpr int steal_column = 8;
  for (int column = 1; column <= steal_column && statistics >> sample.steal_ticks; ++column) {
    sample.total_ticks += sample.steal_ticks;
  }
  return sample;
}

std::optional<CpuSecondsByServer> compute_server_usage(const ResourceSample& first,
                                                       const ResourceSample& last, double scale) {
  if (!first.server_cpu_seconds || !last.server_cpu_seconds) return std::nullopt;
  CpuSecondsByServer usage;
  for (const auto& [server, first_seconds] : *first.server_cpu_seconds) {
    const auto entry = last.server_cpu_seconds->find(server);
    if (entry == last.server_cpu_seconds->end() || entry->second < first_seconds)
      return std::nullopt;
    usage[server] = scale * (entry->second - first_seconds);
  }
  return usage;
}

// A busy server delays a sample, so usage is scaled from the sampled interval to the run's.
void record_resources(const ResourceSample& first, const ResourceSample& last, RunResult& result) {
  const double scale = result.duration_seconds / Seconds(last.time - first.time).count();
  result.driver_cpu_seconds = scale * (last.driver_cpu_seconds - first.driver_cpu_seconds);
  result.cpu_seconds_by_server = compute_server_usage(first, last, scale);
  result.steal_percent = 100 * (last.steal_ticks - first.steal_ticks) /
                         std::max(1.0, last.total_ticks - first.total_ticks);
}

void wait_until(const auto& condition) {
  while (!condition()) std::this_thread::sleep_for(1ms);
}

// Starts the threads' schedule, and returns the run-wide measurements once they have finished.
RunResult supervise_run(Store& store, const RunOptions& options, RunState& state) {
  const auto has_finished = [&] { return state.finished_count == state.thread_count; };
  wait_until([&] { return state.ready_count == state.thread_count; });
  state.warmup_start_time = options.start_time.value_or(Clock::now() + 5ms);
  if (options.start_time && *options.start_time < Clock::now()) {
    throw std::runtime_error("--start-time passed before the connections were open");
  }
  state.start_time = state.warmup_start_time + convert_seconds(options.warmup_seconds);
  const Clock::time_point end_time =
      state.start_time + convert_seconds(options.get_duration_seconds());
  state.end_time = end_time;
  state.is_started = true;

  std::this_thread::sleep_until(state.start_time);
  const Seconds start_unix_time = std::chrono::system_clock::now().time_since_epoch();
  const ResourceSample first_sample = sample_resources(store);
  if (options.foreground_task) {
    options.foreground_task();
  } else {
    // With over 1% of all operations late, at least one class has a late p99.
    const double max_miss_count = 0.01 * options.get_operation_count();
    wait_until([&] {
      return Clock::now() >= end_time || has_finished() ||
             (options.aborts_on_miss && state.miss_count > max_miss_count);
    });
  }
  state.end_time = std::min(Clock::now(), end_time);
  RunResult result{.name = options.name,
                   .offered_rate = options.pipeline_depth > 0 ? 0
                                                              : options.get_operation_count() /
                                                                    options.get_duration_seconds(),
                   .start_unix_seconds = start_unix_time.count(),
                   .duration_seconds = Seconds(state.end_time.load() - state.start_time).count(),
                   .is_aborted = options.aborts_on_miss && state.end_time.load() < end_time};
  record_resources(first_sample, sample_resources(store), result);
  wait_until(has_finished);
  return result;
}

}  // namespace

double RunOptions::get_duration_seconds() const {
  double seconds = 0;
  for (const RatePhase& phase : phases) seconds += phase.duration_seconds;
  return seconds;
}

double RunOptions::get_operation_count() const {
  double count = 0;
  for (const RatePhase& phase : phases) count += phase.rate * phase.duration_seconds;
  return count;
}

RunResult run_load(Store& store, std::span<const std::unique_ptr<OperationSource>> sources,
                   const RunOptions& options) {
  RunState state{.thread_count = std::min(sources.size(), options.connection_count)};
  const auto created =
      create_system_runtime({.reactor_count = state.thread_count, .tls = store.get_tls_options()});
  if (!created.ok()) throw std::runtime_error(std::string(created.status().message()));
  SystemRuntime& runtime = **created;
  std::vector<std::unique_ptr<DriverThread>> threads(state.thread_count);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::make_unique<DriverThread>(runtime.get_reactor(index), store,
                                                    *sources[index], options, state);
  }

  RunResult result;
  {
    const std::jthread runtime_thread([&] {
      const absl::Status status = runtime.run();
      HIVEGRAPH_CHECK(status.ok(), "the driver's runtime stopped: {}", status.ToString());
    });
    const absl::Cleanup stop_runtime = [&] { runtime.request_stop(absl::OkStatus()); };
    result = supervise_run(store, options, state);
  }
  for (const auto& thread : threads) result.merge_from(thread->get_result());
  return result;
}

}  // namespace hivegraph::bench
