// Loaded into a server with LD_PRELOAD, to slow its disk and to shift its wall clock. The fault
// injector changes the settings at run time, in the file that HIVEGRAPH_FAULT_FILE names.
// libfaketime hangs in the server, which calls clock_gettime during that library's initialization.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

struct Settings {
  std::atomic<int64_t> disk_delay_microseconds;
  std::atomic<int64_t> clock_offset_seconds;
  std::atomic<int64_t> compaction_microseconds_per_mib;
};

const Settings* map_settings() {
  const char* path = std::getenv("HIVEGRAPH_FAULT_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* address = mmap(nullptr, sizeof(Settings), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    std::perror("cannot map HIVEGRAPH_FAULT_FILE");
    std::abort();
  }
  close(descriptor);
  return static_cast<const Settings*>(address);
}

const Settings& get_settings() {
  static const Settings* const settings = map_settings();
  return *settings;
}

template <auto& Function>
auto call_original(const char* name, auto... arguments) {
  static const auto original = reinterpret_cast<decltype(&Function)>(dlsym(RTLD_NEXT, name));
  return original(arguments...);
}

void delay_disk_access() {
  if (const int64_t delay = get_settings().disk_delay_microseconds; delay > 0) usleep(delay);
}

bool is_compaction_thread() {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  return std::string_view(name.data()).starts_with("rocksdb:");
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size_bytes, off_t offset) {
  delay_disk_access();
  return call_original<pwrite>("pwrite", descriptor, bytes, size_bytes, offset);
}

extern "C" ssize_t write(int descriptor, const void* bytes, size_t size_bytes) {
  const int64_t delay = get_settings().compaction_microseconds_per_mib;
  if (delay > 0 && is_compaction_thread()) usleep(delay * size_bytes >> 20);
  return call_original<write>("write", descriptor, bytes, size_bytes);
}

extern "C" int fdatasync(int descriptor) {
  delay_disk_access();
  return call_original<fdatasync>("fdatasync", descriptor);
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = call_original<clock_gettime>("clock_gettime", clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    time->tv_sec += get_settings().clock_offset_seconds;
  }
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
