#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "storage/engine/compaction_policy.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {

// Runs all compactions of one database on threads of its own. One starts only if its estimated
// output fits on the disk, and is cancelled if it is about to fill the disk anyway. Thread-safe.
class Compactor {
 public:
  // `engine` reads from `database`. `publish_tables` runs after each compaction, and once in each
  // idle interval.
  Compactor(rocksdb::DB& database, Engine& engine, RocksDbOptions options,
            std::function<void()> publish_tables);
  // Cancels the compactions in progress, after which the database must be closed.
  ~Compactor();

  // These three do not block, and never wait for the database's mutex.
  Boundaries get_boundaries() const;
  // Leaves `memory_bytes` zero.
  EngineStatistics get_statistics() const;
  // Starts no further compaction, and ends all waits.
  void begin_shutdown();

  // Blocks while compactions are far behind, which bounds the disk space and the cost of a read.
  // Returns the error of a compaction that has failed, unless for lack of space.
  absl::Status wait_for_capacity();
  // Must follow each ingestion of `files`, whose batch has deleted `deleted_ranges`. Blocks.
  void record_commit(const std::vector<rocksdb::ExternalSstFileInfo>& files,
                     const std::vector<KeyRange>& deleted_ranges);

 private:
  uint64_t read_free_bytes() const;
  // Also ends `finished_job`, if it is not null.
  void update_layout(const CompactionJob* finished_job = nullptr);
  // Requires `mutex_`.
  void schedule_jobs(const CompactionPolicy& policy);
  void run_jobs();
  void run_job(const CompactionJob& job);
  // Returns false, without waiting further, after begin_shutdown().
  bool sleep_unless_stopping(Duration duration);
  void monitor_garbage();
  void estimate_dead_bytes();

  rocksdb::DB& database_;
  Engine& engine_;
  const RocksDbOptions options_;
  const std::function<void()> publish_tables_;
  const size_t worker_count_;
  const size_t max_partition_count_;
  const uint64_t max_table_size_bytes_;

  std::mutex update_mutex_;  // Keeps an older layout from replacing a newer one.
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  TableLayout layout_;
  Boundaries boundaries_;
  CompactionContext context_;
  EngineStatistics statistics_;
  std::map<std::string, uint64_t> dead_bytes_;  // By table name.
  // The smallest key and the size of each such table, whose name an ingestion does not return.
  std::set<std::pair<std::string, uint64_t>> tables_with_only_new_rows_;
  std::list<CompactionJob> jobs_;  // Queued or running.
  std::deque<const CompactionJob*> queued_jobs_;
  size_t started_job_count_ = 0;
  size_t failed_job_count_ = 0;            // Those of `jobs_` that await their retry.
  uint64_t idle_end_committed_bytes_ = 0;  // The engine is idle until it has committed this much.
  MonotonicTime next_warning_time_;
  absl::Status error_;
  bool is_maintenance_delayed_;
  bool should_delay_commits_ = false;
  bool should_block_commits_ = false;
  bool is_stopping_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace hivegraph::storage
