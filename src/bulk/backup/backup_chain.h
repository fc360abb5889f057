// The backups that a restore combines: for each part, a full backup and its increments.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bulk/backup/backup_directory.h"

namespace hivegraph::bulk {

struct RestoreSelection {
  std::vector<std::filesystem::path> directories;  // A full backup, and its increments in order.
  std::optional<uint64_t> until_ms;
  Partition partition;  // Of the sources. The first also has the keys.
};

struct BackupChain {
  std::vector<BackupPart> backups;  // The first is full, and each is the base of the next.
  uint64_t until_ms = 0;            // Later changes are not applied. Zero if it has no changes.

  const Manifest& get_full_manifest() const { return backups.front().manifest; }
};

// Returns the chains that have sources of the selection, in the order of their parts. It checks
// that each is complete, has no gap and covers `until_ms`, and checks every file.
absl::StatusOr<std::vector<BackupChain>> validate_chains(const RestoreSelection& selection);

// Returns a commit time in Unix milliseconds, and as a date.
std::string format_commit_time(uint64_t time_ms);

}  // namespace hivegraph::bulk
