#include "storage/engine/full_compactor.h"

#include <rocksdb/convenience.h>

#include <future>

#include "base/logging.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// These are relative to the size of the tables, which bounds a compaction's output.
constexpr uint64_t min_free_percent = 175;
constexpr uint64_t max_largest_run_percent = 80;

// A compaction leaves this much of the free space at its start to the log.
constexpr uint64_t reserved_percent = 10;
constexpr uint64_t max_reserved_bytes = 128 * mebibyte;
constexpr Duration space_poll_interval = 10ms;

constexpr Duration failure_retry_delay = 30s;

absl::Status make_shutdown_error() { return absl::CancelledError("the engine is shutting down"); }

// RocksDB keeps the output of a cancelled compaction until it next scans its directory, which can
// be hours later. Enabling file deletions forces that scan.
absl::Status delete_unreferenced_files(rocksdb::DB& database) {
  RETURN_IF_ERROR(convert_status(database.DisableFileDeletions()));
  return convert_status(database.EnableFileDeletions(/*force=*/false));
}

}  // namespace

FullCompactor::FullCompactor(rocksdb::DB& database, CompactionMonitor& monitor,
                             const RocksDbOptions& options)
    : database_(database), monitor_(monitor), get_free_disk_bytes_(options.get_free_disk_bytes) {}

FullCompactor::~FullCompactor() {
  cancel_compactions();
  // CompactRange() ignores its cancellation while it waits for an automatic compaction.
  rocksdb::CancelAllBackgroundWork(&database_, /*wait=*/false);
}

absl::Status FullCompactor::compact_tables(uint64_t deleted_bytes) {
  std::unique_lock lock(mutex_);
  if (is_cancelled_) return make_shutdown_error();
  RETURN_IF_ERROR(ensure_compaction_runs(deleted_bytes));
  return wait_for_compaction(lock);
}

void FullCompactor::wait_for_space() {
  std::unique_lock lock(mutex_);
  if (is_cancelled_) return;
  if (!max_disk_size_bytes_) compact_urgently_if_space_is_low();
  if (max_disk_size_bytes_ && monitor_.get_statistics().disk_size_bytes >= *max_disk_size_bytes_) {
    wait_for_compaction(lock).IgnoreError();
  }
}

void FullCompactor::cancel_compactions() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  state_changed_.notify_all();
}

uint64_t FullCompactor::read_free_bytes() const {
  if (get_free_disk_bytes_) return get_free_disk_bytes_();
  return read_available_bytes(database_.GetName());
}

void FullCompactor::compact_urgently_if_space_is_low() {
  const EngineStatistics statistics = monitor_.get_statistics();
  const uint64_t size_bytes = statistics.disk_size_bytes;
  const uint64_t free_bytes = read_free_bytes();
  const bool is_space_low = free_bytes < size_bytes / 100 * min_free_percent;
  const bool may_have_garbage =
      statistics.largest_run_bytes < size_bytes / 100 * max_largest_run_percent;
  if (!is_space_low || !may_have_garbage ||
      std::chrono::steady_clock::now() < earliest_urgent_time_) {
    return;
  }
  if (!ensure_compaction_runs(/*deleted_bytes=*/0).ok()) return;

  log_warning(
      "the disk has {} MiB free beside {} MiB of tables; compacting them, which can delay writes",
      free_bytes / mebibyte, size_bytes / mebibyte);
  // New tables may take half of the space that the output leaves, and the log and smaller
  // compactions the rest.
  max_disk_size_bytes_ = (size_bytes + free_bytes) / 2;
  monitor_.set_urgent(true);
}

absl::Status FullCompactor::ensure_compaction_runs(uint64_t deleted_bytes) {
  if (is_running_) return absl::OkStatus();
  // The largest run approximates the live data as of the last full compaction.
  const uint64_t largest_run_bytes = monitor_.get_statistics().largest_run_bytes;
  const uint64_t output_bytes = largest_run_bytes - std::min(largest_run_bytes, deleted_bytes);
  const uint64_t free_bytes = read_free_bytes();
  const uint64_t reserved_bytes = std::min(free_bytes / 100 * reserved_percent, max_reserved_bytes);
  if (output_bytes + reserved_bytes >= free_bytes) {
    return absl::FailedPreconditionError(
        fmt::format("a full compaction needs about {} MiB, but the disk has {} MiB free",
                    (output_bytes + reserved_bytes) / mebibyte, free_bytes / mebibyte));
  }
  is_running_ = true;
  thread_ =
      std::jthread([this, reserved_bytes] { finish_compaction(run_compaction(reserved_bytes)); });
  return absl::OkStatus();
}

absl::Status FullCompactor::wait_for_compaction(std::unique_lock<std::mutex>& lock) {
  const uint64_t initial_count = finished_count_;
  state_changed_.wait(lock, [&] { return is_cancelled_ || finished_count_ != initial_count; });
  return is_cancelled_ ? make_shutdown_error() : last_status_;
}

absl::Status FullCompactor::run_compaction(uint64_t reserved_bytes) {
  std::atomic<bool> should_abort = false;
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.canceled = &should_abort;
  std::future<rocksdb::Status> result = std::async(
      std::launch::async, [&] { return database_.CompactRange(options, nullptr, nullptr); });
  while (!should_abort && result.wait_for(space_poll_interval) == std::future_status::timeout) {
    const std::lock_guard lock(mutex_);
    should_abort = is_cancelled_ || read_free_bytes() < reserved_bytes;
  }
  const rocksdb::Status status = result.get();
  if (!status.IsManualCompactionPaused()) return convert_status(status);
  RETURN_IF_ERROR(delete_unreferenced_files(database_));
  return absl::ResourceExhaustedError(
      fmt::format("a full compaction was cancelled because the disk had less than {} MiB free",
                  reserved_bytes / mebibyte));
}

void FullCompactor::finish_compaction(absl::Status status) {
  monitor_.count_files(database_);
  const std::lock_guard lock(mutex_);
  monitor_.set_urgent(false);
  if (!status.ok()) earliest_urgent_time_ = std::chrono::steady_clock::now() + failure_retry_delay;
  last_status_ = std::move(status);
  max_disk_size_bytes_.reset();
  is_running_ = false;
  ++finished_count_;
  state_changed_.notify_all();
}

}  // namespace hivegraph::storage
