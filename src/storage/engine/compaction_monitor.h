#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "storage/engine/compaction_pacer.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {

// Follows the ingestions and compactions of one database. Thread-safe.
class CompactionMonitor final : public rocksdb::EventListener {
 public:
  CompactionMonitor(int trigger_run_count, std::vector<CoreScheduler*> schedulers)
      : trigger_run_count_(trigger_run_count), schedulers_(std::move(schedulers)) {}

  // Leaves `memory_bytes` zero. Unlike RocksDB's getters, it never waits for the database's mutex.
  EngineStatistics get_statistics() const;
  // The time since the oldest sorted run was rewritten, or since the database was opened.
  Duration get_time_since_full_compaction() const;
  void count_files(rocksdb::DB& database);
  // While it is set, compactions run at their highest pace.
  void set_urgent(bool is_urgent);

  // Blocks while compaction is far behind, which bounds the number of files and the cost of a read.
  // Returns the error of a failed compaction.
  absl::Status wait_for_capacity();
  // Makes wait_for_capacity() return at once, now and from now on.
  void disable_capacity_limit();
  // Whether a few more ingestions would make wait_for_capacity() block.
  bool is_near_capacity() const;

  void OnExternalFileIngested(rocksdb::DB* database,
                              const rocksdb::ExternalFileIngestionInfo& ingestion) override;
  void OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;

 private:
  bool has_capacity() const {
    return !has_capacity_limit_ || statistics_.sorted_run_count < 3 * trigger_run_count_;
  }
  void update_urgency();

  const uint64_t trigger_run_count_;
  std::mutex counting_mutex_;  // Keeps an older count from replacing a newer one.
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  EngineStatistics statistics_;
  std::chrono::steady_clock::time_point full_compaction_time_ = std::chrono::steady_clock::now();
  absl::Status background_error_;
  CompactionPacer pacer_{trigger_run_count_, full_compaction_time_};
  int compaction_count_ = 0;  // In progress.
  bool is_urgent_ = false;
  bool has_capacity_limit_ = true;
  const std::vector<CoreScheduler*> schedulers_;
};

}  // namespace hivegraph::storage
