#include "bench/generator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/compile.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <vector>

#include "base/progress.h"
#include "bench/model/edge_properties.h"
#include "bulk/file.h"

namespace hivegraph::bench {
namespace {

constexpr uint64_t batch_size = 8192;
// One thread formats about 2M edges a second, which would limit a piped import.
constexpr size_t formatting_thread_count = 4;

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

  bool take_batch(std::vector<Edge>& edges) { return read_batch(next_index_++, edges); }

  // Returns false if `index` is past the last batch.
  bool read_batch(size_t index, std::vector<Edge>& edges) const {
    if (index >= batches_.size()) return false;
    const Batch& batch = batches_[index];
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

struct FormattedBatch {
  size_t edge_count = 0;  // Zero past the last batch.
  fmt::memory_buffer text;
};

FormattedBatch format_batch(const BatchQueue& queue, size_t index, bool has_properties) {
  std::vector<Edge> edges;
  queue.read_batch(index, edges);
  FormattedBatch batch;
  batch.edge_count = edges.size();
  for (const Edge& edge : edges) {
    fmt::format_to(fmt::appender(batch.text), FMT_COMPILE("{},{},{}"), edge.source, edge.target,
                   edge.time_ms);
    if (has_properties) batch.text.append(',' + create_properties(edge));
    batch.text.push_back('\n');
  }
  return batch;
}

}  // namespace

GenerateSummary load_edges(std::span<const EdgeSet> edge_sets, ClientIdentity client, Store& store,
                           size_t connection_count, bool sorts_edges) {
  BatchQueue queue(edge_sets, client, {});
  ProgressReporter progress("generate", "edges", queue.get_edge_count());
  if (const auto sink = sorts_edges
                            ? store.open_sorting_sink(connection_count, client.count, progress)
                            : nullptr) {
    for (std::vector<Edge> edges; queue.take_batch(edges);) sink->write_edges(edges);
    sink->finish();
    return {progress.get_count(), progress.get_elapsed_seconds()};
  }
  const auto write_batches = [&](const std::unique_ptr<EdgeSink>& sink) {
    // A failure stops the other threads too.
    const absl::Cleanup stop_others = [&] { queue.discard_batches(); };
    for (std::vector<Edge> edges; queue.take_batch(edges); progress.add_count(edges.size())) {
      sink->write_edges(edges);
    }
  };
  std::vector<std::future<void>> workers(connection_count);
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, write_batches, store.open_sink());
  }
  for (auto& worker : workers) worker.get();
  return {progress.get_count(), progress.get_elapsed_seconds()};
}

absl::StatusOr<GenerateSummary> write_edge_list(const GraphModel& model, ClientIdentity client,
                                                std::string_view type, const std::string& path) {
  const bool has_properties = model.get_options().has_properties;
  ASSIGN_OR_RETURN(const auto file, bulk::OutputFile::create(path, bulk::FileAccess::Umask));
  RETURN_IF_ERROR(
      file->write(has_properties ? "source,target,time,text\n" : "source,target,time\n"));
  BatchQueue queue(model.get_edge_sets(), client, type);
  ProgressReporter progress("generate", "edges", queue.get_edge_count());
  std::deque<std::future<FormattedBatch>> batches;
  for (size_t index = 0;; batches.pop_front()) {
    while (batches.size() < formatting_thread_count) {
      batches.push_back(
          std::async(std::launch::async, format_batch, std::cref(queue), index++, has_properties));
    }
    const FormattedBatch batch = batches.front().get();
    if (batch.edge_count == 0) break;
    RETURN_IF_ERROR(file->write({batch.text.data(), batch.text.size()}));
    progress.add_count(batch.edge_count);
  }
  RETURN_IF_ERROR(file->commit());
  return GenerateSummary{progress.get_count(), progress.get_elapsed_seconds()};
}

}  // namespace hivegraph::bench
