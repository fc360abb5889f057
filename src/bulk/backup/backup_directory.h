// The layout of a backup's directory, and the exclusive right to write it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "bulk/backup/manifest.h"

namespace hivegraph::bulk {

// A complete backup of one partition of the sources.
struct BackupPart {
  std::filesystem::path directory;
  Manifest manifest;
};

// Returns `directory` itself for a partition that covers all sources.
std::filesystem::path get_part_directory(const std::filesystem::path& directory,
                                         Partition partition);

// Reads the manifest of `directory`, or else those of its selected subdirectories. The others can
// be incomplete. Fails if none is selected.
absl::StatusOr<std::vector<BackupPart>> find_parts(
    const std::filesystem::path& directory, const std::function<bool(Partition)>& is_selected);

// Requires that `parts`, which is not empty, has one number of parts, and each selected one of
// them.
absl::Status check_parts_exist(std::span<const BackupPart> parts,
                               const std::function<bool(Partition)>& is_selected);

// Whether a backup has finished in `directory`, and has released it.
bool has_finished_backup(const std::filesystem::path& directory);

// Holds a lock on the directory of an unfinished backup, which ends with the process.
class BackupDirectory {
 public:
  // Creates the directory of a part of the backup in `root`, or requires it to be empty. With
  // `resumes`, it may hold an interrupted backup. `root` may hold only the other parts.
  static absl::StatusOr<std::unique_ptr<BackupDirectory>> open(const std::filesystem::path& root,
                                                               Partition partition, bool resumes);
  BackupDirectory(std::filesystem::path path, int lock_descriptor)
      : path_(std::move(path)), lock_descriptor_(lock_descriptor) {}
  BackupDirectory(const BackupDirectory&) = delete;
  // Leaves the directory empty if the backup has saved neither a checkpoint nor its manifest.
  ~BackupDirectory();

  const std::filesystem::path& get_path() const { return path_; }

  // Returns null if there is none.
  absl::StatusOr<nlohmann::json> read_checkpoint() const;
  // The files that `checkpoint` lists must be durable.
  absl::Status write_checkpoint(nlohmann::json checkpoint) const;
  // Removes the data files that `manifest` does not list.
  void remove_other_files(const Manifest& manifest) const;
  // Completes the backup.
  absl::Status write_manifest(const Manifest& manifest) const;

 private:
  std::filesystem::path path_;
  int lock_descriptor_;
};

}  // namespace hivegraph::bulk
