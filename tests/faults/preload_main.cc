// Loaded into a server with LD_PRELOAD, to slow its disk, shift its wall clock and prepare a power
// loss. The fault injector changes the settings at run time, in the file that HIVEGRAPH_FAULT_FILE
// names. libfaketime hangs in the server, which calls clock_gettime during that library's
// initialization.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <string>

#include "original_call.h"
#include "undo_journal.h"

namespace {

using hivegraph::faults::call_original;
using hivegraph::faults::UndoJournal;

// faulty_cluster.py lists these fields in the same order.
struct Settings {
  std::atomic<int64_t> disk_delay_microseconds;
  std::atomic<int64_t> clock_offset_seconds;
  std::atomic<int64_t> rewrite_microseconds_per_mib;  // Delays the writes of base files.
  std::atomic<int64_t> is_direct_io_refused;  // For an emulation that loses only the page cache.
  std::atomic<int64_t> is_log_sync_skipped;   // For a control run, which must lose data.
  // The server increments these, which shows that a fault has taken effect.
  std::atomic<int64_t> delayed_access_count;
  std::atomic<int64_t> shifted_clock_read_count;
};

Settings* map_settings() {
  const char* path = std::getenv("HIVEGRAPH_FAULT_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDWR | O_CLOEXEC);
  void* address =
      mmap(nullptr, sizeof(Settings), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    std::perror("cannot map HIVEGRAPH_FAULT_FILE");
    std::abort();
  }
  close(descriptor);
  return static_cast<Settings*>(address);
}

Settings& get_settings() {
  static Settings* const settings = map_settings();
  return *settings;
}

void delay_disk_access() {
  const int64_t delay = get_settings().disk_delay_microseconds;
  if (delay == 0) return;
  ++get_settings().delayed_access_count;
  usleep(delay);
}

std::filesystem::path get_descriptor_path(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

bool is_log_file(int descriptor) {
  return get_descriptor_path(descriptor).parent_path().filename() == "log";
}

int record_sync(int descriptor, int result) {
  if (result == 0) UndoJournal(descriptor).clear_records();
  return result;
}

void delay_rewrite(int descriptor, size_t size_bytes) {
  const int64_t delay = get_settings().rewrite_microseconds_per_mib;
  if (delay == 0 || get_descriptor_path(descriptor).extension() != ".base") return;
  ++get_settings().delayed_access_count;
  usleep(delay * size_bytes >> 20);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size_bytes, off_t offset) {
  delay_disk_access();
  delay_rewrite(descriptor, size_bytes);
  UndoJournal(descriptor).record_write(size_bytes, offset);
  return call_original<pwrite>("pwrite", descriptor, bytes, size_bytes, offset);
}

extern "C" ssize_t write(int descriptor, const void* bytes, size_t size_bytes) {
  UndoJournal(descriptor).record_write(size_bytes, std::nullopt);
  return call_original<write>("write", descriptor, bytes, size_bytes);
}

extern "C" int fdatasync(int descriptor) {
  delay_disk_access();
  if (get_settings().is_log_sync_skipped != 0 && is_log_file(descriptor)) return 0;
  return record_sync(descriptor, call_original<fdatasync>("fdatasync", descriptor));
}

extern "C" int fsync(int descriptor) {
  return record_sync(descriptor, call_original<fsync>("fsync", descriptor));
}

extern "C" int fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const intptr_t argument = va_arg(arguments, intptr_t);
  va_end(arguments);
  const bool enables_direct_io = command == F_SETFL && (argument & O_DIRECT) != 0;
  if (!enables_direct_io || get_settings().is_direct_io_refused == 0) {
    return call_original<fcntl>("fcntl", descriptor, command, argument);
  }
  errno = EINVAL;
  return -1;
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = call_original<clock_gettime>("clock_gettime", clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    const int64_t offset_seconds = get_settings().clock_offset_seconds;
    if (offset_seconds != 0) ++get_settings().shifted_clock_read_count;
    time->tv_sec += offset_seconds;
  }
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
