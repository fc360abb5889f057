#include "storage/engine/compaction_monitor.h"

#include <rocksdb/sst_file_manager.h>

#include "runtime/core_scheduler.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

thread_local std::optional<WorkScope> compaction_scope;

// Obsolete files are deleted at once while the disk could not hold the database twice more.
void update_deletion_rate(rocksdb::DB& database, uint64_t disk_size_bytes) {
  const uint64_t free_bytes = read_available_bytes(database.GetName());
  database.GetDBOptions().sst_file_manager->SetDeleteRateBytesPerSecond(
      free_bytes < 2 * disk_size_bytes ? 0 : file_deletion_bytes_per_second);
}

}  // namespace

EngineStatistics CompactionMonitor::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

Duration CompactionMonitor::get_time_since_full_compaction() const {
  const std::lock_guard lock(mutex_);
  return std::chrono::steady_clock::now() - full_compaction_time_;
}

void CompactionMonitor::count_files(rocksdb::DB& database) {
  const std::lock_guard counting_lock(counting_mutex_);
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  const std::lock_guard lock(mutex_);
  statistics_.disk_size_bytes = metadata.size;
  statistics_.file_count = metadata.file_count;
  statistics_.sorted_run_count = 0;
  statistics_.largest_run_bytes = 0;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    if (level.files.empty()) continue;
    statistics_.sorted_run_count += level.level == 0 ? level.files.size() : 1;
    if (level.level > 0)
      statistics_.largest_run_bytes = std::max(statistics_.largest_run_bytes, level.size);
  }
  update_urgency();
  state_changed_.notify_all();
}

void CompactionMonitor::set_urgent(bool is_urgent) {
  const std::lock_guard lock(mutex_);
  is_urgent_ = is_urgent;
  update_urgency();
}

void CompactionMonitor::update_urgency() {
  const double backlog = is_urgent_ ? 1 : pacer_.compute_urgency(statistics_, compaction_count_);
  for (CoreScheduler* scheduler : schedulers_)
    scheduler->set_backlog(WorkClass::Compaction, backlog);
}

absl::Status CompactionMonitor::wait_for_capacity() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return has_capacity() || !background_error_.ok(); });
  return background_error_;
}

void CompactionMonitor::disable_capacity_limit() {
  const std::lock_guard lock(mutex_);
  has_capacity_limit_ = false;
  state_changed_.notify_all();
}

bool CompactionMonitor::is_near_capacity() const {
  return get_statistics().sorted_run_count >= trigger_run_count_ * 5 / 2;
}

void CompactionMonitor::OnExternalFileIngested(
    rocksdb::DB* database, const rocksdb::ExternalFileIngestionInfo& ingestion) {
  count_files(*database);
  const rocksdb::TableProperties& table = ingestion.table_properties;
  const uint64_t size_bytes = table.raw_key_size + table.raw_value_size;
  const std::lock_guard lock(mutex_);
  statistics_.committed_bytes += size_bytes;
  pacer_.record_commit(size_bytes, std::chrono::steady_clock::now());
}

void CompactionMonitor::OnCompactionBegin(rocksdb::DB* /*database*/,
                                          const rocksdb::CompactionJobInfo& job) {
  set_background_priority();
  if (!schedulers_.empty()) {
    compaction_scope.emplace(*schedulers_[job.job_id % schedulers_.size()], WorkClass::Compaction);
  }
  const std::lock_guard lock(mutex_);
  ++compaction_count_;
  update_urgency();
}

void CompactionMonitor::OnCompactionCompleted(rocksdb::DB* database,
                                              const rocksdb::CompactionJobInfo& job) {
  compaction_scope.reset();  // Databases share their compaction threads.
  update_deletion_rate(*database, get_statistics().disk_size_bytes);
  count_files(*database);
  const std::lock_guard lock(mutex_);
  --compaction_count_;
  update_urgency();
  statistics_.compacted_bytes += job.stats.total_output_bytes;
  if (job.output_level == database->NumberLevels() - 1) {
    full_compaction_time_ = std::chrono::steady_clock::now();
  }
}

void CompactionMonitor::OnBackgroundError(rocksdb::BackgroundErrorReason reason,
                                          rocksdb::Status* error) {
  const std::lock_guard lock(mutex_);
  // A stored error would stop the node at its next checkpoint, although space may be back by then.
  // The next ingestion repeats the compaction, unless it has to wait for this one.
  if (reason == rocksdb::BackgroundErrorReason::kCompaction && error->IsNoSpace() &&
      has_capacity()) {
    *error = rocksdb::Status::OK();
  }
  background_error_.Update(convert_status(*error));
  state_changed_.notify_all();
}

}  // namespace hivegraph::storage
