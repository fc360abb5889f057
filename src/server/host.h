// Properties of the machine and of this process. Every function can block.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"

namespace hivegraph::server {

struct ProcessUsage {
  double user_cpu_seconds = 0;
  double system_cpu_seconds = 0;
  uint64_t resident_bytes = 0;
  uint64_t used_disk_bytes = 0;
  uint64_t engine_disk_bytes = 0;  // The part that is in the directory of the slices.
  uint64_t free_disk_bytes = 0;
};

ProcessUsage measure_process_usage(const std::string& data_directory);

// Takes a few microseconds, so a reactor may call it. Returns 0 without /proc.
uint64_t measure_resident_bytes();

std::string get_host_name();

// Returns an empty string if the kernel does not provide one.
std::string read_boot_id();

// Returns the CPUs in this process's affinity mask, in ascending order.
std::vector<int> list_allowed_cpus();

// These two respect the limits of a container.
size_t get_usable_cpu_count();
size_t get_usable_memory_bytes();

// Returns whether every address of `host` is a loopback address.
absl::StatusOr<bool> is_loopback_host(const std::string& host);

// Creates `directory` if it is missing, and locks it until the process exits.
absl::Status lock_directory(const std::string& directory);

}  // namespace hivegraph::server
