#include "bulk/edge_loader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/numeric/int128.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "base/mix_bits.h"
#include "base/types.h"
#include "bulk/edge_sorter.h"
#include "hivegraph/bulk_writer.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

// 8,192 edges without properties.
constexpr size_t batch_size_bytes = 8192 * (sizeof(TimedEdge) + sizeof(uint32_t));
constexpr size_t max_queued_job_count = 4;
// A worker sorts this much in memory, and then needs one chunk of each run to merge them.
constexpr size_t run_size_bytes = 6 * mebibyte;
constexpr size_t max_run_count = 512;
constexpr size_t max_pass_count = 256;
// Reading this many takes long enough for the progress line to seem stuck.
constexpr uint64_t min_announced_edge_count = 5'000'000;
// Keeps the pages and the deltas of one pass well within the memory of the leaders.
constexpr uint64_t cluster_memory_bytes_per_pass_edge = 256;

// Returns the records whose edges are stored with their time.
std::vector<EdgeRecord> select_stored_versions(client::Client& client, const std::string& edge_type,
                                               std::span<const EdgeRecord> records) {
  const client::Graph graph(client, edge_type);
  std::vector<client::Command> commands;
  commands.reserve(records.size());
  for (const auto& [edge, properties] : records) {
    commands.push_back(graph.build_has_link_command(client::Direction::Out, edge.source,
                                                    edge.target, edge.time_ms));
  }
  const std::vector<client::Reply> replies = execute_all(client, commands);
  std::vector<EdgeRecord> selected;
  for (size_t index = 0; index < records.size(); ++index) {
    if (replies[index].get_integer() != 0) selected.push_back(records[index]);
  }
  return selected;
}

// Sends only the last record of each edge, because retries can reorder the commands.
void write_properties(client::Client& client, const std::string& edge_type,
                      std::vector<EdgeRecord> records, bool allows_future_times) {
  const client::Graph graph(client, edge_type);
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> written_edges;
  std::vector<client::Command> commands;
  std::ranges::reverse(records);
  for (const auto& [edge, properties] : records) {
    if (!written_edges.emplace(edge.source, edge.target).second) continue;
    client::AddOptions options{.properties = std::string(properties)};
    if (edge.time_ms != unspecified_time) options.time_ms = edge.time_ms;
    commands.push_back(graph.build_add_command(edge.source, edge.target, options));
    if (allows_future_times) commands.back().emplace_back("ALLOWFUTURE");
  }
  execute_all(client, commands);
  if (!commands.empty()) client.wait_for_unanswered_writes();
}

}  // namespace

struct EdgeLoader::Job {
  ByteBuffer records;
  std::optional<PassAssigner> passes;  // If present, the worker then writes all of its records.
};

// A bounded queue between the reading thread and one worker.
class EdgeLoader::JobQueue {
 public:
  // Returns false if the queue is closed.
  bool push(Job job) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_closed_ || jobs_.size() < max_queued_job_count; });
    if (!is_closed_) jobs_.push_back(std::move(job));
    changed_.notify_all();
    return !is_closed_;
  }

  // Returns nullopt once the queue is closed and empty.
  std::optional<Job> pop() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_closed_ || !jobs_.empty(); });
    if (jobs_.empty()) return std::nullopt;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    changed_.notify_all();
    return job;
  }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool is_closed_ = false;
};

// Loads the edges of one range of source hashes, and then helps the other workers.
class EdgeLoader::Worker {
 public:
  Worker(EdgeLoader& loader, client::Client& client)
      : loader_(loader), client_(client), writer_(client, loader.edge_type_) {
    if (loader.options_.allows_future_times) writer_.allow_future_times();
  }

  void run_jobs(JobQueue& queue) {
    while (std::optional<Job> job = queue.pop()) {
      if (loader_.pool_.is_cancelled()) return;
      for (ByteReader reader(job->records.view()); !reader.empty();) {
        sorter_.add_record(read_edge_record(reader));
      }
      if (job->passes) write_passes(*job->passes);
    }
    // Otherwise a delayed attempt could restore an edge that the caller removes next.
    client_.wait_for_unanswered_writes();
    loader_.created_count_ += writer_.get_created_count();
  }

 private:
  void write_passes(PassAssigner& assigner) {
    std::deque<SpillQueue> later_passes;
    while (later_passes.size() + 1 < assigner.get_pass_count()) later_passes.emplace_back(file_);
    sorter_.drain_records([&](const EdgeRecord& record) {
      const size_t pass_index = assigner.assign_pass(record.edge);
      if (pass_index == 0) return add_to_batch(record);
      later_passes[pass_index - 1].push_record(record);
      return true;
    });
    for (SpillQueue& pass : later_passes) {
      finish_pass();
      while (const std::optional<EdgeRecord> record = pass.pop_record()) {
        if (!add_to_batch(*record)) break;
      }
    }
    finish_pass();
  }

  void finish_pass() {
    batch_record_count_ = 0;
    for (std::optional<ByteBuffer> batch = std::move(batch_); batch;
         batch = loader_.pass_barrier_.wait_for_batch()) {
      if (!loader_.pool_.is_cancelled()) write_batch(*batch);
    }
  }

  // Returns false if another worker has failed.
  bool add_to_batch(const EdgeRecord& record) {
    if (loader_.pool_.is_cancelled()) return false;
    if (batch_.size() >= batch_size_bytes ||
        batch_record_count_ >= writer_.get_batch_edge_count()) {
      // Only the records of one edge need an order, and they are adjacent.
      const bool continues_edge =
          record.edge.source == last_edge_.source && record.edge.target == last_edge_.target;
      if (continues_edge || !loader_.pass_barrier_.offer_batch(batch_)) write_batch(batch_);
      batch_.clear();
      batch_record_count_ = 0;
    }
    append_edge_record(record, batch_);
    ++batch_record_count_;
    last_edge_ = record.edge;
    return true;
  }

  void write_batch(const ByteBuffer& batch) {
    std::vector<EdgeRecord> records_with_properties;
    const uint64_t previous_created_count = writer_.get_created_count();
    uint64_t record_count = 0;
    for (ByteReader reader(batch.view()); !reader.empty(); ++record_count) {
      const EdgeRecord record = read_edge_record(reader);
      writer_.add_edge(record.edge.source, record.edge.target, record.edge.time_ms);
      if (!record.properties.empty()) records_with_properties.push_back(record);
    }
    writer_.flush();
    const LoadOptions& options = loader_.options_;
    const std::string& edge_type = loader_.edge_type_;
    const bool are_all_new = writer_.get_created_count() - previous_created_count == record_count;
    if (options.repeated_edges == RepeatedEdges::KeepFirstVersion && !are_all_new) {
      records_with_properties = select_stored_versions(client_, edge_type, records_with_properties);
    }
    write_properties(client_, edge_type, std::move(records_with_properties),
                     options.allows_future_times);
    loader_.progress_.add_count(record_count);
  }

  EdgeLoader& loader_;
  client::Client& client_;
  client::BulkWriter writer_;
  SpillFile file_;
  EdgeSorter sorter_{file_, run_size_bytes};
  ByteBuffer batch_;
  size_t batch_record_count_ = 0;
  TimedEdge last_edge_;
};

EdgeLoader::EdgeLoader(ClientPool& pool, std::string edge_type, ProgressReporter& progress,
                       LoadOptions options)
    : pool_(pool),
      edge_type_(std::move(edge_type)),
      progress_(progress),
      options_(options),
      open_batches_(pool.size()),
      queues_(std::make_unique<JobQueue[]>(pool.size())),
      // At the minimum, no worker needs a file.
      max_buffered_bytes_(std::clamp<uint64_t>(read_spill_capacity_bytes(), run_size_bytes,
                                               pool.size() * max_run_count * run_size_bytes)),
      pass_barrier_(pool.size()) {
  thread_ = std::jthread([this] {
    status_ = pool_.run_workers([this](client::Client& client, size_t worker_index) {
      const absl::Cleanup unblock_others = [&] {
        queues_[worker_index].close();
        pass_barrier_.remove_worker();
      };
      Worker(*this, client).run_jobs(queues_[worker_index]);
      return absl::OkStatus();
    });
  });
}

EdgeLoader::~EdgeLoader() { stop_workers(); }

absl::Status EdgeLoader::add_edge(const EdgeRecord& record) {
  const size_t worker_index =
      absl::Uint128High64(absl::uint128(mix_bits(record.edge.source)) * pool_.size());
  ByteBuffer& batch = open_batches_[worker_index];
  append_edge_record(record, batch);
  planner_.add_edge(record.edge);
  buffered_bytes_ += get_encoded_size(record);
  if (buffered_bytes_ >= max_buffered_bytes_) return flush();
  if (planner_.get_edge_count() == min_announced_edge_count) {
    print_message(
        fmt::format("sorting the edges in {} before writing them", get_spill_directory()));
  }
  if (batch.size() < batch_size_bytes) return absl::OkStatus();
  return submit_job(worker_index, {.records = std::move(batch)});
}

size_t EdgeLoader::choose_pass_count() {
  // Such a load fits the smallest cluster.
  if (buffered_bytes_ < 2 * run_size_bytes) return 1;
  const uint64_t needed_bytes =
      planner_.get_edge_count() * options_.loader_count * cluster_memory_bytes_per_pass_edge;
  return std::min(1 + (needed_bytes / pool_.estimate_cluster_memory_bytes()), max_pass_count);
}

absl::Status EdgeLoader::flush() {
  if (buffered_bytes_ == 0) return absl::OkStatus();
  const PassAssigner passes = planner_.plan_passes(choose_pass_count());
  planner_ = {};
  buffered_bytes_ = 0;
  for (size_t worker_index = 0; worker_index < pool_.size(); ++worker_index) {
    RETURN_IF_ERROR(submit_job(worker_index, {std::move(open_batches_[worker_index]), passes}));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> EdgeLoader::finish() {
  RETURN_IF_ERROR(flush());
  stop_workers();
  RETURN_IF_ERROR(status_);
  return created_count_.load();
}

absl::Status EdgeLoader::submit_job(size_t worker_index, Job job) {
  if (queues_[worker_index].push(std::move(job))) return absl::OkStatus();
  stop_workers();
  return status_;
}

void EdgeLoader::stop_workers() {
  for (size_t index = 0; index < pool_.size(); ++index) queues_[index].close();
  if (thread_.joinable()) thread_.join();
}

}  // namespace hivegraph::bulk
