#include <benchmark/benchmark.h>

#include <sys/resource.h>

#include <random>

#include "simulated_runtime/simulation.h"
#include "storage/cache.h"
#include "storage_benchmark/benchmark_support.h"

namespace hivegraph::storage {
namespace {

constexpr size_t key_count = 3'000'000;
constexpr size_t keys_per_iteration = 32;

class DiscardingBatch final : public BatchWriter {
 public:
  absl::Status put(std::string_view /*key*/, std::string_view value) override {
    last_value_ = value;
    return absl::OkStatus();
  }
  absl::Status patch(std::string_view key, std::string_view patch) override {
    return put(key, patch);
  }
  absl::Status delete_range(const KeyRange& /*range*/) override { return absl::OkStatus(); }
  absl::Status commit() override { return absl::OkStatus(); }

 private:
  std::string last_value_;
};

struct CacheFixture {
  Cache& fill_cache() {
    for (size_t index = 0; index < key_count; ++index) {
      cache.put(BenchmarkKey(index).view(), std::string(get_value_size(index), 'v'));
    }
    cache.begin_checkpoint();
    cache.finish_checkpoint();
    return cache;
  }

  size_t capacity_bytes;

  simulation::Simulation simulation{1};
  simulation::SimulatedRuntime runtime{simulation.add_machine("node")};
  std::unique_ptr<Engine> engine = *open_memory_engine(runtime.get_file_system(), "engine");
  Executor& executor = runtime.create_executor("load", 1, Runtime::JobPriority::Foreground);
  Cache cache{runtime, runtime.get_reactor(0), *engine, executor, capacity_bytes, [] {}};
};

Cache& get_filled_cache() {
  static CacheFixture fixture{2048 * mebibyte};
  static Cache& cache = fixture.fill_cache();
  return cache;
}

// Visits uniformly random keys in groups, which are prefetched if the argument is nonzero.
void visit_random_keys(benchmark::State& state, auto visit) {
  Cache& cache = get_filled_cache();
  std::minstd_rand random;
  std::array<BenchmarkKey, keys_per_iteration> keys;
  std::array<std::string_view, keys_per_iteration> views;
  std::ranges::transform(keys, views.begin(), &BenchmarkKey::view);
  while (state.KeepRunningBatch(keys_per_iteration)) {
    for (BenchmarkKey& key : keys) key = BenchmarkKey(random() % key_count);
    if (state.range(0) != 0) cache.prefetch(views);
    for (const std::string_view key : views) visit(cache, key);
  }
}

void find_and_copy(benchmark::State& state) {
  std::string copy;
  visit_random_keys(state, [&](Cache& cache, std::string_view key) {
    benchmark::DoNotOptimize(copy = *cache.find(key, 0));
  });
}
BENCHMARK(find_and_copy)->ArgName("prefetch")->DenseRange(0, 1);

void sort_checkpoint(benchmark::State& state) {
  constexpr size_t dirty_count = 300'000;
  Cache& cache = get_filled_cache();
  for (size_t index = 0; index < dirty_count; ++index) {
    const size_t key_index = index * 104'729 % key_count;
    cache.splice(BenchmarkKey(key_index).view(), {0, 1, "w"});
  }
  const DirtySet& dirty_set = cache.begin_checkpoint();
  DiscardingBatch batch;
  while (state.KeepRunningBatch(dirty_count)) check_ok(dirty_set.write_to(batch));
  cache.finish_checkpoint();
}
BENCHMARK(sort_checkpoint);

void find_and_append(benchmark::State& state) {
  visit_random_keys(state, [](Cache& cache, std::string_view key) {
    cache.splice(key, Splice(cache.find(key, 0)->size(), 0, "fourteen bytes"));
  });
}
BENCHMARK(find_and_append)->ArgName("prefetch")->DenseRange(0, 1)->Iterations(key_count);

// Grows random values from empty, as an import does, which fragments the heap. An evicted value
// returns at its previous size. Run it alone: it reports the process's peak resident memory.
void grow_with_eviction(benchmark::State& state) {
  CacheFixture fixture{256 * mebibyte};
  Cache& cache = fixture.cache;
  std::minstd_rand random;
  std::vector<uint8_t> link_counts(key_count);
  const std::string links(14 * UINT8_MAX, 'l');
  std::vector<double> maintenance_us;
  while (state.KeepRunningBatch(256)) {
    for (int count = 0; count < 256; ++count) {
      const size_t index = random() % key_count;
      cache.put(BenchmarkKey(index).view(), {links.data(), size_t{14} * ++link_counts[index]});
    }
    const double start_us = get_cpu_us();
    if (cache.get_statistics().dirty_bytes > fixture.capacity_bytes / 4) {
      if (cache.get_statistics().checkpoint_bytes > 0) cache.finish_checkpoint();
      cache.begin_checkpoint();
    }
    fixture.simulation.run_for(100us);
    maintenance_us.push_back(get_cpu_us() - start_us);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["resident_mib"] = usage.ru_maxrss / 1024.0;
  std::ranges::sort(maintenance_us);
  state.counters["maintenance_p999_us"] = maintenance_us[maintenance_us.size() * 999 / 1000];
  state.counters["maintenance_max_us"] = maintenance_us.back();
}
BENCHMARK(grow_with_eviction)->Iterations(12 * key_count);

}  // namespace
}  // namespace hivegraph::storage
