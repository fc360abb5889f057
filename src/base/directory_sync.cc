#include "base/directory_sync.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace hivegraph {
namespace {

namespace fs = std::filesystem;

absl::Status make_sync_error(const fs::path& path) {
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number, fmt::format("cannot sync '{}'", path.string()));
}

absl::Status open_and_sync(const fs::path& path, int (*sync_descriptor)(int)) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_sync_error(path);
  absl::Status status = sync_descriptor(descriptor) == 0 ? absl::OkStatus() : make_sync_error(path);
  close(descriptor);
  return status;
}

bool is_file_system_root(const fs::path& directory) {
  struct stat child{};
  struct stat parent{};
  return stat(directory.c_str(), &child) == 0 && stat((directory / "..").c_str(), &parent) == 0 &&
         (child.st_dev != parent.st_dev || child.st_ino == parent.st_ino);
}

}  // namespace

absl::Status sync_directory(const fs::path& directory) { return open_and_sync(directory, fsync); }

absl::Status sync_ancestor(const fs::path& directory, const fs::path& descendant) {
  const absl::Status status = sync_directory(directory);
  return absl::IsPermissionDenied(status) ? open_and_sync(descendant, syncfs) : status;
}

absl::Status sync_ancestors(const fs::path& directory) {
  for (fs::path path = directory; !is_file_system_root(path);) {
    path /= "..";
    const absl::Status status = sync_directory(path);
    // That call syncs the whole file system.
    if (absl::IsPermissionDenied(status)) return sync_ancestor(path, directory);
    RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace hivegraph
