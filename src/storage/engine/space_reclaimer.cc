#include "storage/engine/space_reclaimer.h"

#include <rocksdb/sst_file_manager.h>

#include <utility>

#include "base/logging.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// These are relative to the size on disk.
constexpr uint64_t max_idle_write_percent = 1;
constexpr uint64_t max_idle_garbage_percent = 12;
constexpr uint64_t max_busy_garbage_percent = 45;
// Writes and garbage below this size are negligible at any size on disk.
constexpr uint64_t negligible_bytes = 256 * kibibyte;
// Limits the cost under a steady, low write rate to 4% of a core.
constexpr int wait_to_compaction_ratio = 25;
// That limit is lifted after this many idle intervals without any write.
constexpr int quiet_interval_count = 2;
// Under continuing writes, RocksDB has this many idle intervals to run a full compaction itself.
constexpr int busy_interval_count = 4;
constexpr absl::Duration capacity_poll_interval = absl::Milliseconds(20);

bool is_significant(uint64_t size_bytes, uint64_t disk_size_bytes, uint64_t max_percent) {
  return size_bytes > std::max(negligible_bytes, disk_size_bytes / 100 * max_percent);
}

}  // namespace

SpaceReclaimer::SpaceReclaimer(rocksdb::DB& database, const CompactionMonitor& monitor,
                               FullCompactor& compactor, GarbageEstimator& estimator,
                               const RocksDbOptions& options)
    : database_(database),
      monitor_(monitor),
      compactor_(compactor),
      estimator_(estimator),
      thread_([this, options] {
        start_maintenance(options.maintenance_delay);
        run_until_stopped(options.idle_interval);
      }) {}

SpaceReclaimer::~SpaceReclaimer() { stop_request_.Notify(); }

void SpaceReclaimer::start_maintenance(Duration delay) {
  if (delay == 0s) return;
  const auto end_time = std::chrono::steady_clock::now() + delay;
  while (std::chrono::steady_clock::now() < end_time && !monitor_.is_near_capacity()) {
    if (stop_request_.WaitForNotificationWithTimeout(capacity_poll_interval)) return;
  }
  database_.GetDBOptions().sst_file_manager->SetDeleteRateBytesPerSecond(
      file_deletion_bytes_per_second);
  // It fails only if the options file cannot be written, and takes effect even then.
  database_.EnableAutoCompaction({database_.DefaultColumnFamily()}).PermitUncheckedError();
}

void SpaceReclaimer::run_until_stopped(Duration idle_interval) {
  using Clock = std::chrono::steady_clock;
  uint64_t committed_bytes = 0;
  bool may_have_garbage = true;
  Clock::time_point last_write_time = Clock::now();
  Clock::time_point earliest_start_time = last_write_time;
  while (!stop_request_.WaitForNotificationWithTimeout(absl::FromChrono(idle_interval))) {
    const EngineStatistics statistics = monitor_.get_statistics();
    const Clock::time_point now = Clock::now();
    const uint64_t written_bytes =
        statistics.committed_bytes - std::exchange(committed_bytes, statistics.committed_bytes);
    if (written_bytes > 0) {
      may_have_garbage = true;
      last_write_time = now;
    }
    const bool is_idle =
        !is_significant(written_bytes, statistics.disk_size_bytes, max_idle_write_percent);
    const bool is_overdue =
        monitor_.get_time_since_full_compaction() > busy_interval_count * idle_interval;
    if (!may_have_garbage || !(is_idle || is_overdue) ||
        now < std::min(earliest_start_time,
                       last_write_time + (quiet_interval_count * idle_interval))) {
      continue;
    }
    const absl::StatusOr<bool> has_compacted = reclaim_space(statistics.disk_size_bytes, is_idle);
    // A snapshot can have kept obsolete data through the compaction. One that did not fit is
    // requested again, because space can return without a write.
    may_have_garbage = !is_idle || has_compacted.value_or(false) ||
                       absl::IsFailedPrecondition(has_compacted.status());
    if (!has_compacted.ok() && !absl::IsCancelled(has_compacted.status())) {
      log_warning("cannot reclaim disk space: {}", has_compacted.status().ToString());
    }
    earliest_start_time = now + (Clock::now() - now) * wait_to_compaction_ratio;
  }
}

absl::StatusOr<bool> SpaceReclaimer::reclaim_space(uint64_t disk_size_bytes, bool is_idle) {
  const uint64_t max_garbage_percent =
      is_idle ? max_idle_garbage_percent : max_busy_garbage_percent;
  ASSIGN_OR_RETURN(const GarbageEstimate estimate, estimator_.compute_estimate(database_));
  if (!is_significant(estimate.max_garbage_bytes, disk_size_bytes, max_garbage_percent))
    return false;
  RETURN_IF_ERROR(compactor_.compact_tables(estimate.deleted_bytes));
  return true;
}

}  // namespace hivegraph::storage
