// Bounds the space that a full compaction would reclaim. RocksDB's own estimate compares file
// sizes, so it misses small writes and deletions that supersede large values.
#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include <atomic>
#include <memory>

#include "base/key_range.h"
#include "base/status.h"

namespace hivegraph::storage {

// Stores a histogram of entry sizes in each file.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_size_histogram_factory();

struct GarbageEstimate {
  // Assumes that each entry written since the last full compaction supersedes one of the largest.
  uint64_t max_garbage_bytes = 0;
  // Covers deletions only, and assumes that a deleted key had an entry of the mean size.
  uint64_t deleted_bytes = 0;
};

// Thread-safe.
class GarbageEstimator {
 public:
  void add_deleted_range(rocksdb::DB& database, const KeyRange& range);

  // Blocks.
  absl::StatusOr<GarbageEstimate> compute_estimate(rocksdb::DB& database);

 private:
  // The size of the ranges that were deleted before the engine was opened is unknown.
  std::atomic<uint64_t> range_deleted_bytes_ = UINT64_MAX / 2;
};

}  // namespace hivegraph::storage
