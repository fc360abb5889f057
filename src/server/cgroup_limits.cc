#include "server/cgroup_limits.h"

#include <absl/strings/str_split.h>

#include <fstream>
#include <string>
#include <vector>

namespace hivegraph::server {
namespace {

// The absence of a limit is "max" in version 2, and -1 or a huge number in version 1.
void apply_group_limits(const std::filesystem::path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (size_t limit_bytes = 0; std::ifstream(directory / name) >> limit_bytes) {
      limits.memory_bytes = std::min(limits.memory_bytes, limit_bytes);
    }
  }
  int64_t quota_us = 0;
  int64_t period_us = 0;
  std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  if (quota_us > 0 && period_us > 0) {
    limits.cpu_count = std::min<size_t>(limits.cpu_count, quota_us / period_us);
  }
}

}  // namespace

CgroupLimits read_cgroup_limits(const std::filesystem::path& membership_path,
                                const std::filesystem::path& mount_directory) {
  CgroupLimits limits;
  std::ifstream file(membership_path);
  // A line is ID:CONTROLLERS:PATH. Version 2 lists no controllers, and has no subdirectory for
  // each.
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    for (const absl::string_view controller : absl::StrSplit(fields[1], ',')) {
      // In a container the mount's root can be the group itself, so that PATH does not exist.
      std::filesystem::path directory = mount_directory / std::string(controller);
      apply_group_limits(directory, limits);
      for (const auto& component : std::filesystem::path(fields[2]).relative_path()) {
        apply_group_limits(directory /= component, limits);
      }
    }
  }
  return limits;
}

}  // namespace hivegraph::server
