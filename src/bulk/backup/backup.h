#pragma once

#include <filesystem>

#include "bulk/backup/manifest.h"
#include "bulk/client_pool.h"

namespace hivegraph::bulk {

// Copies the edge types, the edges and the key-value data into `directory`, which must be new or
// empty. Each edge is stored once, from its forward list, so both directions agree after a restore.
absl::StatusOr<Manifest> create_backup(ClientPool& pool, const std::filesystem::path& directory);

}  // namespace hivegraph::bulk
