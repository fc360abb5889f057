#include "server/data_directory_setup.h"

#include <filesystem>

#include "base/containers.h"
#include "base/directory_sync.h"
#include "base/logging.h"
#include "cluster/data_directory.h"
#include "legacy/upgrade.h"
#include "runtime/pinned_directory.h"
#include "runtime/system_runtime.h"
#include "runtime/termination_signal.h"
#include "server/host.h"
#include "slices/store_core.h"

namespace hivegraph::server {
namespace {

namespace fs = std::filesystem;

void make_private(const fs::path& path, std::error_code& error) {
  constexpr fs::perms shared_permissions = fs::perms::group_all | fs::perms::others_all;
  const fs::perms permissions = fs::status(path, error).permissions();
  if (error || (permissions & shared_permissions) == fs::perms::none) return;
  fs::permissions(path, shared_permissions, fs::perm_options::remove, error);
}

std::error_code make_store_private(const fs::path& store_path) {
  std::error_code error;
  make_private(store_path, error);
  if (error) return error;
  for (fs::recursive_directory_iterator entry(store_path, error), end; entry != end;
       entry.increment(error)) {
    // A new change time of its marker would make a version 1 store a copy.
    if (entry->path().filename().string().starts_with("marker-")) continue;
    make_private(entry->path(), error);
    if (error) break;
  }
  return error;
}

// A process that was killed, or whose sync failed, leaves directory changes that a power loss can
// still undo. This process must make them durable before it relies on what it finds.
absl::Status sync_directory_tree(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto names, get_system_file_system().list_directory(directory));
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", directory, name);
    std::error_code ignored_error;  // Opening the store reports it.
    if (fs::is_directory(path, ignored_error)) RETURN_IF_ERROR(sync_directory_tree(path));
  }
  return sync_directory(directory);
}

}  // namespace

absl::Status set_up_data_directory(const std::string& directory) {
  RETURN_IF_ERROR(pin_directory(directory));
  const fs::path pinned_path = resolve_pinned_path(directory);
  if (const absl::Status status = lock_directory(pinned_path); !status.ok()) {
    return {status.code(), restore_pinned_paths(std::string(status.message()))};
  }
  ASSIGN_OR_RETURN(const auto names, get_system_file_system().list_directory(directory));
  RETURN_IF_ERROR(sync_directory(directory));
  if (contains(names, "store")) RETURN_IF_ERROR(sync_directory_tree(directory + "/store"));
  bool has_foreign_files = false;
  for (const std::string& name : names) {
    if (!cluster::is_data_directory_entry(name)) {
      has_foreign_files |= name != "lost+found";
    } else if (const std::error_code error = make_store_private(pinned_path / name)) {
      // A container can get a new user at each start, and then has access only through the group.
      log_warning("cannot make {}/{} private: {}", directory, name, error.message());
    }
  }
  // The stores protect themselves, so a shared directory or a mount point of root can stay as it
  // is.
  std::error_code ignored_error;
  if (!has_foreign_files) make_private(pinned_path, ignored_error);
  return absl::OkStatus();
}

absl::Status convert_old_stores(const ServerOptions& options) {
  const size_t memory_bytes = options.memory_mib * mebibyte;
  // A store has at least about a third of its reactor's memory, and must be able to open a slice.
  const slices::StoreLimits limits({.memory_bytes = memory_bytes / 3 / options.reactor_count});
  const ImmediateTerminationScope termination_scope;
  ASSIGN_OR_RETURN(const auto runtime, create_system_runtime({}));
  // Running a stopped runtime joins its threads, and returns the reason for the stop.
  runtime->request_stop(legacy::upgrade_data_directory(*runtime, options.node.data_directory,
                                                       {.memory_bytes = memory_bytes,
                                                        .core_count = options.reactor_count,
                                                        .slice_limits = limits.slice,
                                                        .graph = options.graph}));
  return runtime->run();
}

}  // namespace hivegraph::server
