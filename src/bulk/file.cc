#include "bulk/file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <cerrno>
#include <filesystem>
#include <optional>
#include <random>

#include "base/directory_sync.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

constexpr unsigned stream_buffer_size_bytes = 128 * 1024;

constexpr std::string_view temporary_suffix = ".partial";

// The name is hidden, so that neither `import DIR` nor a shell pattern takes it for data.
std::string get_temporary_prefix(const fs::path& path) {
  return fs::absolute(path).replace_filename(fmt::format(".{}.", path.filename().string()));
}

// A writer locks its temporary file, so one without a lock belongs to a process that was killed.
void remove_abandoned_files(const std::string& prefix) {
  std::error_code error;  // A directory can be writable without being readable.
  for (fs::directory_iterator entry(fs::path(prefix).parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string& path = entry->path().native();
    if (!path.starts_with(prefix) || !path.ends_with(temporary_suffix)) continue;
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0) continue;
    if (flock(descriptor, LOCK_SH | LOCK_NB) == 0) unlink(path.c_str());
    close(descriptor);
  }
}

// The file behind such a path can have earlier content, so it must not be replaced.
std::optional<int> parse_descriptor_path(const fs::path& path) {
  if (path == "/dev/stdout") return STDOUT_FILENO;
  if (path == "/dev/stderr") return STDERR_FILENO;
  int descriptor = 0;
  const bool is_descriptor =
      (path.parent_path() == "/dev/fd" || path.parent_path() == "/proc/self/fd") &&
      absl::SimpleAtoi(path.filename().string(), &descriptor);
  return is_descriptor ? std::optional(descriptor) : std::nullopt;
}

}  // namespace

void GzipCloser::operator()(gzFile_s* stream) const { gzclose(stream); }

absl::StatusOr<std::unique_ptr<OutputFile>> OutputFile::create(const std::string& path,
                                                               FileAccess access) {
  auto file = std::make_unique<OutputFile>();
  file->path_ = path;
  std::error_code ignored_error;  // open() reports it.
  const fs::file_status status = fs::status(path, ignored_error);
  if (path == "-") {
    file->path_ = "<stdout>";
    file->descriptor_ = dup(STDOUT_FILENO);
  } else if (const std::optional<int> descriptor = parse_descriptor_path(path)) {
    file->descriptor_ = dup(*descriptor);
  } else if (fs::exists(status) && !fs::is_regular_file(status)) {
    file->descriptor_ = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  } else {
    if (fs::exists(status)) file->path_ = fs::canonical(path);
    const mode_t mode = (fs::exists(status) ? static_cast<mode_t>(status.permissions()) : 0666) &
                        (access == FileAccess::OwnerOnly ? S_IRWXU : ALLPERMS);
    const std::string prefix = get_temporary_prefix(file->path_);
    remove_abandoned_files(prefix);
    file->temporary_path_ =
        fmt::format("{}{:08x}{}", prefix, std::random_device()(), temporary_suffix);
    file->descriptor_ =
        ::open(file->temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
    if (file->descriptor_ >= 0) flock(file->descriptor_, LOCK_EX);
  }
  RETURN_IF_ERROR(file->check_result(file->descriptor_ >= 0));
  file->stream_.reset(gzdopen(dup(file->descriptor_), path.ends_with(".gz") ? "w1" : "wT"));
  RETURN_IF_ERROR(file->check_result(file->stream_ != nullptr));
  gzbuffer(file->stream_.get(), stream_buffer_size_bytes);
  return file;
}

OutputFile::~OutputFile() {
  if (descriptor_ < 0) return;
  close(descriptor_);
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

absl::Status OutputFile::write(std::string_view bytes) {
  return check_result(gzfwrite(bytes.data(), 1, bytes.size(), stream_.get()) == bytes.size());
}

absl::Status OutputFile::commit() {
  RETURN_IF_ERROR(check_result(gzclose(stream_.release()) == Z_OK));
  const bool is_synced = fsync(descriptor_) == 0;
  // Standard output can be a file. Pipes, sockets and most devices do not support a sync.
  if (temporary_path_.empty()) return check_result(is_synced || errno == EINVAL);
  RETURN_IF_ERROR(check_result(is_synced));
  RETURN_IF_ERROR(check_result(rename(temporary_path_.c_str(), path_.c_str()) == 0));
  temporary_path_.clear();
  return sync_ancestor(fs::absolute(path_).parent_path(), path_);
}

absl::Status OutputFile::check_result(bool succeeded) const {
  if (succeeded) return absl::OkStatus();
  return absl::ErrnoToStatus(errno == 0 ? EIO : errno, fmt::format("cannot write {}", path_));
}

bool is_standard_output(const std::string& path) {
  return path == "-" || parse_descriptor_path(path) == STDOUT_FILENO;
}

absl::Status create_durable_directory(const fs::path& directory) {
  const std::string message = fmt::format("cannot create {}", directory.string());
  std::error_code error;
  if (fs::create_directories(directory, error)) {
    fs::permissions(directory, fs::perms::owner_all, error);
  }
  if (error) return absl::ErrnoToStatus(error.value(), message);
  // An ancestor that existed can be as recent as those that this call created.
  return sync_ancestors(directory);
}

}  // namespace hivegraph::bulk
