// A directory entry survives a power loss only after a sync of its directory, whichever process
// created it. These calls block.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace hivegraph {

// Makes the entries of `directory` durable.
absl::Status sync_directory(const std::filesystem::path& directory);

// The same for a `directory` that may lack read permission. `descendant` must be readable and on
// the same file system.
absl::Status sync_ancestor(const std::filesystem::path& directory,
                           const std::filesystem::path& descendant);

// Makes the entries durable that lead from the root of its file system to `directory`.
absl::Status sync_ancestors(const std::filesystem::path& directory);

}  // namespace hivegraph
