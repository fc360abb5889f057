#include "bench/generator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/compile.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/progress.h"
#include "bulk/file.h"

namespace hivegraph::bench {
namespace {

constexpr uint64_t batch_size = 8192;

// Divides one client's partition into batches, which several threads may take.
class BatchQueue {
 public:
  // An empty `type` selects every type.
  BatchQueue(std::span<const EdgeSet> edge_sets, ClientIdentity client, std::string_view type) {
    uint64_t batch_index = 0;
    for (const EdgeSet& edge_set : edge_sets) {
      if (!type.empty() && get_type_name(edge_set.get_type()) != type) continue;
      for (uint64_t offset = 0; offset < edge_set.get_edge_count(); offset += batch_size) {
        if (batch_index++ % client.count != client.index) continue;
        const uint64_t count = std::min(batch_size, edge_set.get_edge_count() - offset);
        batches_.push_back({&edge_set, offset, count});
        edge_count_ += count;
      }
    }
  }

  uint64_t get_edge_count() const { return edge_count_; }
  void discard_batches() { next_index_ = batches_.size(); }

  bool take_batch(std::string_view& type, std::vector<Edge>& edges) {
    const size_t index = next_index_++;
    if (index >= batches_.size()) return false;
    const Batch& batch = batches_[index];
    type = get_type_name(batch.edge_set->get_type());
    edges.resize(batch.count);
    for (uint64_t offset = batch.offset; Edge & edge : edges) {
      edge = batch.edge_set->get_edge(offset++);
    }
    return true;
  }

 private:
  struct Batch {
    const EdgeSet* edge_set;
    uint64_t offset;
    uint64_t count;
  };

  std::vector<Batch> batches_;
  uint64_t edge_count_ = 0;
  std::atomic<size_t> next_index_ = 0;
};

}  // namespace

GenerateSummary load_edges(std::span<const EdgeSet> edge_sets, ClientIdentity client, Store& store,
                           size_t connection_count) {
  BatchQueue queue(edge_sets, client, {});
  ProgressReporter progress("generate", "edges", queue.get_edge_count());
  const auto write_batches = [&](const std::unique_ptr<EdgeSink>& sink) {
    // A failure stops the other threads too.
    const absl::Cleanup stop_others = [&] { queue.discard_batches(); };
    std::vector<Edge> edges;
    for (std::string_view type; queue.take_batch(type, edges); progress.add_count(edges.size())) {
      sink->write_edges(type, edges);
    }
  };
  std::vector<std::future<void>> workers(connection_count);
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, write_batches, store.open_sink());
  }
  for (auto& worker : workers) worker.get();
  return {progress.get_count(), progress.get_elapsed_seconds()};
}

absl::StatusOr<GenerateSummary> write_edge_list(std::span<const EdgeSet> edge_sets,
                                                ClientIdentity client, std::string_view type,
                                                const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, bulk::OutputFile::create(path, bulk::FileAccess::Umask));
  RETURN_IF_ERROR(file->write("source,target,time\n"));
  BatchQueue queue(edge_sets, client, type);
  ProgressReporter progress("generate", "edges", queue.get_edge_count());
  for (std::vector<Edge> edges; queue.take_batch(type, edges); progress.add_count(edges.size())) {
    fmt::memory_buffer text;
    for (const Edge& edge : edges) {
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{}\n"), edge.source, edge.target,
                     edge.time_ms);
    }
    RETURN_IF_ERROR(file->write({text.data(), text.size()}));
  }
  RETURN_IF_ERROR(file->commit());
  return GenerateSummary{progress.get_count(), progress.get_elapsed_seconds()};
}

}  // namespace hivegraph::bench
