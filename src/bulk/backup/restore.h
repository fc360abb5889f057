#pragma once

#include <filesystem>
#include <string_view>

#include "bulk/backup/manifest.h"
#include "bulk/client_pool.h"

namespace hivegraph::bulk {

// From before a restore's first write until after its last, this key holds the checksum of the
// backup's manifest. Backups omit it.
inline constexpr std::string_view unfinished_restore_key = "__hivegraph__:unfinished-restore";

enum class RestoreMode : uint8_t {
  Start,   // Requires a cluster without edges and keys.
  Resume,  // Requires that the cluster has an unfinished restore of the same backup.
};

// Loads the backup for which validate_backup() returned `manifest`.
absl::Status restore_backup(ClientPool& pool, const std::filesystem::path& directory,
                            const Manifest& manifest, RestoreMode mode);

}  // namespace hivegraph::bulk
