#include "bulk/edge_loader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "base/types.h"
#include "hivegraph/bulk_writer.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

// 8,192 edges without properties.
constexpr size_t batch_size_bytes = 8192 * (sizeof(TimedEdge) + sizeof(uint32_t));
constexpr size_t max_queued_batch_count = 2;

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

// A bounded queue between the reading thread and one worker.
class EdgeLoader::BatchQueue {
 public:
  // Returns false if the queue is closed.
  bool push(ByteBuffer batch) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_closed_ || batches_.size() < max_queued_batch_count; });
    if (!is_closed_) batches_.push_back(std::move(batch));
    changed_.notify_all();
    return !is_closed_;
  }

  // Returns nullopt once the queue is closed and empty.
  std::optional<ByteBuffer> pop() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_closed_ || !batches_.empty(); });
    if (batches_.empty()) return std::nullopt;
    ByteBuffer batch = std::move(batches_.front());
    batches_.pop_front();
    changed_.notify_all();
    return batch;
  }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<ByteBuffer> batches_;
  bool is_closed_ = false;
};

EdgeLoader::EdgeLoader(ClientPool& pool, std::string edge_type, ProgressReporter& progress,
                       LoadOptions options)
    : pool_(pool),
      edge_type_(std::move(edge_type)),
      progress_(progress),
      options_(options),
      open_batches_(pool.size()),
      queues_(std::make_unique<BatchQueue[]>(pool.size())) {
  thread_ = std::jthread([this] {
    status_ = pool_.run_workers([this](client::Client& client, size_t worker_index) {
      const absl::Cleanup close_queue = [&] { queues_[worker_index].close(); };
      write_batches(client, queues_[worker_index]);
      return absl::OkStatus();
    });
  });
}

EdgeLoader::~EdgeLoader() { stop_workers(); }

absl::Status EdgeLoader::add_edge(const EdgeRecord& record) {
  const size_t worker_index = absl::HashOf(record.edge.source, record.edge.target) % pool_.size();
  append_edge_record(record, open_batches_[worker_index]);
  if (open_batches_[worker_index].size() < batch_size_bytes) return absl::OkStatus();
  return submit_batch(worker_index);
}

absl::Status EdgeLoader::flush() {
  for (size_t worker_index = 0; worker_index < pool_.size(); ++worker_index) {
    if (!open_batches_[worker_index].empty()) RETURN_IF_ERROR(submit_batch(worker_index));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> EdgeLoader::finish() {
  RETURN_IF_ERROR(flush());
  stop_workers();
  RETURN_IF_ERROR(status_);
  return created_count_.load();
}

absl::Status EdgeLoader::submit_batch(size_t worker_index) {
  if (queues_[worker_index].push(std::move(open_batches_[worker_index]))) return absl::OkStatus();
  stop_workers();
  return status_;
}

void EdgeLoader::write_batches(client::Client& client, BatchQueue& queue) {
  client::BulkWriter writer(client, edge_type_);
  if (options_.allows_future_times) writer.allow_future_times();
  while (const std::optional<ByteBuffer> batch = queue.pop()) {
    if (pool_.is_cancelled()) return;
    std::vector<EdgeRecord> records_with_properties;
    const uint64_t previous_created_count = writer.get_created_count();
    uint64_t record_count = 0;
    for (ByteReader reader(batch->view()); !reader.empty(); ++record_count) {
      const EdgeRecord record = read_edge_record(reader);
      writer.add_edge(record.edge.source, record.edge.target, record.edge.time_ms);
      if (!record.properties.empty()) records_with_properties.push_back(record);
    }
    writer.flush();
    const bool are_all_new = writer.get_created_count() - previous_created_count == record_count;
    if (options_.repeated_edges == RepeatedEdges::KeepFirstVersion && !are_all_new) {
      records_with_properties = select_stored_versions(client, edge_type_, records_with_properties);
    }
    write_properties(client, edge_type_, std::move(records_with_properties),
                     options_.allows_future_times);
    progress_.add_count(record_count);
  }
  // Otherwise a delayed attempt could restore an edge that the caller removes next.
  client.wait_for_unanswered_writes();
  created_count_ += writer.get_created_count();
}

void EdgeLoader::stop_workers() {
  for (size_t index = 0; index < pool_.size(); ++index) queues_[index].close();
  if (thread_.joinable()) thread_.join();
}

}  // namespace hivegraph::bulk
