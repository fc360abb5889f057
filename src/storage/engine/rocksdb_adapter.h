// Translates between RocksDB's options, statuses and log messages and ours.
#pragma once

#include <rocksdb/options.h>

#include "storage/engine/damage_registry.h"
#include "storage/engine/error_latch.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {

inline constexpr int64_t file_deletion_bytes_per_second = 192 * mebibyte;

// The approximate cost of reading or writing a row in key order.
constexpr uint64_t estimate_row_work_ns(size_t size_bytes) { return 200 + size_bytes; }

// For the top-level indexes of the tables that RocksDB has open.
constexpr size_t get_block_cache_bytes(size_t memory_bytes) { return memory_bytes / 32; }

// What the block cache and the I/O buffers leave to TableCatalog.
constexpr size_t get_max_catalog_bytes(size_t memory_bytes) {
  const size_t buffer_bytes = std::min(memory_bytes / 4, (12 * mebibyte) + (memory_bytes / 8));
  return memory_bytes - buffer_bytes - get_block_cache_bytes(memory_bytes);
}

// For each input of a compaction or a scan.
constexpr size_t get_compaction_readahead_bytes(size_t memory_bytes) {
  return std::min(memory_bytes / 256, 256 * kibibyte);
}

// Never returns DataLoss: RocksDB also reports failed system calls and decode errors as corruption.
absl::Status convert_status(const rocksdb::Status& status);

// For reads that fill no cache. They leave the checksums to TableFile, which verifies every block.
rocksdb::ReadOptions make_read_options();

// Excludes reserved blocks, which Env::GetFreeSpace() counts for root even if root cannot use them.
// Returns the maximum if the file system reports an error.
uint64_t read_available_bytes(const std::string& directory);

// Deletes obsolete tables through `options.env`, which must be set, beginning after `delay`.
void configure_file_deletion(rocksdb::Options& options, Duration delay);

// journal/storage-engine.md has the measurements behind these settings.
absl::StatusOr<rocksdb::Options> make_database_options(const RocksDbOptions& engine_options,
                                                       const DamageRegistry& registry,
                                                       ErrorLatch& error_latch);

}  // namespace hivegraph::storage
