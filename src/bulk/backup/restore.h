#pragma once

#include <filesystem>

#include "bulk/backup/manifest.h"
#include "bulk/client_pool.h"

namespace hivegraph::bulk {

// Returns an error if the cluster holds an edge or a key.
absl::Status check_cluster_is_empty(ClientPool& pool);

// Loads the backup for which validate_backup() returned `manifest`. Idempotent.
absl::Status restore_backup(ClientPool& pool, const std::filesystem::path& directory,
                            const Manifest& manifest);

}  // namespace hivegraph::bulk
