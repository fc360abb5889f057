#include "bulk/file.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <cerrno>
#include <filesystem>

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

constexpr unsigned stream_buffer_size_bytes = 128 * 1024;

bool sync_parent_directory(const std::string& path) {
  const int descriptor = ::open(fs::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool synced = fsync(descriptor) == 0;
  return close(descriptor) == 0 && synced;
}

}  // namespace

void GzipCloser::operator()(gzFile_s* stream) const { gzclose(stream); }

absl::StatusOr<InputFile> InputFile::open(const std::string& path) {
  InputFile file;
  file.name_ = path == "-" ? "<stdin>" : path;
  file.stream_.reset(path == "-" ? gzdopen(dup(STDIN_FILENO), "r") : gzopen(path.c_str(), "re"));
  if (!file.stream_) return absl::ErrnoToStatus(errno, fmt::format("cannot open {}", file.name_));
  gzbuffer(file.stream_.get(), stream_buffer_size_bytes);
  return file;
}

absl::StatusOr<size_t> InputFile::read(std::span<char> buffer) {
  const size_t size_bytes = gzfread(buffer.data(), 1, buffer.size(), stream_.get());
  int error_code = Z_OK;
  gzerror(stream_.get(), &error_code);
  if (error_code == Z_OK) return size_bytes;
  if (error_code == Z_ERRNO)
    return absl::ErrnoToStatus(errno, fmt::format("cannot read {}", name_));
  return absl::DataLossError(fmt::format("{}: gzip data is truncated or damaged", name_));
}

absl::StatusOr<std::unique_ptr<OutputFile>> OutputFile::create(const std::string& path) {
  auto file = std::make_unique<OutputFile>();
  file->path_ = path;
  std::error_code ignored_error;  // open() reports it.
  const fs::file_status status = fs::status(path, ignored_error);
  if (path == "-") {
    file->path_ = "<stdout>";
    file->descriptor_ = dup(STDOUT_FILENO);
  } else if (fs::exists(status) && !fs::is_regular_file(status)) {
    file->descriptor_ = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  } else {
    if (fs::exists(status)) file->path_ = fs::canonical(path);
    const mode_t mode = fs::exists(status) ? static_cast<mode_t>(status.permissions()) : 0666;
    file->temporary_path_ = fmt::format("{}.{}.partial", file->path_, getpid());
    file->descriptor_ =
        ::open(file->temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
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
  if (temporary_path_.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(check_result(fsync(descriptor_) == 0));
  RETURN_IF_ERROR(check_result(rename(temporary_path_.c_str(), path_.c_str()) == 0));
  temporary_path_.clear();
  return check_result(sync_parent_directory(path_));
}

absl::Status OutputFile::check_result(bool succeeded) const {
  if (succeeded) return absl::OkStatus();
  return absl::ErrnoToStatus(errno == 0 ? EIO : errno, fmt::format("cannot write {}", path_));
}

}  // namespace hivegraph::bulk
