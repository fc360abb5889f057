#include <benchmark/benchmark.h>

#include <optional>
#include <set>

#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"
#include "storage/log.h"
#include "storage_benchmark/benchmark_support.h"

namespace hivegraph::storage {
namespace {

constexpr size_t appends_per_second = 6000;
constexpr size_t record_size_bytes = 3400;
constexpr size_t append_count = 5 * appends_per_second;
constexpr size_t retained_bytes = 16 * mebibyte;

// Appends 20 MB/s in an open loop.
void append_records(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto runtime = create_system_runtime({.reactor_count = 1}).value();
  const auto log = open_log(*runtime, {.directory = directory.get_path("log")}, [](auto) {
                     return absl::OkStatus();
                   }).value();
  Reactor& reactor = runtime->get_reactor(0);
  const std::string record(record_size_bytes, 'r');
  std::vector<Duration> latencies;
  std::set<LogPosition> synced_positions;
  double start_cpu_us = 0;

  const auto record_latency = [&](MonotonicTime start_time) {
    latencies.push_back(reactor.get_time() - start_time);
    const LogPosition position = log->get_durable_position();
    synced_positions.insert(position);
    log->release(reactor, position - std::min(position, retained_bytes));
    if (latencies.size() != append_count) return;
    state.counters["cpu_us_per_sync"] =
        (get_other_threads_cpu_us() - start_cpu_us) / synced_positions.size();
    runtime->request_stop(absl::OkStatus());
  };
  std::optional<MonotonicTime> due_time;
  const std::unique_ptr<Timer> timer = reactor.create_timer([&] {
    const MonotonicTime now = reactor.get_time();
    if (!due_time) start_cpu_us = get_other_threads_cpu_us();
    log->append(reactor, record, [&record_latency, now] { record_latency(now); });
    due_time = due_time.value_or(now) + Duration(1s) / int64_t{appends_per_second};
    timer->schedule_at(*due_time);
  });
  timer->schedule_after(0s);
  while (state.KeepRunningBatch(append_count)) check_ok(runtime->run());

  std::ranges::sort(latencies);
  state.counters["p50_us"] = latencies[append_count / 2] / 1us;
  state.counters["p99_us"] = latencies[append_count * 99 / 100] / 1us;
  state.counters["max_us"] = latencies.back() / 1us;
  state.counters["sync_count"] = synced_positions.size();
}
BENCHMARK(append_records)->Iterations(append_count)->MeasureProcessCPUTime();

}  // namespace
}  // namespace hivegraph::storage
