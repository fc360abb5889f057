#include "legacy/copy_detection.h"

#include "cluster/progress_files.h"
#include "cluster/record_file.h"

namespace hivegraph::legacy {
namespace {

using cluster::DataDirectory;
using cluster::ProgressFiles;

struct StoredIdentity {
  NodeId node{};
  NodeId predecessor{};
  // These two are zero unless the store was created in version 1.
  uint64_t start_count = 0;
  FileIdentity marker;
};

absl::StatusOr<StoredIdentity> read_identity(FileSystem& file_system,
                                             const DataDirectory& directory) {
  auto identity =
      cluster::read_record_file<StoredIdentity>(file_system, directory.get_path("identity"));
  if (identity.ok() && identity->node != NodeId{}) return identity;
  return cluster::read_record_file<StoredIdentity>(file_system, directory.get_path("identity-2"));
}

// Release 0.1 replaces its progress file after each second with a write, and its metadata file
// after that at a clean stop. A restore in place keeps those inodes, so it leaves a record that is
// older than its file. See journal/version-1-ownership.md.
bool was_stopped_cleanly(FileSystem& file_system, const DataDirectory& directory,
                         const cluster::ProgressRecord& record) {
  constexpr Duration max_file_creation_delay = 100ms;  // A tenth of the interval between records.
  const auto progress = file_system.get_identity(directory.get_path("progress"));
  const auto metadata = file_system.get_identity(directory.get_path(cluster::metadata_file_name));
  return progress.ok() && metadata.ok() && progress->birth_time_ns != 0 &&
         metadata->birth_time_ns >= progress->birth_time_ns &&
         WallTime(Duration(progress->birth_time_ns)) <= record.wall_time + max_file_creation_delay;
}

// Each progress file names the inode of the other.
absl::Status replace_progress_inodes(FileSystem& file_system, const DataDirectory& directory) {
  for (const char* name : {"progress", "progress-2"}) {
    const absl::StatusOr<std::string> content = file_system.read_file(directory.get_path(name));
    if (absl::IsNotFound(content.status())) continue;
    RETURN_IF_ERROR(content.status());
    RETURN_IF_ERROR(file_system.write_file(directory.get_path(name), *content));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<bool> is_store_copy(FileSystem& file_system, const DataDirectory& directory) {
  ASSIGN_OR_RETURN(const auto progress, ProgressFiles::open_files(file_system, directory));
  const cluster::ProgressRecord& record = progress.get_loaded_record();
  if (record.sequence > 0) return !progress.are_files_original();
  ASSIGN_OR_RETURN(const StoredIdentity identity, read_identity(file_system, directory));
  if (identity.start_count == 0) return false;
  const absl::StatusOr<FileIdentity> marker = file_system.get_identity(
      directory.get_path(fmt::format("marker-{}", identity.start_count % 2)));
  if (absl::IsNotFound(marker.status())) return true;
  RETURN_IF_ERROR(marker.status());
  return was_stopped_cleanly(file_system, directory, record)
             ? !cluster::is_same_inode(*marker, identity.marker)
             : *marker != identity.marker;
}

absl::Status convert_progress_files(FileSystem& file_system, const DataDirectory& directory,
                                    bool was_copy) {
  ASSIGN_OR_RETURN(const bool is_copy, is_store_copy(file_system, directory));
  ASSIGN_OR_RETURN(const StoredIdentity identity, read_identity(file_system, directory));
  ASSIGN_OR_RETURN(ProgressFiles progress, ProgressFiles::open_files(file_system, directory));
  // With fewer than two records, a store without log records would count as new.
  for (uint64_t sequence = progress.get_loaded_record().sequence;
       identity.start_count > 0 && sequence < 2; ++sequence) {
    RETURN_IF_ERROR(progress.save_record(progress.get_loaded_record()));
  }
  if (was_copy || is_copy) RETURN_IF_ERROR(replace_progress_inodes(file_system, directory));
  RETURN_IF_ERROR(file_system.remove_path(directory.get_path("marker-0")));
  return file_system.remove_path(directory.get_path("marker-1"));
}

}  // namespace hivegraph::legacy
