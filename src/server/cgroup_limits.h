#pragma once

#include <cstdint>
#include <filesystem>

namespace hivegraph::server {

struct CgroupLimits {
  size_t memory_bytes = SIZE_MAX;
  size_t cpu_count = SIZE_MAX;  // The quota, rounded down.
};

// Returns the lowest limits of the process's control groups and of their ancestors, in version 1
// or 2. Blocks.
CgroupLimits read_cgroup_limits(const std::filesystem::path& membership_path = "/proc/self/cgroup",
                                const std::filesystem::path& mount_directory = "/sys/fs/cgroup");

}  // namespace hivegraph::server
