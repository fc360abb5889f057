#include "bulk/loading/row_encoder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <future>

#include "bulk/edge_sorter.h"
#include "graph/bulk/row_batch.h"

namespace hivegraph::bulk {
namespace {

using graph::Direction;
using graph::Link;
using graph::VertexId;

constexpr int bucket_bit_count = 8;
constexpr size_t bucket_count = size_t{1} << bucket_bit_count;
constexpr uint64_t min_records_per_thread = 20'000;

uint64_t hash_vertex(uint64_t vertex) { return graph::hash_vertex(VertexId{vertex}); }

size_t get_bucket_index(uint64_t vertex) { return hash_vertex(vertex) >> (64 - bucket_bit_count); }

std::deque<SpillQueue> create_buckets(SpillFile& file) {
  std::deque<SpillQueue> buckets;
  while (buckets.size() < bucket_count) buckets.emplace_back(file);
  return buckets;
}

// A link of one direction. The order is that of its key.
struct LinkRow {
  uint64_t vertex_hash;
  Link link;

  // Has no branch, because the result is unpredictable.
  bool operator<(const LinkRow& other) const {
    const __uint128_t prefix = get_prefix();
    const __uint128_t other_prefix = other.get_prefix();
    return prefix < other_prefix + static_cast<uint64_t>(link.neighbor > other.link.neighbor);
  }

  // Its last bit is zero, so that operator<() cannot overflow.
  __uint128_t get_prefix() const { return (__uint128_t{vertex_hash} << 64) | (~link.time_ms << 1); }
};

// The part of an encoding that one thread does.
class EncoderThread {
 public:
  EncoderThread(SpillFile& file, const EncoderOptions& options, uint64_t default_time_ms,
                uint64_t sample_interval)
      : file_(file),
        options_(options),
        default_time_ms_(default_time_ms),
        result_{.sample_interval = sample_interval} {}

  EncodedEdges& get_result() { return result_; }

  void encode_forward_bucket(SpillQueue& bucket) {
    while (const std::optional<EdgeRecord> record = bucket.pop_record()) {
      sorter_.add_record(*record);
    }
    bucket = SpillQueue(file_);
    std::optional<TimedEdge> edge;  // The first version of the edge whose records are being read.
    std::string properties;
    sorter_.drain_records([&](const EdgeRecord& record) {
      if (!edge || edge->source != record.edge.source || edge->target != record.edge.target) {
        if (edge) add_edge(*edge, properties);
        edge = record.edge;
        properties.clear();
      }
      if (!record.properties.empty() && (options_.repeated_edges == RepeatedEdges::Merge ||
                                         record.edge.time_ms == edge->time_ms)) {
        properties = record.properties;
      }
      return true;
    });
    if (edge) add_edge(*edge, properties);
    write_links(Direction::Out);
    store_batch();
  }

  // All of `threads` must have encoded their forward buckets.
  void encode_reverse_bucket(std::deque<EncoderThread>& threads, size_t bucket_index) {
    for (EncoderThread& thread : threads) {
      SpillQueue bucket = std::exchange(thread.reverse_buckets_[bucket_index], SpillQueue(file_));
      while (const std::optional<EdgeRecord> record = bucket.pop_record()) {
        const TimedEdge& edge = record->edge;
        if (are_links_full()) write_links(Direction::In);
        links_.push_back({hash_vertex(edge.target), {edge.time_ms, VertexId{edge.source}}});
      }
    }
    write_links(Direction::In);
    store_batch();
  }

  void release_sorter() { sorter_.release_memory(); }

 private:
  // The servers accept any order, so links that exceed the memory are sorted in parts.
  bool are_links_full() const {
    return links_.size() * sizeof(LinkRow) >= options_.sort_size_bytes;
  }

  void add_edge(TimedEdge edge, std::string_view properties) {
    if (edge.time_ms == unspecified_time) edge.time_ms = default_time_ms_;
    const LinkRow row{hash_vertex(edge.source), {edge.time_ms, VertexId{edge.target}}};
    if (!links_.empty() && (links_.back().vertex_hash != row.vertex_hash || are_links_full())) {
      write_links(Direction::Out);
    }
    links_.push_back(row);
    if (!properties.empty()) {
      prepare_batch(row.vertex_hash).add_properties(row.vertex_hash, row.link, properties);
    }
    reverse_buckets_[get_bucket_index(edge.target)].push_record({edge});
    ++result_.edge_count;
    if (++unsampled_count_ < result_.sample_interval) return;
    result_.sample.push_back(edge);
    unsampled_count_ = 0;
  }

  void write_links(Direction direction) {
    boost::sort::pdqsort_branchless(links_.begin(), links_.end());
    for (const LinkRow& row : links_) {
      prepare_batch(row.vertex_hash).add_link(direction, row.vertex_hash, row.link);
      ++batch_.link_count;
    }
    links_.clear();
  }

  // Returns the builder for the next row, which belongs to `vertex_hash`.
  graph::RowBatchBuilder& prepare_batch(uint64_t vertex_hash) {
    constexpr size_t max_link_row_size_bytes =
        graph::RowBatchBuilder::group_header_size_bytes + graph::link_size_bytes;
    if (builder_.get_bytes().size() + max_link_row_size_bytes > StoredBatch::target_size_bytes) {
      store_batch();
    }
    if (builder_.empty()) batch_.first_vertex_hash = vertex_hash;
    return builder_;
  }

  void store_batch() {
    if (builder_.empty()) return;
    const std::string_view bytes = builder_.get_bytes();
    for (size_t offset = 0; offset < bytes.size(); offset += SpillFile::chunk_capacity_bytes) {
      batch_.chunks.push_back(
          file_.write_chunk(bytes.substr(offset, SpillFile::chunk_capacity_bytes)));
    }
    batch_.type_index = options_.type_index;
    batch_.sequence = result_.batches.size();
    result_.batches.push_back(std::exchange(batch_, {}));
    builder_.clear();
  }

  SpillFile& file_;
  const EncoderOptions& options_;
  uint64_t default_time_ms_;
  EncodedEdges result_;
  uint64_t unsampled_count_ = 0;
  EdgeSorter sorter_{file_, options_.sort_size_bytes};
  std::deque<SpillQueue> reverse_buckets_ = create_buckets(file_);
  std::vector<LinkRow> links_;  // Not yet in a batch.
  graph::RowBatchBuilder builder_;
  StoredBatch batch_;  // Describes the rows in `builder_`.
};

// Rethrows an exception of `visit` once all threads have stopped.
void visit_buckets(std::deque<EncoderThread>& threads,
                   absl::FunctionRef<void(EncoderThread&, size_t bucket_index)> visit) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> futures;
  futures.reserve(threads.size());
  for (EncoderThread& thread : threads) {
    futures.push_back(std::async(std::launch::async, [&] {
      const absl::Cleanup stop_others = [&] { next_index = bucket_count; };
      for (size_t index = 0; (index = next_index++) < bucket_count;) visit(thread, index);
      thread.release_sorter();
    }));
  }
  for (std::future<void>& future : futures) future.get();
}

}  // namespace

std::string StoredBatch::take_rows(SpillFile& file) {
  ByteBuffer rows;
  rows.reserve(chunks.size() * SpillFile::chunk_capacity_bytes);
  for (SpillFile::Chunk& chunk : std::exchange(chunks, {})) file.take_chunk(std::move(chunk), rows);
  return std::string(rows.view());
}

RowEncoder::RowEncoder(SpillFile& file, EncoderOptions options)
    : file_(file), options_(options), buckets_(create_buckets(file)) {}

void RowEncoder::add_record(const EdgeRecord& record) {
  buckets_[get_bucket_index(record.edge.source)].push_record(record);
  ++record_count_;
}

EncodedEdges RowEncoder::encode_rows(uint64_t default_time_ms) {
  EncodedEdges result{.sample_interval = std::max(options_.min_sample_interval,
                                                  1 + (record_count_ / options_.max_sample_count))};
  std::deque<EncoderThread> threads;
  while (threads.size() <
         std::min(options_.thread_count, 1 + (record_count_ / min_records_per_thread))) {
    threads.emplace_back(file_, options_, default_time_ms, result.sample_interval);
  }
  visit_buckets(threads, [&](EncoderThread& thread, size_t index) {
    thread.encode_forward_bucket(buckets_[index]);
  });
  visit_buckets(threads, [&](EncoderThread& thread, size_t index) {
    thread.encode_reverse_bucket(threads, index);
  });
  for (EncoderThread& thread : threads) {
    EncodedEdges& part = thread.get_result();
    std::ranges::move(part.batches, std::back_inserter(result.batches));
    std::ranges::move(part.sample, std::back_inserter(result.sample));
    result.edge_count += part.edge_count;
  }
  return result;
}

}  // namespace hivegraph::bulk
