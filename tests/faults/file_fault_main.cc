// Loaded into a server with LD_PRELOAD, to fail the calls on selected files and to record directory
// changes. file_faults.py writes the rule and reads the journal, both of which are in the directory
// that HIVEGRAPH_FILE_FAULT_DIRECTORY names.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

#include "original_call.h"

namespace {

namespace fs = std::filesystem;
using hivegraph::faults::call_original;

struct Rule {
  std::string call;    // "read", "sync", "create" or "remove".
  std::string action;  // "fail", "kill" or "block".
  int64_t skipped_call_count = 0;
  int64_t offset = 0;  // A read must cover it, unless it is negative.
  std::string path_part;
};

std::string get_control_path(const char* name) {
  return fs::path(std::getenv("HIVEGRAPH_FILE_FAULT_DIRECTORY")) / name;
}

std::string get_descriptor_path(int descriptor) {
  std::error_code ignored_error;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored_error);
}

// A rule selects the files whose label, PATH$INODE$, contains its `path_part`.
std::string format_file_label(int descriptor) {
  struct stat attributes{};
  fstat(descriptor, &attributes);
  return get_descriptor_path(descriptor) + '$' + std::to_string(attributes.st_ino) + '$';
}

std::string resolve_path(const char* path) { return fs::weakly_canonical(fs::absolute(path)); }

void append_to_journal(const std::string& line) {
  std::ofstream(get_control_path("journal"), std::ios::app) << line + '\n';
}

std::optional<Rule> find_rule(std::string_view call, int descriptor, int64_t offset,
                              int64_t size_bytes) {
  Rule rule;
  std::ifstream file(get_control_path("rule"));
  file >> rule.call >> rule.action >> rule.skipped_call_count >> rule.offset >> rule.path_part;
  const bool is_match =
      file && rule.call == call &&
      (rule.offset < 0 || (offset <= rule.offset && rule.offset < offset + size_bytes)) &&
      format_file_label(descriptor).find(rule.path_part) != std::string::npos;
  return is_match ? std::optional(rule) : std::nullopt;
}

// Returns true after setting errno if the call must fail.
bool inject_fault(std::string_view call, int descriptor, int64_t offset = 0,
                  int64_t size_bytes = 0) {
  static std::atomic<int64_t> match_count = 0;
  const std::optional<Rule> rule = find_rule(call, descriptor, offset, size_bytes);
  if (!rule || match_count++ < rule->skipped_call_count) return false;
  append_to_journal("fault\t" + get_descriptor_path(descriptor));
  if (rule->action == "kill") raise(SIGKILL);
  while (rule->action == "block" && find_rule(call, descriptor, offset, size_bytes)) usleep(20'000);
  errno = EIO;
  return rule->action == "fail";
}

bool inject_removal_fault(int directory, const char* path) {
  const int descriptor = openat(directory, path, O_PATH | O_CLOEXEC);
  const bool fails = inject_fault("remove", descriptor);
  close(descriptor);
  return fails;
}

int record_creation(const char* path, int result) {
  if (result >= 0) append_to_journal("create\t" + resolve_path(path));
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = va_arg(arguments, mode_t);
  va_end(arguments);
  const bool creates_file = (flags & O_CREAT) != 0 && access(path, F_OK) != 0;
  const int result = call_original<open>("open", path, flags, mode);
  // Only blocking or killing takes effect here.
  if (creates_file && record_creation(path, result) >= 0) inject_fault("create", result);
  return result;
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  return record_creation(path, call_original<mkdir>("mkdir", path, mode));
}

extern "C" int link(const char* source, const char* target) noexcept {
  return record_creation(target, call_original<link>("link", source, target));
}

extern "C" int rename(const char* source, const char* target) noexcept {
  static std::atomic<int64_t> backup_count = 0;
  const bool replaces_file = access(target, F_OK) == 0;
  // The link keeps the replaced file, with its inode, so that the rename can be undone.
  const std::string backup_path = get_control_path("replaced-") + std::to_string(getpid()) + '-' +
                                  std::to_string(++backup_count);
  const bool has_backup =
      replaces_file && call_original<link>("link", target, backup_path.c_str()) == 0;
  const int result = call_original<rename>("rename", source, target);
  if (result == 0 && !replaces_file) {
    append_to_journal("rename\t" + resolve_path(target) + '\t' + resolve_path(source));
  } else if (result == 0 && has_backup) {
    append_to_journal("replace\t" + resolve_path(target) + '\t' + backup_path);
  }
  return result;
}

extern "C" int unlinkat(int directory, const char* path, int flags) noexcept {
  if (inject_removal_fault(directory, path)) return -1;
  return call_original<unlinkat>("unlinkat", directory, path, flags);
}

extern "C" int remove(const char* path) noexcept {
  return inject_removal_fault(AT_FDCWD, path) ? -1 : call_original<::remove>("remove", path);
}

extern "C" int fsync(int descriptor) {
  if (inject_fault("sync", descriptor)) return -1;
  append_to_journal("sync\t" + get_descriptor_path(descriptor));
  return call_original<fsync>("fsync", descriptor);
}

extern "C" int fdatasync(int descriptor) {
  return inject_fault("sync", descriptor) ? -1 : call_original<fdatasync>("fdatasync", descriptor);
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size_bytes, off_t offset) {
  if (inject_fault("read", descriptor, offset, size_bytes)) return -1;
  return call_original<pread>("pread", descriptor, bytes, size_bytes, offset);
}

// Refuses the asynchronous reads that the rule selects, so that the server repeats them with pread.
extern "C" long syscall(long number, ...) noexcept {
  std::array<long, 6> values{};
  va_list arguments;
  va_start(arguments, number);
  for (long& value : values) value = va_arg(arguments, long);
  va_end(arguments);
  for (long index = 0; number == SYS_io_submit && index < values[1]; ++index) {
    const iocb& request = *reinterpret_cast<iocb**>(values[2])[index];
    if (find_rule("read", request.aio_fildes, request.aio_offset, request.aio_nbytes)) {
      errno = EAGAIN;
      return -1;
    }
  }
  return call_original<syscall>("syscall", number, values[0], values[1], values[2], values[3],
                                values[4], values[5]);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
