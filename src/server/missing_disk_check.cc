#include "server/missing_disk_check.h"

#include <mntent.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "base/containers.h"
#include "cluster/data_directory.h"
#include "runtime/system_runtime.h"

namespace hivegraph::server {
namespace {

// Returns an absolute path without links that ends with a separator.
std::string normalize_directory(const std::string& path) {
  std::error_code error;  // The result is then empty.
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path), error) / "";
}

std::vector<std::string> list_mount_points(const std::string& table_path) {
  std::vector<std::string> paths;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent(table_path.c_str(), "re"),
                                                          endmntent);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the process has one thread so far.
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (entry->mnt_dir[0] == '/') paths.push_back(std::filesystem::path(entry->mnt_dir) / "");
  }
  return paths;
}

}  // namespace

absl::Status check_for_missing_disk(const std::string& directory, bool requires_store,
                                    const MountTables& tables) {
  const auto names = get_system_file_system().list_directory(directory);
  if (names.ok() && std::ranges::any_of(*names, cluster::is_data_directory_entry)) {
    return absl::OkStatus();
  }
  if (requires_store) {
    return absl::FailedPreconditionError(fmt::format(
        "--data-dir {} holds no store, and --require-store is set. Mount the node's disk; for a "
        "new disk, create the empty directory {}/store",
        directory, directory));
  }
  const std::string path = normalize_directory(directory);
  const std::vector<std::string> mounted_paths = list_mount_points(tables.mounted_path);
  for (const std::string& configured_path : list_mount_points(tables.configured_path)) {
    const std::string mount_point = normalize_directory(configured_path);
    if (mount_point.size() > 1 && path.starts_with(mount_point) &&
        !contains(mounted_paths, mount_point)) {
      return absl::FailedPreconditionError(
          fmt::format("--data-dir {} holds no store, and {}, which {} lists, is not mounted",
                      directory, mount_point, tables.configured_path));
    }
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::server
