// Reads and verifies the blocks of a table for RocksDB, which must request one block at a time. The
// exception is its preload of index and filter partitions, for which there is a ReadMode.
#pragma once

#include <rocksdb/file_system.h>

#include <functional>
#include <memory>
#include <optional>

#include "storage/engine/error_latch.h"

namespace hivegraph::storage {

// RocksDB reads the blocks of a MultiGet one after another, and sleeping for each costs several
// times the CPU of one sleep for all. A first attempt that does not wait starts all of the reads.
enum class ReadMode : uint8_t { Default, Preload, Lookup, NonblockingLookup };

// Sets the mode of the calling thread's table reads for its lifetime. Scopes can be nested.
class ReadScope {
 public:
  explicit ReadScope(ReadMode read_mode);
  ReadScope(const ReadScope&) = delete;
  ~ReadScope();

  const ReadMode mode;
  // Why reads of a lookup have failed. If any is set, the results of other keys must be discarded.
  bool has_pending_read = false;  // The kernel is bringing the block into the page cache.
  bool has_large_read = false;    // It was refused, which bounds the memory of one attempt.
  bool has_damaged_block = false;

 private:
  ReadScope* previous_scope_;
};

struct TableFileOptions {
  std::string path;
  // Receives the offset of a block or footer that was missing or invalid on two reads. If it
  // returns true, iterators get an empty block. Otherwise, and in a lookup, the read fails.
  std::function<bool(uint64_t offset)> on_damage;
  // Counts as damaged without a read.
  std::optional<uint64_t> damaged_offset;
  // Compactions read the data blocks, which start the file, in steps of `readahead_bytes`.
  uint64_t data_size_bytes = 0;
  size_t readahead_bytes = 0;
};

// Returns DataLoss if the file is missing. A failed system call of a read sets `error_latch`.
absl::StatusOr<std::unique_ptr<rocksdb::FSRandomAccessFile>> open_table_file(
    TableFileOptions options, ErrorLatch& error_latch);

// Returns a table without entries, whatever size RocksDB expects it to have.
std::unique_ptr<rocksdb::FSRandomAccessFile> create_empty_table_file();

}  // namespace hivegraph::storage
