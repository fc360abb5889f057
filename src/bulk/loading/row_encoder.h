// Turns unsorted edge records into the sorted batches of rows that a bulk load sends.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/types.h"
#include "bulk/edge_record.h"
#include "bulk/spill_file.h"

namespace hivegraph::bulk {

// The argument of one BULK.ROWS, in a SpillFile.
struct StoredBatch {
  // A batch exceeds it only by the properties of its last row.
  static constexpr size_t target_size_bytes = 256 * 1024;

  size_t type_index = 0;
  uint64_t first_vertex_hash = 0;
  size_t sequence = 0;  // Orders the batches of one list.
  uint64_t link_count = 0;
  std::vector<SpillFile::Chunk> chunks;

  // Returns the rows, and releases their space in `file`.
  std::string take_rows(SpillFile& file);
};

struct EncodedEdges {
  std::vector<StoredBatch> batches;
  uint64_t edge_count = 0;  // Without duplicates.
  std::vector<TimedEdge> sample;
  uint64_t sample_interval = 1;  // `sample` has one in this many edges.
};

struct EncoderOptions {
  size_t type_index = 0;
  RepeatedEdges repeated_edges = RepeatedEdges::Merge;
  size_t thread_count = 1;
  // Of the records that one thread sorts in memory. That takes up to three times as many bytes.
  size_t sort_size_bytes = mebibyte;
  uint64_t min_sample_interval = 1;
  size_t max_sample_count = 1;
};

// A distribution sort. Records are appended to one of 256 buckets by the hash of their source,
// which keeps those of one edge in order. Threads then sort whole buckets, keep one version of each
// edge, encode its forward rows, and distribute it by the hash of its target for a second sort. So
// both directions derive from the same versions. Not thread-safe.
class RowEncoder {
 public:
  // Of the unwritten chunks of one set of buckets. The encoder and each of its threads have one.
  static constexpr size_t bucket_memory_bytes = 9 * mebibyte;

  RowEncoder(SpillFile& file, EncoderOptions options);

  void add_record(const EdgeRecord& record);
  // Call it once. Edges without a time get `default_time_ms`.
  EncodedEdges encode_rows(uint64_t default_time_ms);

 private:
  SpillFile& file_;
  EncoderOptions options_;
  std::deque<SpillQueue> buckets_;
  uint64_t record_count_ = 0;
};

}  // namespace hivegraph::bulk
