#include "bench/generator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/compile.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/progress.h"
#include "bench/model/edge_properties.h"
#include "bulk/file.h"
#include "bulk/task_pipeline.h"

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
  size_t get_batch_count() const { return batches_.size(); }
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

// Calls `convert` for each batch on up to `thread_count` threads, and passes the results to
// `consume` in order.
template <typename Convert, typename Consume>
absl::Status convert_batches(const BatchQueue& queue, size_t thread_count,
                             ProgressReporter& progress, Convert convert, Consume consume) {
  const auto convert_batch = [&](size_t index) {
    std::vector<Edge> edges;
    queue.read_batch(index, edges);
    progress.add_count(edges.size());
    return convert(edges);
  };
  bulk::TaskPipeline<decltype(convert_batch(0))> results(thread_count);
  for (size_t index = 0;;) {
    for (; !results.is_full() && index < queue.get_batch_count(); ++index) {
      results.add_task([&convert_batch, index] { return convert_batch(index); });
    }
    if (results.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(consume(results.take_result()));
  }
}

fmt::memory_buffer format_edges(const std::vector<Edge>& edges, bool has_properties) {
  fmt::memory_buffer text;
  for (const Edge& edge : edges) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{}"), edge.source, edge.target,
                   edge.time_ms);
    if (has_properties) text.append(',' + create_properties(edge));
    text.push_back('\n');
  }
  return text;
}

ByteBuffer encode_edges(const std::vector<Edge>& edges, bool has_properties) {
  ByteBuffer records;
  records.reserve(edges.size() * bulk::get_encoded_size({}));
  for (const Edge& edge : edges) {
    bulk::append_edge_record(
        {{edge.source, edge.target, edge.time_ms}, has_properties ? create_properties(edge) : ""},
        records);
  }
  return records;
}

// Clients with other graph options must not share a run, because their edges could overlap.
std::string create_run_name(const GraphModel& model) {
  uint64_t hash = model.get_options().has_properties ? 1 : 0;
  for (const EdgeSet& edge_set : model.get_edge_sets()) {
    hash = hash_integer(edge_set.get_edge(0).source, hash_integer(edge_set.get_edge_count(), hash));
  }
  return fmt::format("generate {:016x}", hash_integer(model.get_options().seed, hash));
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

absl::StatusOr<GenerateSummary> load_edges_in_bulk(const GraphModel& model, ClientIdentity client,
                                                   const bulk::BulkResources& resources,
                                                   bulk::ClientPool& pool) {
  const auto start_time = std::chrono::steady_clock::now();
  const bool has_properties = model.get_options().has_properties;
  const std::vector<std::string> type_names = get_type_names();
  GenerateSummary summary;
  const auto read_records = [&](size_t type_index, bulk::RecordConsumer consume) {
    const BatchQueue queue(model.get_edge_sets(), client, type_names[type_index]);
    summary.edge_count += queue.get_edge_count();
    ProgressReporter progress("generate " + type_names[type_index], "edges",
                              queue.get_edge_count());
    return convert_batches(
        queue, resources.get_thread_count(), progress,
        [&](const std::vector<Edge>& edges) { return encode_edges(edges, has_properties); },
        [&](const ByteBuffer& records) {
          for (ByteReader reader(records.view()); !reader.empty();) {
            consume(bulk::read_edge_record(reader));
          }
          return absl::OkStatus();
        });
  };
  const bulk::BulkOptions options{.run_name = create_run_name(model),
                                  .partition = {client.index, client.count},
                                  .input = bulk::BulkInput::Disjoint,
                                  .resources = resources};
  ASSIGN_OR_RETURN(const bulk::BulkSummary bulk_summary,
                   bulk::load_in_bulk(pool, type_names, options, read_records));
  summary.awaits_other_clients = !bulk_summary.is_complete;
  summary.seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  return summary;
}

std::vector<std::string> get_type_names() {
  std::vector<std::string> names;
  names.reserve(edge_types.size());
  for (const EdgeType type : edge_types) names.emplace_back(get_type_name(type));
  return names;
}

absl::StatusOr<GenerateSummary> write_edge_list(const GraphModel& model, ClientIdentity client,
                                                std::string_view type, const std::string& path) {
  const bool has_properties = model.get_options().has_properties;
  ASSIGN_OR_RETURN(const auto file, bulk::OutputFile::create(path, bulk::FileAccess::Umask));
  RETURN_IF_ERROR(
      file->write(has_properties ? "source,target,time,text\n" : "source,target,time\n"));
  BatchQueue queue(model.get_edge_sets(), client, type);
  ProgressReporter progress("generate", "edges", queue.get_edge_count());
  RETURN_IF_ERROR(convert_batches(
      queue, formatting_thread_count, progress,
      [&](const std::vector<Edge>& edges) { return format_edges(edges, has_properties); },
      [&](const fmt::memory_buffer& text) { return file->write({text.data(), text.size()}); }));
  RETURN_IF_ERROR(file->commit());
  return GenerateSummary{progress.get_count(), progress.get_elapsed_seconds()};
}

}  // namespace hivegraph::bench
