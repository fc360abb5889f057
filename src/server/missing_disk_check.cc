#include "server/missing_disk_check.h"

#include <absl/strings/escaping.h>
#include <mntent.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <sstream>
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

cluster::StoreMount find_store_mount(const std::string& directory,
                                     const std::string& mount_info_path) {
  const std::string path = normalize_directory(directory);
  std::ifstream mount_info(mount_info_path);
  // A line starts with the mount's ID, its parent's ID, the device, the mounted directory and the
  // mount point; see proc_pid_mountinfo(5). The walk from the root enters only a child of the
  // current mount, so it skips the mounts that others hide.
  struct Entry {
    std::string id, parent_id, device, source, mount_point;
  };
  std::multimap<size_t, Entry> entries;  // By the length of the mount point.
  for (std::string line; std::getline(mount_info, line);) {
    Entry entry;
    std::istringstream(line) >> entry.id >> entry.parent_id >> entry.device >> entry.source >>
        entry.mount_point;
    absl::CUnescape(std::string(entry.mount_point), &entry.mount_point);
    if (path.starts_with((std::filesystem::path(entry.mount_point) / "").string())) {
      entries.emplace(entry.mount_point.size(), entry);
    }
  }
  const Entry* current = nullptr;
  for (const auto& [length, entry] : entries) {
    if (!current || entry.parent_id == current->id) current = &entry;
  }
  if (!current) return {};
  const auto depth = current->source == "/" ? 0 : std::ranges::count(current->source, '/');
  return {current->mount_point, static_cast<uint32_t>(depth)};
}

}  // namespace hivegraph::server
