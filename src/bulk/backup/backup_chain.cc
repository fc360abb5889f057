#include "bulk/backup/backup_chain.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace hivegraph::bulk {
namespace {

absl::Status append_backup(BackupPart backup, BackupChain& chain) {
  const std::string name = backup.directory.string();
  if (chain.backups.empty() != backup.manifest.base_checksum.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("{} is {}; pass one full backup, and then its increments in order", name,
                    chain.backups.empty() ? "an increment" : "a second full backup"));
  }
  if (!chain.backups.empty()) {
    const auto& [base_directory, base] = chain.backups.back();
    if (backup.manifest.cluster_id != base.cluster_id) {
      return absl::FailedPreconditionError(
          fmt::format("{} is of another cluster than {}", name, base_directory.string()));
    }
    if (backup.manifest.base_checksum != base.checksum || !backup.manifest.changes) {
      return absl::FailedPreconditionError(fmt::format(
          "there is a gap between {} and {}: the increment's base has the checksum {}, not {}",
          base_directory.string(), name, backup.manifest.base_checksum, base.checksum));
    }
  }
  if (backup.manifest.changes) {
    chain.until_ms = std::max(chain.until_ms, backup.manifest.changes->end_time_ms);
  }
  chain.backups.push_back(std::move(backup));
  return absl::OkStatus();
}

absl::Status compare_chains(const BackupChain& first, const BackupChain& chain) {
  if (chain.get_full_manifest().cluster_id != first.get_full_manifest().cluster_id) {
    return absl::FailedPreconditionError(fmt::format("{} is of another cluster than {}",
                                                     chain.backups.front().directory.string(),
                                                     first.backups.front().directory.string()));
  }
  if (chain.backups.size() == first.backups.size()) return absl::OkStatus();
  const BackupChain& shorter = chain.backups.size() < first.backups.size() ? chain : first;
  return absl::NotFoundError(
      fmt::format("backup is incomplete: {} lacks an increment that another part has",
                  shorter.backups.back().directory.string()));
}

absl::Status limit_chain(uint64_t until_ms, BackupChain& chain) {
  const std::optional<ChangeBackup>& changes = chain.get_full_manifest().changes;
  const std::string name = chain.backups.front().directory.string();
  if (!changes) {
    return absl::FailedPreconditionError(fmt::format(
        "--until needs a backup that was taken with a retention, and {} was not", name));
  }
  if (until_ms < changes->end_time_ms || until_ms > chain.until_ms) {
    return absl::OutOfRangeError(fmt::format(
        "--until must be from {}, the end of {}, to {}, the end of {}; got {}",
        format_commit_time(changes->end_time_ms), name, format_commit_time(chain.until_ms),
        chain.backups.back().directory.string(), until_ms));
  }
  chain.until_ms = until_ms;
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<BackupChain>> validate_chains(const RestoreSelection& selection) {
  const auto is_selected = [&](Partition part) { return selection.partition.overlaps(part); };
  std::vector<BackupPart> parts;
  for (const std::filesystem::path& directory : selection.directories) {
    ASSIGN_OR_RETURN(std::vector<BackupPart> found_parts, find_parts(directory, is_selected));
    std::ranges::move(found_parts, std::back_inserter(parts));
  }
  RETURN_IF_ERROR(check_parts_exist(parts, is_selected));
  std::map<size_t, BackupChain> chains_by_index;
  for (BackupPart& part : parts) {
    BackupChain& chain = chains_by_index[part.manifest.partition.index];
    RETURN_IF_ERROR(append_backup(std::move(part), chain));
  }
  std::vector<BackupChain> chains;
  for (auto& [index, chain] : chains_by_index) {
    if (selection.until_ms) RETURN_IF_ERROR(limit_chain(*selection.until_ms, chain));
    chains.push_back(std::move(chain));
    RETURN_IF_ERROR(compare_chains(chains.front(), chains.back()));
  }
  for (const BackupChain& chain : chains) {
    for (const auto& [directory, manifest] : chain.backups) {
      RETURN_IF_ERROR(validate_files(directory, manifest));
    }
  }
  return chains;
}

std::string format_commit_time(uint64_t time_ms) {
  return fmt::format(
      "{} ({})", time_ms,
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(static_cast<int64_t>(time_ms)),
                       absl::UTCTimeZone()));
}

}  // namespace hivegraph::bulk
