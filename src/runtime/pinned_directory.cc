#include "runtime/pinned_directory.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <system_error>

#include "runtime/system_runtime.h"

namespace hivegraph {
namespace {

std::mutex pinned_prefixes_mutex;
// Maps a path to that of its descriptor. Both end with a separator.
std::map<std::string, std::string> pinned_prefixes;

}  // namespace

absl::Status pin_directory(const std::string& path) {
  RETURN_IF_ERROR(get_system_file_system().create_directories(path));
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    return absl::FailedPreconditionError(fmt::format("cannot use the directory {}: {}", path,
                                                     std::generic_category().message(errno)));
  }
  std::string descriptor_path = fmt::format("/proc/self/fd/{}/", descriptor);
  if (access(descriptor_path.c_str(), F_OK) != 0) {
    close(descriptor);
    return absl::FailedPreconditionError(fmt::format(
        "cannot access the directory {} as {}; /proc must be mounted", path, descriptor_path));
  }
  const std::lock_guard lock(pinned_prefixes_mutex);
  const std::string prefix = path.substr(0, path.find_last_not_of('/') + 1) + '/';
  if (!pinned_prefixes.try_emplace(prefix, std::move(descriptor_path)).second) close(descriptor);
  return absl::OkStatus();
}

std::string resolve_pinned_path(const std::string& path) {
  const std::lock_guard lock(pinned_prefixes_mutex);
  for (const auto& [prefix, descriptor_path] : pinned_prefixes) {
    if (path.starts_with(prefix)) return descriptor_path + path.substr(prefix.size());
    if (path + '/' == prefix) return descriptor_path;
  }
  return path;
}

std::string restore_pinned_paths(std::string message) {
  const std::lock_guard lock(pinned_prefixes_mutex);
  for (const auto& [prefix, descriptor_path] : pinned_prefixes) {
    absl::StrReplaceAll({{descriptor_path, prefix}}, &message);
  }
  return message;
}

}  // namespace hivegraph
