#pragma once

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>

#include "storage/engine/manifest.h"
#include "storage/engine/table_inspector.h"

namespace hivegraph::storage {

// Opens the tables of one database, so that no failure to read one depends on RocksDB to report it:
// the merging iterator of 7.8.3 can drop the rest of a sorted run with status OK, in compactions
// too.
//
// Proven damage is added to the registry, and from then on the block or table reads as empty, which
// lets compactions dispose of it. Any other failure sets the latch. Thread-safe. See
// journal/table-damage.md.
class TableGuard {
 public:
  TableGuard(DamageRegistry& registry, ErrorLatch& error_latch, TableRanges initial_tables,
             size_t readahead_bytes);

  // Call it whenever the tables have changed. A read cannot ask the database for them, because an
  // ingestion reads tables while it holds the database's mutex.
  void set_tables(TableRanges tables);

  // Returns null after setting the latch. Blocks.
  std::unique_ptr<rocksdb::FSRandomAccessFile> open_table(const std::string& path);

 private:
  absl::StatusOr<std::unique_ptr<rocksdb::FSRandomAccessFile>> open_verified_table(
      const std::string& path);
  // The block may read as empty if this succeeds.
  absl::Status handle_damaged_block(const std::string& path, uint64_t offset, bool is_data_block);
  // These three require `mutex_`.
  absl::Status record_damaged_blocks(const std::string& path, uint64_t offset);
  absl::Status record_lost_table(const std::string& path, const absl::Status& reason);
  absl::StatusOr<KeyRange> find_table_range(const std::string& path) const;

  DamageRegistry& registry_;
  ErrorLatch& error_latch_;
  const TableInspector inspector_;
  const size_t readahead_bytes_;
  std::mutex mutex_;
  TableRanges tables_;
};

}  // namespace hivegraph::storage
