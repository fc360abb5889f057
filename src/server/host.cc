#include "server/host.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/directory_sync.h"
#include "base/types.h"
#include "server/cgroup_limits.h"

namespace hivegraph::server {
namespace {

// A killed process holds its lock until the kernel has released its memory.
constexpr Duration lock_timeout = 2s;
constexpr Duration lock_retry_interval = 20ms;

double convert_to_seconds(const timeval& time) { return time.tv_sec + (time.tv_usec * 1e-6); }

void add_file_sizes(const std::filesystem::path& data_directory, ProcessUsage& usage) {
  const std::string slice_prefix = data_directory / "store/slices/";
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(data_directory, error), end;
       entry != end; entry.increment(error)) {
    const uint64_t size_bytes = entry->file_size(error);
    if (error) continue;
    usage.used_disk_bytes += size_bytes;
    if (entry->path().native().starts_with(slice_prefix)) usage.engine_disk_bytes += size_bytes;
  }
}

bool is_loopback_address(const addrinfo& address) {
  if (address.ai_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<sockaddr_in6*>(address.ai_addr)->sin6_addr);
  }
  const uint32_t ip = ntohl(reinterpret_cast<sockaddr_in*>(address.ai_addr)->sin_addr.s_addr);
  return ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

}  // namespace

uint64_t measure_resident_bytes() {
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  const ssize_t size_bytes = pread(descriptor, text.data(), text.size() - 1, 0);
  const char* second_field = size_bytes > 0 ? std::strchr(text.data(), ' ') : nullptr;
  return second_field != nullptr ? std::strtoull(second_field, nullptr, 10) * getpagesize() : 0;
}

ProcessUsage measure_process_usage(const std::string& data_directory) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(data_directory, error).available;
  ProcessUsage result{.user_cpu_seconds = convert_to_seconds(usage.ru_utime),
                      .system_cpu_seconds = convert_to_seconds(usage.ru_stime),
                      .resident_bytes = measure_resident_bytes(),
                      .free_disk_bytes = error ? 0 : free_bytes};
  add_file_sizes(data_directory, result);
  return result;
}

std::string get_host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

std::vector<int> list_allowed_cpus() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof(mask), &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

size_t get_usable_cpu_count() {
  return std::max<size_t>(std::min(list_allowed_cpus().size(), read_cgroup_limits().cpu_count), 1);
}

size_t get_usable_memory_bytes() {
  const size_t physical_bytes = sysconf(_SC_PHYS_PAGES) * getpagesize();
  return std::min(physical_bytes, read_cgroup_limits().memory_bytes);
}

absl::StatusOr<bool> is_loopback_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &addresses)) {
    return absl::InvalidArgumentError(
        fmt::format("cannot resolve the host '{}': {}", host, gai_strerror(error)));
  }
  bool is_loopback = true;
  for (const addrinfo* address = addresses; address != nullptr; address = address->ai_next) {
    is_loopback &= is_loopback_address(*address);
  }
  freeaddrinfo(addresses);
  return is_loopback;
}

absl::Status lock_directory(const std::string& directory) {
  const auto make_error = [&](const std::string& reason) {
    return absl::FailedPreconditionError(
        fmt::format("cannot use the directory {}: {}", directory, reason));
  };
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_error(error.message());
  // A directory that exists can be as recent as one that this call has created.
  RETURN_IF_ERROR(sync_ancestors(directory));
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_error(std::generic_category().message(errno));
  for (Duration waited{}; waited < lock_timeout; waited += lock_retry_interval) {
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
    std::this_thread::sleep_for(lock_retry_interval);
  }
  close(descriptor);
  return make_error("it is locked by another process");
}

}  // namespace hivegraph::server
