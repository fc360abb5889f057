// Reads and verifies the blocks of a table for RocksDB, which must request one block at a time. The
// exception is its preload of index and filter partitions, for which there is a ReadMode.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <rocksdb/file_system.h>

#include <functional>
#include <memory>
#include <optional>

#include "storage/engine/direct_file.h"
#include "storage/engine/error_latch.h"
#include "storage/engine/table_set.h"

namespace hivegraph::storage {

enum class ReadMode : uint8_t { Default, Preload };

// Sets the mode of the calling thread's table reads for its lifetime, and holds their readahead.
// Scopes can be nested.
class ReadScope {
 public:
  explicit ReadScope(ReadMode read_mode);
  ReadScope(const ReadScope&) = delete;
  ~ReadScope();

  const ReadMode mode;
  std::shared_ptr<const TableSet> tables;  // If set, its resident indexes replace disk reads.
  mutable absl::flat_hash_map<uint64_t, FileWindow> readahead_windows;  // By file ID.
  // The last read outside the data blocks. Opening a table needs several adjacent blocks there.
  mutable FileWindow metadata_window;
  mutable uint64_t metadata_file_id = 0;

 private:
  const ReadScope* previous_scope_;
};

struct TableFileOptions {
  std::string path;
  // Receives the offset of a block or footer that was missing or invalid on two reads. If it
  // returns true, RocksDB gets an empty block. Otherwise the read fails.
  std::function<bool(uint64_t offset)> on_damage;
  // Counts as damaged without a read.
  std::optional<uint64_t> damaged_offset;
  // Sequential reads of the data blocks, which start the file, grow to `readahead_bytes`.
  uint64_t data_size_bytes = 0;
  size_t readahead_bytes = 0;
};

// Returns DataLoss if the file is missing. A failed system call of a read sets `error_latch`.
absl::StatusOr<std::unique_ptr<rocksdb::FSRandomAccessFile>> open_table_file(
    TableFileOptions options, ErrorLatch& error_latch);

// Returns a table without entries, whatever size RocksDB expects it to have.
std::unique_ptr<rocksdb::FSRandomAccessFile> create_empty_table_file();

}  // namespace hivegraph::storage
