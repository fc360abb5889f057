#pragma once

#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>

#include <memory>
#include <mutex>
#include <vector>

namespace hivegraph::storage {

// Shares one RocksDB snapshot for each commit. Creating or releasing one needs the database's
// mutex, which an ingestion holds while it reads tables. Thread-safe.
class SnapshotList {
 public:
  using Snapshot = std::shared_ptr<rocksdb::ManagedSnapshot>;

  // Does not block, and neither does releasing the result.
  Snapshot get_latest_snapshot() const {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

  // Takes a new snapshot, and releases the unused ones. Blocks.
  void update_snapshots(rocksdb::DB& database) {
    const std::lock_guard update_lock(update_mutex_);
    snapshots_.push_back(std::make_shared<rocksdb::ManagedSnapshot>(&database));
    {
      const std::lock_guard lock(mutex_);
      latest_ = snapshots_.back();
    }
    std::erase_if(snapshots_, [](const Snapshot& snapshot) { return snapshot.use_count() == 1; });
  }

 private:
  std::mutex update_mutex_;
  std::vector<Snapshot> snapshots_;
  mutable std::mutex mutex_;  // Guards `latest_`.
  Snapshot latest_;
};

}  // namespace hivegraph::storage
