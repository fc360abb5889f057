#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bulk/backup/backup_chain.h"
#include "bulk/backup/restore_record.h"
#include "bulk/client_pool.h"
#include "bulk/loading/bulk_loader.h"

namespace hivegraph::bulk {

struct RecordedPurge {
  uint64_t vertex = 0;
  uint64_t commit_time_ms = 0;
  std::string filters;  // JSON.
};

struct RestoreSummary {
  BackupCounts counts;  // Of the selected records.
  size_t type_count = 0;
  // Every change up to it is applied. Zero for a backup without changes.
  uint64_t until_ms = 0;
  std::vector<RecordedPurge> later_purges;  // The restored state precedes them.
  bool awaits_other_partitions = false;
};

// Loads the `chains` that validate_chains() returned for `selection`. If `pool` is null, it only
// reads their changes.
absl::StatusOr<RestoreSummary> restore_backup(ClientPool* pool, const RestoreSelection& selection,
                                              const std::vector<BackupChain>& chains,
                                              RestoreMode mode, const BulkResources& resources);

}  // namespace hivegraph::bulk
