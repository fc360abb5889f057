#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <mutex>

#include "storage/engine/table_set.h"

namespace hivegraph::storage {

// Keeps the current tables of a database open, with their filters and indexes in memory. At its
// limits the newer runs take precedence. Thread-safe. See journal/cache-misses.md.
class TableCatalog {
 public:
  TableCatalog(size_t max_memory_bytes, size_t max_open_file_count)
      : max_memory_bytes_(max_memory_bytes), max_open_file_count_(max_open_file_count) {}

  // Call it once the database is open, and after each ingestion or compaction. Blocks. A table that
  // cannot be read has no metadata until a later call.
  void update_tables(rocksdb::DB& database);

  // These two do not block, and neither does releasing the result.
  std::shared_ptr<const TableSet> get_tables() const;
  size_t get_used_bytes() const { return used_bytes_; }

 private:
  std::vector<Table> list_tables(rocksdb::DB& database) const;
  // Drops the metadata that exceeds the limit, which leaves those tables to RocksDB's iterators.
  // Returns the size of the rest.
  size_t update_metadata(std::vector<Table>& tables) const;
  // Returns false if some blocks fit only once the published ones have been released.
  bool load_and_publish(std::vector<Table>& tables);

  const size_t max_memory_bytes_;
  const size_t max_open_file_count_;
  std::atomic<size_t> used_bytes_ = 0;
  std::mutex update_mutex_;
  mutable std::mutex mutex_;  // Guards `tables_`.
  std::shared_ptr<const TableSet> tables_ = std::make_shared<TableSet>(std::vector<Table>());
};

}  // namespace hivegraph::storage
