// ROCKSDB_OPTIONS in the environment overrides the engine's settings.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <random>
#include <thread>

#include "runtime/temporary_directory.h"
#include "storage/rocksdb_engine.h"
#include "storage_benchmark/benchmark_support.h"

namespace hivegraph::storage {
namespace {

constexpr size_t key_count = 3'000'000;
constexpr size_t keys_per_batch = 200'000;
constexpr size_t reads_per_batch = 8000;
constexpr Duration batch_interval = 400ms;

// Writes one in every `mean_gap` keys.
void commit_batch(Engine& engine, std::span<const BenchmarkKey> keys, size_t mean_gap,
                  std::minstd_rand& random) {
  const std::string value(400, 'v');
  const auto batch = engine.create_batch();
  for (size_t index = 0; index < keys.size(); index += 1 + (random() % (2 * mean_gap - 1))) {
    check_ok(batch->put(keys[index].view(), {value.data(), get_value_size(index)}));
  }
  check_ok(batch->commit());
}

void read_random_keys(Engine& engine, std::span<const BenchmarkKey> keys,
                      std::minstd_rand& random) {
  std::array<std::string_view, 32> group;
  for (size_t count = 0; count < reads_per_batch; count += group.size()) {
    for (std::string_view& key : group) key = keys[random() % keys.size()].view();
    check_ok(engine.get_values(group, [](std::string_view, std::string_view value) {
      HIVEGRAPH_CHECK(!value.empty(), "a stored key is absent");
      return true;
    }));
  }
}

// The CPU column is the whole process's time for each written key, compaction and reads included.
void commit_checkpoints(benchmark::State& state) {
  std::vector<BenchmarkKey> keys(key_count);
  for (size_t index = 0; index < key_count; ++index) keys[index] = BenchmarkKey(index);
  std::ranges::sort(keys, {}, &BenchmarkKey::view);
  const TemporaryDirectory directory;
  const char* overrides = std::getenv("ROCKSDB_OPTIONS");
  const auto engine = open_rocksdb_engine({.directory = directory.get_path("engine"),
                                           .option_overrides = overrides ? overrides : ""})
                          .value();
  std::minstd_rand random;
  commit_batch(*engine, keys, 1, random);

  double write_us = 0;
  double read_us = 0;
  uint64_t max_disk_size_bytes = 0;
  auto next_batch_time = std::chrono::steady_clock::now();
  while (state.KeepRunningBatch(keys_per_batch)) {
    const double start_us = get_cpu_us();
    commit_batch(*engine, keys, key_count / keys_per_batch, random);
    const double commit_us = get_cpu_us();
    read_random_keys(*engine, keys, random);
    write_us += commit_us - start_us;
    read_us += get_cpu_us() - commit_us;
    max_disk_size_bytes = std::max(max_disk_size_bytes, engine->get_statistics().disk_size_bytes);
    std::this_thread::sleep_until(next_batch_time += batch_interval);
  }
  const EngineStatistics statistics = engine->get_statistics();
  state.counters["write_us"] = write_us / state.iterations();
  state.counters["compaction_us"] = get_other_threads_cpu_us() / state.iterations();
  state.counters["read_us"] = read_us / state.iterations() * keys_per_batch / reads_per_batch;
  state.counters["rewrite_ratio"] =
      static_cast<double>(statistics.compacted_bytes) / statistics.committed_bytes;
  state.counters["max_disk_bytes"] = max_disk_size_bytes;
}
BENCHMARK(commit_checkpoints)->Iterations(60 * keys_per_batch)->MeasureProcessCPUTime();

}  // namespace
}  // namespace hivegraph::storage
