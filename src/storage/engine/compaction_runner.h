// Runs one compaction on the calling thread.
#pragma once

#include <rocksdb/db.h>

#include <functional>

#include "base/status.h"
#include "storage/engine/compaction_policy.h"

namespace hivegraph::storage {

// Disables RocksDB's own compactions, and installs what run_compaction() needs.
void configure_compactions(rocksdb::Options& options);

struct OutputOptions {
  Boundaries boundaries;
  uint64_t table_size_bytes = 0;
  std::function<bool()> is_disk_nearly_full;  // Polled. True cancels the compaction.
};

// Returns the size of the output. Blocks. These errors leave the database unchanged and usable:
// - ResourceExhausted: the disk is full, or nearly.
// - Aborted: a table that was ingested meanwhile joins the job to another one.
absl::StatusOr<uint64_t> run_compaction(rocksdb::DB& database, const CompactionJob& job,
                                        const OutputOptions& options);

}  // namespace hivegraph::storage
