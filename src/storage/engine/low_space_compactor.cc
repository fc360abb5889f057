#include "storage/engine/low_space_compactor.h"

#include "base/logging.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// These are relative to the size of the tables, which bounds a compaction's output.
constexpr uint64_t min_free_percent = 175;
constexpr uint64_t max_largest_run_percent = 80;

constexpr Duration failure_retry_delay = 30s;

}  // namespace

LowSpaceCompactor::LowSpaceCompactor(rocksdb::DB& database, CompactionMonitor& monitor,
                                     const RocksDbOptions& options)
    : database_(database), monitor_(monitor), get_free_disk_bytes_(options.get_free_disk_bytes) {}

LowSpaceCompactor::~LowSpaceCompactor() { database_.DisableManualCompaction(); }

void LowSpaceCompactor::wait_for_space() {
  std::unique_lock lock(mutex_);
  if (!max_disk_size_bytes_) start_compaction_if_needed();
  const std::optional<uint64_t> limit_bytes = max_disk_size_bytes_;
  if (!limit_bytes || monitor_.get_statistics().disk_size_bytes < *limit_bytes) return;
  compaction_ended_.wait(lock, [&] { return max_disk_size_bytes_ != limit_bytes; });
}

uint64_t LowSpaceCompactor::read_free_bytes() const {
  if (get_free_disk_bytes_) return get_free_disk_bytes_();
  return read_available_bytes(database_.GetName());
}

void LowSpaceCompactor::start_compaction_if_needed() {
  const EngineStatistics statistics = monitor_.get_statistics();
  const uint64_t size_bytes = statistics.disk_size_bytes;
  const uint64_t free_bytes = read_free_bytes();
  const bool is_space_low = free_bytes < size_bytes / 100 * min_free_percent;
  const bool may_have_garbage =
      statistics.largest_run_bytes < size_bytes / 100 * max_largest_run_percent;
  const bool may_fit = free_bytes > statistics.largest_run_bytes;
  if (!is_space_low || !may_have_garbage || !may_fit ||
      std::chrono::steady_clock::now() < earliest_start_time_)
    return;

  log_warning(
      "the disk has {} MiB free beside {} MiB of tables; compacting them, which can delay writes",
      free_bytes / mebibyte, size_bytes / mebibyte);
  // New tables may take half of the space that the output leaves, and the log and smaller
  // compactions the rest.
  max_disk_size_bytes_ = (size_bytes + free_bytes) / 2;
  thread_ = std::jthread([this] { run_compaction(); });
}

void LowSpaceCompactor::run_compaction() {
  monitor_.set_urgent(true);
  const absl::Status status = compact_all_tables(database_);
  monitor_.set_urgent(false);
  monitor_.count_files(database_);
  const std::lock_guard lock(mutex_);
  if (!status.ok()) earliest_start_time_ = std::chrono::steady_clock::now() + failure_retry_delay;
  max_disk_size_bytes_.reset();
  compaction_ended_.notify_all();
}

}  // namespace hivegraph::storage
