// Measures a SliceStore on a real reactor and disk, without Raft, a log or a network.
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <filesystem>
#include <fstream>

#include "base/mix_bits.h"
#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"
#include "slices/key_prefetcher.h"
#include "slices/slice_store.h"
#include "storage_benchmark/benchmark_support.h"
#include "storage_benchmark/slice_workload.h"

namespace hivegraph::slices::benchmark {
namespace {

using storage::check_ok;
using storage::get_cpu_us;

constexpr size_t page_limit = 101;
constexpr size_t steps_per_iteration = 200;
constexpr size_t hinted_step_count = 50;  // About 32 of them reach a leader.
constexpr size_t max_waiting_read_count = 64;
constexpr uint64_t operations_per_round = 100'000;
const std::string min_suffix(packed_suffix_size_bytes, '\0');
const std::string max_suffix(packed_suffix_size_bytes, '\xff');

struct Options {
  std::string scenario = "mix";
  std::string directory = ".";
  double scale = 1;
  size_t memory_mib = 618;
  bench::IdScheme id_scheme = bench::IdScheme::Random;
  bool has_stable_skew = false;
  bool omits_hints = false;
  double delta_ratio = 1.0 / 16;
  double warmup_millions = 10;
  double operation_millions = 10;
  uint64_t hub_link_count = 5'000'000;
  size_t key_bytes = 27;
  size_t value_bytes = 100;
};

double to_mebibytes(uint64_t size_bytes) { return static_cast<double>(size_bytes) / mebibyte; }

double get_elapsed_us() { return get_cpu_us(CLOCK_MONOTONIC); }

uint64_t measure_resident_bytes() {
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE);
}

class Benchmark {
 public:
  Benchmark(const Options& options, Reactor& reactor, SliceDirectory& directory, std::string path,
            const SliceStoreOptions& store_options)
      : options_(options),
        reactor_(reactor),
        directory_(directory),
        path_(std::move(path)),
        limits_(StoreLimits(store_options).slice),
        store_(reactor, directory, store_options) {}

  Task<> run_mix();
  Task<> run_hub();
  Task<> run_values();

 private:
  struct Totals {
    double reactor_cpu_us = 0;
    double step_cpu_us = 0;  // The part that reads and apply take, except repeated reads.
    double other_threads_cpu_us = 0;
    uint64_t mutation_count = 0;
    uint64_t peak_disk_bytes = 0;
    uint64_t peak_memory_bytes = 0;
    std::vector<float> pauses_us;  // The CPU time between two batches of steps.
  };

  Task<> save_if_due(bool is_forced = false);
  Task<> wait_until_idle();
  Task<> wait_for_admission();
  Task<> lead_shards(uint64_t first_index, uint64_t end_index);
  Task<Totals> run_operations(StepGenerator& generator, double million_count);
  void run_steps(std::span<const Step> steps, Totals& totals);
  void prefetch_steps(std::span<const Step> steps);
  void run_read(const Step& step);
  bool try_read(const Step& step);
  void print_mix(Totals totals, const StoreMetrics& before, uint64_t link_count);
  Task<> measure_first_pages(std::string label, Prefix prefix);
  uint64_t measure_disk_bytes() const;

  const Options& options_;
  Reactor& reactor_;
  SliceDirectory& directory_;
  const std::string path_;
  const SliceLimits limits_;
  SliceStore store_;
  std::vector<ShardRows*> shards_;
  std::vector<storage::MutationBatch> batches_{replica_count * shards_per_reactor};
  std::array<Step, 8> scans_{};
  size_t next_scan_index_ = 0;
  ByteBuffer output_;
  size_t waiting_read_count_ = 0;
  uint64_t page_count_ = 0;
  uint64_t paged_link_count_ = 0;
};

uint64_t Benchmark::measure_disk_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    std::error_code error;  // The store can delete a file meanwhile.
    const uint64_t file_bytes = entry.file_size(error);
    size_bytes += error ? 0 : file_bytes;
  }
  return size_bytes;
}

Task<> Benchmark::save_if_due(bool is_forced) {
  if (!is_forced && !store_.is_checkpoint_due()) co_return;
  check_ok(co_await store_.write_checkpoint([] { return CheckpointState{}; }));
}

// Yields to the reactor, and waits while the store is overloaded.
Task<> Benchmark::wait_for_admission() {
  do {
    if (store_.is_checkpoint_due()) spawn_task(save_if_due());
    store_.is_overloaded() ? co_await sleep_for(reactor_, 1ms) : co_await switch_to(reactor_);
  } while (store_.is_overloaded());
}

Task<> Benchmark::wait_until_idle() {
  do {
    co_await save_if_due();
    co_await sleep_for(reactor_, 2ms);
  } while (!store_.is_idle());
}

Task<> Benchmark::lead_shards(uint64_t first_index, uint64_t end_index) {
  const double start_us = get_elapsed_us();
  const double start_cpu_us = get_cpu_us();
  const StoreMetrics before = store_.get_metrics();
  uint64_t delta_bytes = 0;
  for (uint64_t index = first_index; index < end_index; ++index) {
    shards_[index]->set_role(ShardRole::Leader);
    delta_bytes += shards_[index]->estimate_size().delta_bytes;
  }
  co_await wait_until_idle();
  fmt::print(
      "leading {} shards: {:.0f} MiB of deltas indexed and {:.0f} MiB prefetched in {:.2f} s, "
      "{:.2f} s of reactor CPU\n",
      end_index - first_index, to_mebibytes(delta_bytes),
      to_mebibytes((store_.get_metrics().prefetched_page_count - before.prefetched_page_count) *
                   block_size_bytes),
      (get_elapsed_us() - start_us) / 1e6, (get_cpu_us() - start_cpu_us) / 1e6);
}

bool Benchmark::try_read(const Step& step) {
  ShardRows& shard = *shards_[step.shard_index];
  output_.clear();
  if (step.kind == Step::Kind::Observation) {
    // It looks for an edge index, and then reads the list, which has at most 256 links without one.
    Row index_row = step.row;
    index_row.prefix.back() = 0;
    return shard.read_rows({index_row.get_prefix(), min_suffix, max_suffix}, KeyOrder::Ascending, 1,
                           output_) &&
           shard.read_rows({step.row.get_prefix(), min_suffix, max_suffix}, KeyOrder::Ascending,
                           256, output_);
  }
  const std::string_view first_suffix(step.row.suffix.data(), step.row.suffix.size());
  const auto count = shard.read_rows({step.row.get_prefix(), first_suffix, max_suffix},
                                     KeyOrder::Ascending, page_limit, output_);
  if (!count) return false;
  ++page_count_;
  paged_link_count_ += *count;
  if (step.kind == Step::Kind::ContinuedPage && *count == page_limit) {
    Step& scan = scans_[(next_scan_index_ + scans_.size() - 1) % scans_.size()] = step;
    output_.view().copy(scan.row.suffix.data(), packed_suffix_size_bytes,
                        output_.size() - packed_suffix_size_bytes);
  }
  return true;
}

void Benchmark::run_read(const Step& step) {
  if (try_read(step)) return;
  HIVEGRAPH_CHECK(!shards_[step.shard_index]->is_damaged(), "a shard is damaged");
  ++waiting_read_count_;
  shards_[step.shard_index]->wait_for_load([this, step] {
    --waiting_read_count_;
    run_read(step);
  });
}

void Benchmark::prefetch_steps(std::span<const Step> steps) {
  if (options_.omits_hints) return;
  KeyPrefetcher prefetcher;
  for (const Step& step : steps) {
    if (step.shard_index >= shards_per_reactor) continue;
    const bool is_read = step.kind != Step::Kind::Put && step.kind != Step::Kind::Deletion;
    prefetcher.add_key(*shards_[step.shard_index],
                       is_read ? step.row.get_prefix() : step.row.get_key(), is_read);
  }
  prefetcher.prefetch_all_keys();
}

// Leaders apply once in each iteration, and followers once in about 50 ms of the real benchmark.
void Benchmark::run_steps(std::span<const Step> steps, Totals& totals) {
  absl::InlinedVector<uint8_t, steps_per_iteration> changed_shards;
  for (const Step& step : steps) {
    if (const size_t index = &step - steps.data(); index % hinted_step_count == 0) {
      prefetch_steps(steps.subspan(index, std::min(hinted_step_count, steps.size() - index)));
    }
    if (step.kind == Step::Kind::Put || step.kind == Step::Kind::Deletion) {
      storage::MutationBatch& batch = batches_[step.shard_index];
      const bool is_due = step.shard_index < shards_per_reactor
                              ? batch.empty()
                              : batch.get_bytes().size() > kibibyte;
      if (is_due) changed_shards.push_back(step.shard_index);
      batch.add_mutation(
          {RowFamily::Packed, step.kind == Step::Kind::Deletion, step.row.get_key()});
      ++totals.mutation_count;
    } else if (step.kind == Step::Kind::ContinuedPage) {
      const Step scan = std::exchange(scans_[next_scan_index_++ % scans_.size()], {});
      run_read(scan.kind == Step::Kind::ContinuedPage ? scan : step);
    } else {
      run_read(step);
    }
  }
  for (const uint8_t index : changed_shards) {
    shards_[index]->apply_batch(batches_[index]);
    batches_[index].clear();
  }
}

Task<Benchmark::Totals> Benchmark::run_operations(StepGenerator& generator, double million_count) {
  Totals totals;
  std::vector<Step> steps;
  const double other_start_us = storage::get_other_threads_cpu_us();
  for (uint64_t round = 0; static_cast<double>(round * operations_per_round) < million_count * 1e6;
       ++round) {
    steps.clear();
    generator.generate_steps(operations_per_round, steps);
    totals.peak_disk_bytes = std::max(totals.peak_disk_bytes, measure_disk_bytes());
    const double round_start_us = get_cpu_us();
    for (std::span remaining = steps; !remaining.empty();) {
      const size_t count = std::min(remaining.size(), steps_per_iteration);
      const double start_us = get_cpu_us();
      run_steps(remaining.first(count), totals);
      remaining = remaining.subspan(count);
      const double end_us = get_cpu_us();
      totals.step_cpu_us += end_us - start_us;
      if (store_.is_checkpoint_due()) spawn_task(save_if_due());
      co_await switch_to(reactor_);
      totals.pauses_us.push_back(static_cast<float>(get_cpu_us() - end_us));
      // The deployment benchmark runs ten times slower, so its background work does not lag.
      while (waiting_read_count_ > max_waiting_read_count || store_.get_backlog() > 0.05 ||
             store_.is_overloaded()) {
        if (store_.is_checkpoint_due()) spawn_task(save_if_due());
        co_await sleep_for(reactor_, waiting_read_count_ > max_waiting_read_count ? 100us : 2ms);
      }
      totals.peak_memory_bytes = std::max(totals.peak_memory_bytes, store_.get_memory_bytes());
    }
    totals.reactor_cpu_us += get_cpu_us() - round_start_us;
  }
  totals.other_threads_cpu_us = storage::get_other_threads_cpu_us() - other_start_us;
  co_return totals;
}

void Benchmark::print_mix(Totals totals, const StoreMetrics& before, uint64_t link_count) {
  const StoreMetrics& after = store_.get_metrics();
  const auto divide_increase = [&](uint64_t StoreMetrics::* field, double divisor) {
    return static_cast<double>(after.*field - before.*field) / divisor;
  };
  const double count = options_.operation_millions * 1e6;
  fmt::print(
      "CPU per operation: {:.3f} us = {:.3f} reads and apply + {:.3f} other reactor work + "
      "{:.3f} I/O threads\n",
      (totals.reactor_cpu_us + totals.other_threads_cpu_us) / count, totals.step_cpu_us / count,
      (totals.reactor_cpu_us - totals.step_cpu_us) / count, totals.other_threads_cpu_us / count);
  fmt::print(
      "per operation: {:.4f} loaded pages, {:.4f} misses, {:.2f} mutations; {:.1f} links per "
      "page\n",
      divide_increase(&StoreMetrics::loaded_page_count, count),
      divide_increase(&StoreMetrics::miss_count, count),
      static_cast<double>(totals.mutation_count) / count,
      static_cast<double>(paged_link_count_) / static_cast<double>(page_count_));
  const double write_count = static_cast<double>(totals.mutation_count) / 2;
  fmt::print(
      "bytes per edge write and replica: {:.0f} bases, {:.0f} deltas, {:.1f} manifests; {:.0f} "
      "rewrites, {:.0f} checkpoints, {:.0f} folds\n",
      divide_increase(&StoreMetrics::written_base_bytes, write_count),
      divide_increase(&StoreMetrics::written_delta_bytes, write_count),
      divide_increase(&StoreMetrics::written_manifest_bytes, write_count),
      divide_increase(&StoreMetrics::rewrite_count, 1),
      divide_increase(&StoreMetrics::checkpoint_count, 1),
      divide_increase(&StoreMetrics::folded_page_count, 1));
  fmt::print("peak disk use: {:.0f} MiB, {:.2f} times 32 B per edge and replica\n",
             to_mebibytes(totals.peak_disk_bytes),
             static_cast<double>(totals.peak_disk_bytes) / 16 / static_cast<double>(link_count));
  const StoreUsage& usage = store_.get_usage();
  fmt::print(
      "memory: peak {:.0f} MiB, process {:.0f}; now {:.0f} pages, {:.0f} indexed deltas, {:.0f} "
      "tables\n",
      to_mebibytes(totals.peak_memory_bytes), to_mebibytes(measure_resident_bytes()),
      to_mebibytes(store_.get_cache().get_used_bytes()), to_mebibytes(usage.indexed_delta_bytes),
      to_mebibytes(usage.open_bytes - usage.indexed_delta_bytes));
  std::ranges::sort(totals.pauses_us);
  const auto get_pause = [&](double quantile) {
    return totals.pauses_us[static_cast<size_t>(quantile *
                                                static_cast<double>(totals.pauses_us.size() - 1))];
  };
  fmt::print("reactor pauses: p99 {:.0f} us, p99.9 {:.0f} us, longest {:.0f} us\n", get_pause(0.99),
             get_pause(0.999), get_pause(1));
}

Task<> Benchmark::run_mix() {
  const bench::GraphModel model(
      {.scale = options_.scale, .is_deployment = true, .id_scheme = options_.id_scheme});
  uint64_t link_count = 0;
  uint64_t led_link_count = 0;
  uint64_t base_bytes = 0;
  for (const std::vector<bench::ListId>& lists : list_local_lists(model)) {
    auto image = build_shard(directory_, model, shards_.size(), lists, limits_, link_count);
    check_ok(image.status());
    base_bytes +=
        shards_.emplace_back(&store_.install_slices(*std::move(image)))->estimate_size().base_bytes;
    if (shards_.size() == shards_per_reactor) led_link_count = link_count;
  }
  fmt::print("{} links, of which {} are led, in {:.0f} MiB: {:.2f} B each\n", link_count,
             led_link_count, to_mebibytes(base_bytes),
             static_cast<double>(base_bytes) / static_cast<double>(link_count));
  co_await save_if_due(/*is_forced=*/true);
  co_await lead_shards(0, shards_per_reactor);

  StepGenerator generator(model, !options_.has_stable_skew);
  std::ignore = co_await run_operations(generator, options_.warmup_millions);
  const StoreMetrics before = store_.get_metrics();
  fmt::print("measuring\n");
  std::fflush(stdout);
  print_mix(co_await run_operations(generator, options_.operation_millions), before, link_count);
  std::fflush(stdout);
  // After the loss of one zone in three, the reactor leads half as many shards again.
  co_await lead_shards(shards_per_reactor, shards_per_reactor * 3 / 2);
}

Task<> Benchmark::measure_first_pages(std::string label, Prefix prefix) {
  constexpr size_t read_count = 2000;
  const storage::PackedRange range{{prefix.data(), prefix.size()}, min_suffix, max_suffix};
  const uint64_t rewrite_count = store_.get_metrics().rewrite_count;
  fmt::print("{:<34}", label);
  for (const KeyOrder order : {KeyOrder::Ascending, KeyOrder::Descending}) {
    std::vector<double> durations_us;
    while (durations_us.size() < read_count) {
      const double start_us = get_elapsed_us();
      output_.clear();
      while (!shards_[0]->read_rows(range, order, page_limit, output_)) {
        co_await await_callback(
            [&](auto on_done) { shards_[0]->wait_for_load(std::move(on_done)); });
      }
      durations_us.push_back(get_elapsed_us() - start_us);
      HIVEGRAPH_CHECK(output_.size() == page_limit * packed_suffix_size_bytes, "a page is short");
    }
    const double first_us = durations_us[0];
    std::ranges::sort(durations_us);
    fmt::print(" {}: first {:>7.0f} us, p50 {:>5.2f}, p99 {:>5.2f};",
               order == KeyOrder::Ascending ? "newest" : "oldest", first_us,
               durations_us[read_count / 2], durations_us[read_count * 99 / 100]);
  }
  for (const std::string_view name : {"first degree", "second"}) {
    const double start_us = get_elapsed_us();
    for (CountCursor cursor; !shards_[0]->continue_count(range, cursor);) {
      co_await await_callback([&](auto on_done) { shards_[0]->wait_for_load(std::move(on_done)); });
    }
    fmt::print(" {} {:.0f} us;", name, get_elapsed_us() - start_us);
  }
  fmt::print(" {:.0f} MiB of deltas, {} rewrites meanwhile\n",
             to_mebibytes(shards_[0]->estimate_size().delta_bytes),
             store_.get_metrics().rewrite_count - rewrite_count);
}

Task<> Benchmark::run_hub() {
  const uint64_t link_count = options_.hub_link_count;
  const auto get_row = [&](uint64_t index) {
    return create_row({bench::Direction::In, 1},
                      {bench::generated_end_time_ms - index * 30'000, mix_bits(index) >> 1});
  };
  const Prefix prefix = get_row(0).prefix;
  for (const std::string_view removed : {"newest", "oldest", "random"}) {
    ShardBuilder builder(directory_, {"g", "h"}, limits_);
    for (uint64_t index = 0; index < link_count; ++index) {
      check_ok(builder.add_row(RowFamily::Packed, get_row(index).get_key(), {}));
    }
    shards_ = {&store_.install_slices(builder.finish(ShardId{1}, {}, "").value())};
    shards_[0]->set_role(ShardRole::Leader);
    co_await wait_until_idle();
    co_await measure_first_pages("before", prefix);
    // The removals come as fast as the store admits them, which leaves the most deltas unfolded.
    storage::MutationBatch batch;
    const bench::ModularPermutation order(link_count);
    for (uint64_t step = 0; step < link_count / 10 * 9; ++step) {
      const uint64_t index = removed == "random"
                                 ? order.map_value(step)
                                 : (removed == "newest" ? step : link_count - 1 - step);
      if (step % 100 == 0) {
        shards_[0]->apply_batch(std::exchange(batch, {}));
        co_await wait_for_admission();
      }
      batch.delete_row(RowFamily::Packed, get_row(index).get_key());
    }
    shards_[0]->apply_batch(batch);
    co_await measure_first_pages(fmt::format("right after removing {} 90%", removed), prefix);
    co_await wait_until_idle();
    co_await save_if_due(/*is_forced=*/true);
    co_await wait_until_idle();
    co_await measure_first_pages(
        fmt::format("idle, {:.0f} MiB on disk", to_mebibytes(measure_disk_bytes())), prefix);
  }
}

// Writes 512 MiB of general rows in random order, and then reads them uniformly.
Task<> Benchmark::run_values() {
  const size_t row_bytes = options_.key_bytes + options_.value_bytes;
  const auto row_count = static_cast<uint64_t>(options_.scale * 512 * mebibyte) / row_bytes + 1;
  const std::string value(options_.value_bytes, 'v');
  // Groups of keys differ only in their last bytes, which makes fences as long as keys.
  std::string key(options_.key_bytes, 'k');
  const auto set_key = [&](uint64_t index) {
    store_value(key.data() + 1, mix_bits(mix_bits(index) % (row_count / 16 + 1)));
    store_value(key.data() + key.size() - sizeof(index), index);
  };
  ShardRows& shard = store_.create_shard(ShardId{1}, {}, {"k", "l"});
  shard.set_role(ShardRole::Leader);
  const uint64_t initial_bytes = measure_resident_bytes();
  uint64_t peak_bytes = initial_bytes;
  const uint64_t batch_count = 16 * kibibyte / row_bytes + 1;
  double start_us = get_cpu_us(CLOCK_PROCESS_CPUTIME_ID);
  storage::MutationBatch batch;
  for (uint64_t index = 0; index < row_count; ++index) {
    set_key(index);
    batch.put_row(RowFamily::General, key, value);
    if (index % batch_count != 0 && index + 1 < row_count) continue;
    shard.apply_batch(batch);
    batch.clear();
    co_await wait_for_admission();
    if (index % (64 * batch_count) == 0)
      peak_bytes = std::max(peak_bytes, measure_resident_bytes());
  }
  co_await wait_until_idle();
  const StoreMetrics before = store_.get_metrics();
  const auto count = static_cast<double>(row_count);
  const double data_bytes = count * static_cast<double>(row_bytes);
  fmt::print("put: {:.2f} us of CPU; {:.1f} times the rows written and {:.2f} times stored\n",
             (get_cpu_us(CLOCK_PROCESS_CPUTIME_ID) - start_us) / count,
             static_cast<double>(before.written_base_bytes + before.written_delta_bytes +
                                 before.written_manifest_bytes) /
                 data_bytes,
             static_cast<double>(measure_disk_bytes()) / data_bytes);

  constexpr uint64_t read_count = 20'000;
  start_us = get_cpu_us(CLOCK_PROCESS_CPUTIME_ID);
  for (uint64_t index = 0; index < read_count; ++index) {
    set_key(mix_bits(~index) % row_count);
    std::optional<std::string_view> found;
    while (!(found = shard.find_row(key))) {
      co_await await_callback([&](auto on_done) { shard.wait_for_load(std::move(on_done)); });
    }
    HIVEGRAPH_CHECK(found->size() == value.size(), "a value has {} bytes", found->size());
    if (index % 256 == 0) peak_bytes = std::max(peak_bytes, measure_resident_bytes());
  }
  const StoreMetrics& after = store_.get_metrics();
  fmt::print(
      "get, one at a time: {:.2f} us of CPU, {:.2f} loaded pages, {:.2f} opened slices\n",
      (get_cpu_us(CLOCK_PROCESS_CPUTIME_ID) - start_us) / read_count,
      static_cast<double>(after.loaded_page_count - before.loaded_page_count) / read_count,
      static_cast<double>(after.opened_slice_count - before.opened_slice_count) / read_count);
  fmt::print("the process grew by at most {:.0f} MiB\n", to_mebibytes(peak_bytes - initial_bytes));
}

const std::map<std::string, Task<> (Benchmark::*)()> scenarios{
    {"mix", &Benchmark::run_mix}, {"hub", &Benchmark::run_hub}, {"values", &Benchmark::run_values}};

absl::Status run_benchmark(const Options& options) {
  const TemporaryDirectory parent(options.directory);
  ASSIGN_OR_RETURN(const auto runtime, create_system_runtime({}));
  const std::string path = parent.get_path("slices");
  ASSIGN_OR_RETURN(const auto directory, SliceDirectory::open(*runtime, {.path = path}));
  SliceStoreOptions store_options{
      .memory_bytes =
          static_cast<size_t>(static_cast<double>(options.memory_mib * mebibyte) * options.scale),
      .delta_ratio = options.delta_ratio,
      .prefault_executor =
          &runtime->create_executor("prefault", 1, Runtime::JobPriority::Background)};
  if (store_options.memory_bytes < 128 * mebibyte) store_options.prefault_executor = nullptr;
  Reactor& reactor = runtime->get_reactor(0);
  Benchmark benchmark(options, reactor, *directory, path, store_options);
  reactor.post([&] {
    spawn_task((benchmark.*scenarios.at(options.scenario))(),
               [&] { runtime->request_stop(absl::OkStatus()); });
  });
  return runtime->run();
}

}  // namespace
}  // namespace hivegraph::slices::benchmark

int main(int argument_count, char** arguments) {
  using hivegraph::bench::IdScheme;
  hivegraph::slices::benchmark::Options options;
  CLI::App application("Measures the slice store on one reactor.");
  application.option_defaults()->always_capture_default();
  application
      .add_option("scenario", options.scenario,
                  "The deployment mix, the purge of a hub, or general rows")
      ->check(CLI::IsMember(&hivegraph::slices::benchmark::scenarios));
  application.add_option("--directory", options.directory, "For the data, up to 2.5 GB at scale 1")
      ->check(CLI::ExistingDirectory);
  application.add_option("--scale", options.scale, "Multiplies the graph and the memory")
      ->check(CLI::Range(0.01, 100.0));
  application.add_option("--memory-mib", options.memory_mib, "Of the store at scale 1")
      ->check(CLI::Range(32, 1 << 20));
  application.add_option("--ids", options.id_scheme, "The scheme of vertex IDs")
      ->transform(CLI::CheckedTransformer(
          std::map<std::string, IdScheme>{{"random", IdScheme::Random},
                                          {"dense", IdScheme::Dense},
                                          {"time", IdScheme::TimeOrdered}}));
  application.add_flag("--stable-skew", options.has_stable_skew, "The hot keys do not rotate");
  application.add_flag("--no-hints", options.omits_hints, "Uses no KeyPrefetcher");
  application.add_option("--delta-ratio", options.delta_ratio)->check(CLI::Range(0.001, 1.0));
  application.add_option("--warmup", options.warmup_millions, "Millions of operations");
  application.add_option("--operations", options.operation_millions, "Millions of operations")
      ->check(CLI::Range(0.1, 1e6));
  application.add_option("--hub-links", options.hub_link_count)->check(CLI::Range(10'000, 1 << 30));
  application.add_option("--key-bytes", options.key_bytes)->check(CLI::Range(17, 4096));
  application.add_option("--value-bytes", options.value_bytes)->check(CLI::Range(1, 1 << 20));
  CLI11_PARSE(application, argument_count, arguments);
  hivegraph::storage::check_ok(hivegraph::slices::benchmark::run_benchmark(options));
}
