#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/types.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine.h"

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

namespace hivegraph::storage {

struct RocksDbOptions {
  std::string directory;
  // Bounds the index and filter blocks, the open tables and the I/O buffers.
  size_t memory_bytes = 64 * mebibyte;
  // Obsolete data is reclaimed once writes have nearly stopped for this long. It exceeds the time
  // between checkpoints, which would otherwise count as idle.
  Duration idle_interval = 35s;
  // Compactions and file deletions start this long after the engine is opened, so that a restart
  // has the disk and the cores to itself. They start earlier if commits would otherwise block.
  Duration maintenance_delay = 0s;
  // A RocksDB options string, with which tests and benchmarks vary the settings.
  std::string option_overrides;
  // Lets tests simulate a small disk. Null asks the file system.
  std::function<uint64_t()> get_free_disk_bytes;
  // A file that each commit advances before it returns. It belongs with the log, which is released
  // after commits, so that an older engine is never combined with that log. Empty for none.
  std::string sequence_path;
  // Those of the cores on which compactions run. With none, compactions never pause.
  std::vector<CoreScheduler*> schedulers;
  // Nearly every batch has keys after each of these. They get tables of their own, so that the
  // batch's other tables do not overlap everything in between, and no file holds two of those
  // ranges.
  std::vector<std::string> fixed_boundaries;
  // Indexes and filters may exceed `memory_bytes` by this much.
  size_t max_borrowed_bytes = 0;
  // Lets tests fail the writes of RocksDB. Null selects the default file system.
  std::shared_ptr<rocksdb::FileSystem> file_system;
};

struct EngineStatistics {
  uint64_t disk_size_bytes = 0;
  uint64_t file_count = 0;
  uint64_t sorted_run_count = 0;  // Of the partition that has the most.
  uint64_t memory_bytes = 0;
  uint64_t committed_bytes = 0;  // Since the engine was opened.
  uint64_t compacted_bytes = 0;  // Written by compactions since the engine was opened.
};

// Writes each batch as sorted files and ingests them: there is no memtable and no write-ahead log.
// It uses the operating system's files and threads directly, so the simulator replaces it.
class RocksDbEngine : public Engine {
 public:
  // Does not block.
  virtual EngineStatistics get_statistics() const = 0;
  // Starts no further compaction. Commits still succeed, but none waits for a compaction any
  // longer. Does not block.
  virtual void begin_shutdown() = 0;
};

// Opens or creates an engine. Blocks. Returns DataLoss, and changes none of the database's files,
// if its manifest may lack an acknowledged commit. Damaged tables become damaged ranges.
absl::StatusOr<std::unique_ptr<RocksDbEngine>> open_rocksdb_engine(const RocksDbOptions& options);

}  // namespace hivegraph::storage
