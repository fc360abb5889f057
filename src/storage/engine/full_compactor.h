#pragma once

#include <rocksdb/db.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/engine/compaction_monitor.h"

namespace hivegraph::storage {

// Runs the full compactions that RocksDB does not schedule itself, one at a time. One starts only
// if its estimated output fits on the disk, and is cancelled if it is about to fill the disk
// anyway.
//
// RocksDB lets the tables grow to several times the live data, and then needs space for one more
// copy. So this class also starts a compaction when space is low, and delays the ingestions that
// would take the space of its output. See journal/scaling.md. Thread-safe.
class FullCompactor {
 public:
  FullCompactor(rocksdb::DB& database, CompactionMonitor& monitor, const RocksDbOptions& options);
  // Also cancels RocksDB's own compactions, so the database must be closed next.
  ~FullCompactor();

  // Merges all sorted runs into one, or waits for the compaction in progress. `deleted_bytes`
  // estimates the data deleted since the last one. Returns FailedPrecondition if the output would
  // not fit, and Cancelled after cancel_compactions().
  absl::Status compact_tables(uint64_t deleted_bytes);

  // Call it before each ingestion. Blocks at most until one compaction has ended.
  void wait_for_space();

  // Cancels the compaction in progress, prevents later ones and ends all waits. Does not block.
  void cancel_compactions();

 private:
  // These four require `mutex_`.
  uint64_t read_free_bytes() const;
  void compact_urgently_if_space_is_low();
  absl::Status ensure_compaction_runs(uint64_t deleted_bytes);
  absl::Status wait_for_compaction(std::unique_lock<std::mutex>& lock);

  absl::Status run_compaction(uint64_t reserved_bytes);
  void finish_compaction(absl::Status status);

  rocksdb::DB& database_;
  CompactionMonitor& monitor_;
  const std::function<uint64_t()> get_free_disk_bytes_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  bool is_running_ = false;
  bool is_cancelled_ = false;
  uint64_t finished_count_ = 0;
  absl::Status last_status_;
  // Set during an urgent compaction. Ingestions wait while the tables are larger.
  std::optional<uint64_t> max_disk_size_bytes_;
  std::chrono::steady_clock::time_point earliest_urgent_time_;
  std::jthread thread_;
};

}  // namespace hivegraph::storage
