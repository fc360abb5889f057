#include "bulk/loading/bulk_loader.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/mix_bits.h"
#include "base/progress.h"
#include "bulk/loading/batch_sender.h"
#include "bulk/loading/bulk_run.h"
#include "bulk/loading/row_encoder.h"

namespace hivegraph::bulk {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t memory_bytes_per_thread = 64 * mebibyte;
// For the program, the blocks that are being parsed, and the batches in flight.
constexpr uint64_t reserved_memory_bytes = 64 * mebibyte;
constexpr size_t max_thread_count = 16;

// Of all types together. They take 1.9 MB of the 2 MiB that a command may have.
constexpr size_t max_sample_count = 80'000;
constexpr uint64_t min_edges_per_sample = 500;
// Partition 0 gets this long to plan, and a second more for each `planned_edges_per_second`.
constexpr std::chrono::seconds min_plan_timeout{10};
constexpr uint64_t planned_edges_per_second = 10'000'000;
// The shards that a smaller load needs split while it runs.
constexpr uint64_t min_awaited_plan_edge_count = 2'000'000;
constexpr std::chrono::seconds plan_progress_timeout{30};
constexpr std::chrono::milliseconds plan_interval{50};
// A phase of a smaller load is too short to announce.
constexpr uint64_t min_announced_edge_count = 5'000'000;

size_t get_sort_size_bytes(const BulkResources& resources) {
  return std::min<uint64_t>(resources.memory_bytes / (16 * resources.get_thread_count()),
                            64 * mebibyte);
}

// Depends on the order of the records, because that decides among duplicates.
uint64_t update_fingerprint(uint64_t fingerprint, const EdgeRecord& record) {
  const auto& [edge, properties] = record;
  uint64_t hash = mix_bits(mix_bits(mix_bits(edge.source) + edge.target) + edge.time_ms);
  if (!properties.empty()) hash = XXH3_64bits_withSeed(properties.data(), properties.size(), hash);
  return mix_bits(fingerprint + hash + 1);
}

class BulkLoader {
 public:
  BulkLoader(ClientPool& pool, const BulkOptions& options)
      : pool_(pool), options_(options), file_(options.resources.get_buffer_size_bytes()) {}

  absl::StatusOr<BulkSummary> load_types(const std::vector<std::string>& edge_types,
                                         RecordProducer read_records) try {
    for (const std::string& edge_type : edge_types) {
      runs_.emplace_back(pool_.get_control_client(), edge_type, options_.run_name,
                         options_.partition, options_.input != BulkInput::Overlapping);
    }
    for (BulkRun& run : runs_) RETURN_IF_ERROR(run.wait_until_checked());
    for (size_t index = 0; index < runs_.size(); ++index) {
      RETURN_IF_ERROR(encode_type(index, read_records));
    }
    may_abort_ = false;
    RETURN_IF_ERROR(prepare_shards());
    announce_phase("sending the rows");
    std::vector<StoredBatch> batches;
    for (EncodedEdges& edges : encoded_types_) {
      std::ranges::move(edges.batches, std::back_inserter(batches));
    }
    send_batches(pool_, runs_, file_, std::move(batches), options_.partition,
                 options_.resources.connection_count);
    return finish_runs();
  } catch (const std::exception& error) {
    return absl::AbortedError(error.what());
  }

  // Leaves no type unavailable after an error in the input, unless another process could need its
  // run. Returns `error` with what the user can do about the runs that remain.
  absl::Status handle_failure(const absl::Status& error) {
    std::vector<std::string> active_types;
    for (const BulkRun& run : runs_) {
      if (!run.get_status().is_active() || run.get_status().state == RunState::Aborting) continue;
      if (!may_abort_ || !run.is_exclusive() || !try_abort(run)) {
        active_types.push_back(run.get_edge_type());
      }
    }
    if (active_types.empty()) return error;
    return {error.code(),
            fmt::format("{}\nAn unfinished bulk load keeps its edge types ({}) unavailable. Repeat "
                        "the commands that started it to complete it, or cancel it with `hivegraph "
                        "import --bulk --abort --type TYPE`",
                        std::string(error.message()), fmt::join(active_types, ", "))};
  }

 private:
  bool try_abort(const BulkRun& run) {
    try {
      abort_bulk_load(pool_.get_control_client(), run.get_edge_type());
      return true;
    } catch (const client::Error&) {
      return false;  // The caller reports the first error, and that the run remains.
    }
  }

  void announce_phase(std::string_view description) const {
    if (record_count_ < min_announced_edge_count) return;
    const std::chrono::duration<double> elapsed = Clock::now() - start_time_;
    print_message(fmt::format("{} after {:.1f} s", description, elapsed.count()));
  }

  // The processes of a shared input all register it as that of partition 0.
  absl::Status register_input(BulkRun& run, uint64_t fingerprint) {
    const bool is_shared = options_.input == BulkInput::Shared;
    absl::Status status = run.register_input(is_shared ? 0 : options_.partition.index, fingerprint);
    if (!absl::IsFailedPrecondition(status)) return status;
    may_abort_ = false;  // Another process has joined the run.
    if (!is_shared || options_.partition.count == 1 || !run.get_status().is_active()) return status;
    return {status.code(), fmt::format("{}; every partition needs the same files, unless all of "
                                       "them have --separate-inputs",
                                       std::string(status.message()))};
  }

  absl::Status encode_type(size_t type_index, RecordProducer read_records) {
    BulkRun& run = runs_[type_index];
    const Partition partition = options_.partition;
    const bool is_shared = options_.input == BulkInput::Shared;
    RowEncoder encoder(file_, {.type_index = type_index,
                               .repeated_edges = options_.repeated_edges,
                               .thread_count = options_.resources.get_thread_count(),
                               .sort_size_bytes = get_sort_size_bytes(options_.resources),
                               .min_sample_interval = min_edges_per_sample / partition.count,
                               .max_sample_count = max_sample_count});
    uint64_t fingerprint = 0;
    RETURN_IF_ERROR(read_records(type_index, [&](const EdgeRecord& record) {
      fingerprint = update_fingerprint(fingerprint, record);
      if (!run.needs_rows()) return;
      if (is_shared && !is_source_in_partition(record.edge.source, partition)) return;
      encoder.add_record(record);
      ++record_count_;
    }));
    RETURN_IF_ERROR(register_input(run, fingerprint));
    announce_phase(fmt::format("sorting the {} edges", run.get_edge_type()));
    encoded_types_.push_back(encoder.encode_rows(run.get_start_time_ms()));
    return absl::OkStatus();
  }

  // A load is correct without a plan, but its shards would split and move while they are filled.
  absl::Status prepare_shards() {
    if (options_.partition.index == 0) {
      announce_phase("splitting the shards");
      plan_shards();
      return absl::OkStatus();
    }
    const uint64_t edge_count = record_count_ * options_.partition.count;
    if (edge_count < min_awaited_plan_edge_count) return absl::OkStatus();
    announce_phase("waiting for partition 0 to split the shards");
    const Clock::time_point deadline = Clock::now() + min_plan_timeout +
                                       std::chrono::seconds(edge_count / planned_edges_per_second);
    for (BulkRun& run : runs_) {
      if (run.needs_rows()) RETURN_IF_ERROR(run.wait_until_planned(deadline));
    }
    return absl::OkStatus();
  }

  client::Command build_plan_command() const {
    uint64_t edge_count = 0;
    for (const EncodedEdges& edges : encoded_types_) edge_count += edges.edge_count;
    const uint64_t min_interval = 1 + (edge_count / max_sample_count);
    client::Command command = {"BULK.PLAN"};
    for (size_t type_index = 0; type_index < runs_.size(); ++type_index) {
      if (!runs_[type_index].needs_rows() || runs_[type_index].get_status().is_planned) continue;
      const EncodedEdges& edges = encoded_types_[type_index];
      const uint64_t interval = std::max(min_interval, edges.sample_interval);
      std::string packed_edges;
      for (uint64_t rank = interval; rank <= edges.sample.size() * edges.sample_interval;
           rank += interval) {
        TimedEdge edge = edges.sample[(rank - 1) / edges.sample_interval];
        if (options_.has_clustered_sources) {
          edge.source = mix_bits(edge.source) + (rank / interval % options_.partition.count);
        }
        packed_edges += view_bytes(edge);
      }
      const uint64_t weight = interval * options_.partition.count;
      command.insert(command.end(),
                     {runs_[type_index].get_edge_type(), std::to_string(weight), packed_edges});
    }
    return command;
  }

  // Each reply is the number of splits that remain.
  void plan_shards() {
    const client::Command command = build_plan_command();
    if (command.size() == 1) return;
    int64_t min_split_count = INT64_MAX;
    for (Clock::time_point progress_time = Clock::now();
         Clock::now() - progress_time < plan_progress_timeout;) {
      const int64_t split_count =
          pool_.get_control_client().execute(command, client::Retry::Always).get_integer();
      if (split_count == 0) return;
      if (split_count < min_split_count) progress_time = Clock::now();
      min_split_count = std::min(min_split_count, split_count);
      std::this_thread::sleep_for(plan_interval);
    }
  }

  absl::StatusOr<BulkSummary> finish_runs() {
    for (BulkRun& run : runs_) run.finish_partition();
    announce_phase("sent all rows");
    BulkSummary summary;
    for (BulkRun& run : runs_) {
      RETURN_IF_ERROR(run.wait_until_complete());
      summary.is_complete &= run.get_status().state == RunState::Complete;
      summary.edge_count += run.get_status().edge_count;
    }
    return summary;
  }

  ClientPool& pool_;
  const BulkOptions& options_;
  const Clock::time_point start_time_ = Clock::now();
  SpillFile file_;
  std::deque<BulkRun> runs_;
  std::vector<EncodedEdges> encoded_types_;  // In the order of `runs_`.
  uint64_t record_count_ = 0;
  bool may_abort_ = true;  // An abort would lose no work.
};

}  // namespace

size_t BulkResources::get_thread_count() const {
  return std::clamp<size_t>(std::min<size_t>(memory_bytes / memory_bytes_per_thread, cpu_count), 1,
                            max_thread_count);
}

uint64_t BulkResources::get_buffer_size_bytes() const {
  const uint64_t thread_bytes = RowEncoder::bucket_memory_bytes + (3 * get_sort_size_bytes(*this));
  const uint64_t used_bytes = reserved_memory_bytes + (get_thread_count() * thread_bytes);
  // The rest is for the allocator's fragmentation.
  return (memory_bytes - std::min(memory_bytes, used_bytes)) / 8 * 7;
}

absl::StatusOr<BulkSummary> load_in_bulk(ClientPool& pool,
                                         const std::vector<std::string>& edge_types,
                                         const BulkOptions& options, RecordProducer read_records) {
  BulkLoader loader(pool, options);
  absl::StatusOr<BulkSummary> summary = loader.load_types(edge_types, read_records);
  return summary.ok() ? summary : loader.handle_failure(summary.status());
}

bool abort_bulk_load(client::Client& client, const std::string& edge_type) {
  const RunStatus previous_status = execute_run_command(client, "STATUS", {edge_type});
  if (!previous_status.is_active()) return false;
  const RunStatus status = wait_for_status(
      client, edge_type, execute_run_command(client, "ABORT", {edge_type}),
      [&](const RunStatus& current_status) {
        return !current_status.is_active() || current_status.token != previous_status.token;
      });
  return status.state != RunState::Complete;
}

bool is_source_in_partition(uint64_t source, Partition partition) {
  return partition.count == 1 || mix_bits(source) % partition.count == partition.index;
}

}  // namespace hivegraph::bulk
