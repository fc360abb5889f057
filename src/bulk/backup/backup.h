#pragma once

#include <filesystem>
#include <vector>

#include "bulk/backup/manifest.h"
#include "bulk/client_pool.h"

namespace hivegraph::bulk {

struct BackupOptions {
  std::filesystem::path directory;       // New or empty, unless the backup resumes.
  std::filesystem::path base_directory;  // Empty for a full backup.
  // An increment has the parts of its base, of which this selects every Nth.
  Partition partition;
  bool resumes = false;
};

// Copies the edge types, the edges and the key-value data, or their changes since the base. Each
// edge is stored once, from its forward list, so both directions agree after a restore. Returns the
// manifest of each part.
absl::StatusOr<std::vector<Manifest>> create_backup(ClientPool& pool, const BackupOptions& options);

}  // namespace hivegraph::bulk
