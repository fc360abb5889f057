#pragma once

#include <absl/synchronization/notification.h>
#include <rocksdb/db.h>

#include <thread>

#include "storage/engine/compaction_monitor.h"
#include "storage/engine/full_compactor.h"
#include "storage/engine/garbage_estimator.h"

namespace hivegraph::storage {

// Requests a full compaction when writes have nearly stopped and much of the data may be obsolete.
// Under continuing writes it does so less eagerly. RocksDB itself compacts only in response to the
// volume of further writes.
class SpaceReclaimer {
 public:
  SpaceReclaimer(rocksdb::DB& database, const CompactionMonitor& monitor, FullCompactor& compactor,
                 GarbageEstimator& estimator, const RocksDbOptions& options);
  // Waits for a requested compaction, unless `compactor` has been cancelled.
  ~SpaceReclaimer();

 private:
  void start_maintenance(Duration delay);
  void run_until_stopped(Duration idle_interval);
  // Returns false if there is too little garbage for a compaction.
  absl::StatusOr<bool> reclaim_space(uint64_t disk_size_bytes, bool is_idle);

  rocksdb::DB& database_;
  const CompactionMonitor& monitor_;
  FullCompactor& compactor_;
  GarbageEstimator& estimator_;
  absl::Notification stop_request_;
  std::jthread thread_;
};

}  // namespace hivegraph::storage
