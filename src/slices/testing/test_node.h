#pragma once

#include <memory>
#include <vector>

#include "simulated_runtime/simulation.h"
#include "slices/slice_store.h"
#include "slices/snapshot_stream.h"
#include "slices/testing/faulty_file_system.h"
#include "slices/testing/rows.h"

namespace hivegraph::slices::testing {

// Small limits, so that a few thousand rows have several slices, rewrites and evictions.
inline SliceStoreOptions create_small_options() {
  return {.memory_bytes = mebibyte,
          .max_slice_bytes = 64 * kibibyte,
          .min_delta_budget_bytes = 32 * kibibyte,
          .max_extra_chunk_count = 4};
}

// The stores of one simulated node. A call that waits returns Cancelled if the node stops
// meanwhile, and DeadlineExceeded if it makes no progress.
class TestNode {
 public:
  explicit TestNode(uint64_t seed, const SliceStoreOptions& store_options = create_small_options())
      : simulation(seed), options(store_options) {
    machine.disk.enable_directory_syncs();
    directory_options.file_system = &file_system;
  }
  ~TestNode() { stop_node(/*loses_power=*/false); }

  // With `crash_mutation_count`, the process crashes after that many disk mutations.
  absl::Status start_node(size_t reactor_count = 1,
                          std::optional<size_t> crash_mutation_count = {}) {
    runtime = std::make_unique<simulation::SimulatedRuntime>(machine, reactor_count);
    if (crash_mutation_count) {
      runtime->crash_after_disk_mutations(*crash_mutation_count, {.loses_unsynced_writes = false});
    }
    ASSIGN_OR_RETURN(directory, SliceDirectory::open(*runtime, directory_options));
    for (size_t index = 0; index < reactor_count; ++index) {
      stores.push_back(
          std::make_unique<SliceStore>(runtime->get_reactor(index), *directory, options));
    }
    return absl::OkStatus();
  }

  void stop_node(bool loses_power) {
    if (runtime) runtime->crash({.loses_unsynced_writes = false});
    stores.clear();
    directory = nullptr;
    runtime = nullptr;
    if (loses_power) machine.disk.lose_unsynced_writes();
  }

  absl::Status restart_node(size_t reactor_count = 1) {
    stop_node(/*loses_power=*/true);
    return start_node(reactor_count);
  }

  SliceStore& get_store() const { return *stores.front(); }
  bool is_stopped() const { return runtime->get_stop_reason().has_value(); }

  absl::Status wait_until(absl::FunctionRef<bool()> is_done) {
    if (!simulation.run_until([&] { return is_stopped() || is_done(); }, 600s)) {
      return absl::DeadlineExceededError("the store made no progress");
    }
    return is_stopped() ? absl::CancelledError("the node has stopped") : absl::OkStatus();
  }

  absl::Status wait_until_idle() {
    simulation.run_for(3s);
    return wait_until([&] { return std::ranges::all_of(stores, &SliceStore::is_idle); });
  }

  absl::Status run_task(Task<absl::Status> task) {
    const auto result = std::make_shared<std::optional<absl::Status>>();
    spawn_task(std::move(task), [result](absl::Status status) { *result = std::move(status); });
    const absl::Status status = wait_until([&] { return result->has_value(); });
    // A stopped node must not keep a coroutine that refers to the caller's variables.
    if (!status.ok()) runtime->crash({.loses_unsynced_writes = false});
    return result->value_or(status);
  }

  absl::Status write_checkpoint(uint64_t log_position = 0, size_t reactor_index = 0) {
    return run_task(
        stores[reactor_index]->write_checkpoint([=] { return CheckpointState{log_position}; }));
  }

  // Repeats `try_read` after each miss, until it returns true. Returns DataLoss after damage.
  absl::Status repeat_read(ShardRows& shard, absl::FunctionRef<bool()> try_read) {
    for (size_t attempt = 0; attempt < 10'000; ++attempt) {
      if (try_read()) return absl::OkStatus();
      if (shard.is_damaged()) return absl::DataLossError("the shard is damaged");
      // The read is repeated inside the callback, as a replica would, before any eviction.
      const auto state = std::make_shared<std::optional<bool>>();
      shard.wait_for_load([state, try_read] { *state = try_read(); });
      RETURN_IF_ERROR(wait_until([&] { return state->has_value(); }));
      if (**state) return absl::OkStatus();
    }
    return absl::DeadlineExceededError(fmt::format(
        "a read keeps missing, with {} slices and a cache of {} bytes, after {} openings and {} "
        "loads",
        shard.get_slice_count(), get_store().get_cache().get_capacity_bytes(),
        get_store().get_metrics().opened_slice_count, get_store().get_metrics().loaded_page_count));
  }

  // Resumes after each miss, so the rows need not fit in the cache.
  absl::StatusOr<RowList> scan_rows(ShardRows& shard, RowFamily family, KeyRange range,
                                    KeyOrder order = KeyOrder::Ascending, size_t limit = SIZE_MAX) {
    RowCollector collector(limit);
    RETURN_IF_ERROR(repeat_read(shard, [&] {
      if (!collector.rows.empty() && order == KeyOrder::Ascending) {
        range.start = collector.rows.back().first + '\0';
      } else if (!collector.rows.empty()) {
        range.end = collector.rows.back().first;
      }
      return shard.scan_rows(family, {range.start, range.end}, order, collector) !=
             ShardRows::ScanEnd::Missed;
    }));
    return std::move(collector.rows);
  }

  absl::StatusOr<RowList> scan_snapshot(const ShardImage& snapshot, RowFamily family,
                                        const KeyRange& range) {
    RowCollector collector;
    SliceScanner scanner = get_store().scan_snapshot(snapshot, family, range, WorkClass::Bulk);
    while (!scanner.is_done()) RETURN_IF_ERROR(run_task(scanner.scan_step(collector)));
    return std::move(collector.rows);
  }

  // Copies `snapshot` into the directory of `receiver`.
  absl::StatusOr<ShardImage> transfer_snapshot(const ShardImage& snapshot, TestNode& receiver,
                                               size_t piece_size_bytes = 16 * kibibyte) const {
    SnapshotEncoder encoder(*directory, snapshot, piece_size_bytes);
    SnapshotDecoder decoder(*receiver.directory);
    while (!encoder.is_done()) {
      ASSIGN_OR_RETURN(const std::string piece, encoder.read_piece());
      RETURN_IF_ERROR(decoder.add_piece(piece));
    }
    return decoder.take_image();
  }

  // Returns the paths of the directory's files whose names contain `text`.
  std::vector<std::string> list_paths(std::string_view text = "") const {
    std::vector<std::string> paths;
    const auto names = machine.disk.list_directory(directory_options.path);
    for (const std::string& name : names.value()) {
      if (name.find(text) != std::string::npos)
        paths.push_back(directory_options.path + "/" + name);
    }
    return paths;
  }

  // Changes a file in place, so open handles see it too.
  std::string& get_content(const std::string& path) const {
    return machine.disk.open_inode(path).value()->content;
  }

  uint64_t get_disk_bytes(std::string_view text = "") const {
    uint64_t size_bytes = 0;
    for (const std::string& path : list_paths(text)) size_bytes += get_content(path).size();
    return size_bytes;
  }

  simulation::Simulation simulation;
  simulation::Machine& machine = simulation.add_machine("node");
  FaultyFileSystem file_system{machine.disk};
  SliceStoreOptions options;
  SliceDirectoryOptions directory_options{.path = "/data/slices"};
  std::unique_ptr<simulation::SimulatedRuntime> runtime;
  std::unique_ptr<SliceDirectory> directory;
  std::vector<std::unique_ptr<SliceStore>> stores;
};

}  // namespace hivegraph::slices::testing
