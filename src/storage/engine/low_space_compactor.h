#pragma once

#include <rocksdb/db.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/engine/compaction_monitor.h"

namespace hivegraph::storage {

// Keeps obsolete data from filling the disk. RocksDB lets the tables grow to several times the live
// data, and then needs space for one more copy. This class starts a full compaction while that copy
// still fits, and delays the ingestions that would take its space. See journal/scaling.md.
// Thread-safe.
class LowSpaceCompactor {
 public:
  LowSpaceCompactor(rocksdb::DB& database, CompactionMonitor& monitor,
                    const RocksDbOptions& options);
  // Cancels a compaction in progress.
  ~LowSpaceCompactor();

  // Call it before each ingestion. Blocks at most until one compaction has ended.
  void wait_for_space();

 private:
  uint64_t read_free_bytes() const;
  void start_compaction_if_needed();
  void run_compaction();

  rocksdb::DB& database_;
  CompactionMonitor& monitor_;
  const std::function<uint64_t()> get_free_disk_bytes_;
  std::mutex mutex_;
  std::condition_variable compaction_ended_;
  // Set during a compaction. Ingestions wait while the tables are larger.
  std::optional<uint64_t> max_disk_size_bytes_;
  std::chrono::steady_clock::time_point earliest_start_time_;
  std::jthread thread_;
};

}  // namespace hivegraph::storage
