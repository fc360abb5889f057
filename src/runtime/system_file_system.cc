#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <system_error>

#include "runtime/disk_operation.h"
#include "runtime/pinned_directory.h"
#include "runtime/read_failure.h"
#include "runtime/system_runtime.h"

namespace hivegraph {
namespace {

namespace fs = std::filesystem;

constexpr off_t reserved_size_bytes = off_t{256} * 1024;

absl::Status make_error(std::string_view operation, const std::string& path,
                        int error_number = errno) {
  const std::string message = fmt::format("cannot {} '{}': {}", operation, path,
                                          std::generic_category().message(error_number));
  if (error_number == ENOENT) return absl::NotFoundError(message);
  if (error_number == ENOSPC || error_number == EDQUOT)
    return absl::ResourceExhaustedError(message);
  return absl::InternalError(message);
}

class PosixFile final : public File {
 public:
  static absl::StatusOr<std::unique_ptr<PosixFile>> open_path(const std::string& path, int flags) {
    const DiskOperation operation;
    const int descriptor =
        open(resolve_pinned_path(path).c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (descriptor < 0) return make_error("open", path);
    return std::make_unique<PosixFile>(descriptor, path);
  }

  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  // File systems without direct I/O, such as tmpfs, report EINVAL; sync() suffices on them.
  absl::Status enable_direct_io() {
    if (fcntl(descriptor_, F_SETFL, O_DIRECT) == 0 || errno == EINVAL) return absl::OkStatus();
    return make_error("enable direct I/O for", path_);
  }

  absl::StatusOr<uint64_t> get_size() override {
    struct stat attributes{};
    if (fstat(descriptor_, &attributes) != 0) return make_error("get the size of", path_);
    return attributes.st_size;
  }

  absl::StatusOr<size_t> read_at(uint64_t offset, std::span<char> buffer) override {
    const DiskOperation operation;
    ASSIGN_OR_RETURN(const uint64_t file_size_bytes, get_size());
    size_t total = 0;
    while (total < buffer.size() && offset + total < file_size_bytes) {
      const ssize_t size_bytes = TEMP_FAILURE_RETRY(
          pread(descriptor_, buffer.data() + total, buffer.size() - total, offset + total));
      if (size_bytes < 0) {
        report_read_failure({path_, offset + total, buffer.size() - total});
        return make_error("read", path_);
      }
      if (size_bytes == 0) break;
      total += size_bytes;
    }
    return total;
  }

  absl::Status write_at(uint64_t offset, std::string_view bytes) override {
    const DiskOperation operation;
    while (!bytes.empty()) {
      const ssize_t size_bytes =
          TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (size_bytes < 0) return make_error("write", path_);
      bytes.remove_prefix(size_bytes);
      offset += size_bytes;
    }
    return absl::OkStatus();
  }

  absl::Status sync() override {
    const DiskOperation operation;
    return fdatasync(descriptor_) == 0 ? absl::OkStatus() : make_error("sync", path_);
  }

  int get_descriptor() const override { return descriptor_; }

  absl::Status reserve_blocks() {
    if (fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, 0, reserved_size_bytes) != 0 &&
        errno != EOPNOTSUPP && errno != ENOSPC) {
      return make_error("allocate blocks for", path_);
    }
    return sync_with_metadata();
  }

  absl::Status sync_with_metadata() {
    const DiskOperation operation;
    return fsync(descriptor_) == 0 ? absl::OkStatus() : make_error("sync", path_);
  }

 private:
  const int descriptor_;
  const std::string path_;
};

absl::Status sync_directory(const fs::path& path) {
  ASSIGN_OR_RETURN(const auto directory, PosixFile::open_path(path, O_RDONLY | O_DIRECTORY));
  return directory->sync_with_metadata();
}

absl::Status sync_parent_directory(const fs::path& path) {
  const fs::path parent = (path.has_filename() ? path : path.parent_path()).parent_path();
  return sync_directory(parent.empty() ? "." : parent);
}

absl::StatusOr<std::unique_ptr<PosixFile>> open_or_create_file(const std::string& path) {
  absl::StatusOr<std::unique_ptr<PosixFile>> file = PosixFile::open_path(path, O_RDWR);
  if (absl::IsNotFound(file.status())) {
    file = PosixFile::open_path(path, O_RDWR | O_CREAT);
    if (file.ok()) RETURN_IF_ERROR(sync_parent_directory(path));
  }
  return file;
}

class SystemFileSystem final : public FileSystem {
 public:
  absl::StatusOr<std::unique_ptr<File>> open_file(const std::string& path) override {
    ASSIGN_OR_RETURN(auto file, open_or_create_file(path));
    RETURN_IF_ERROR(file->enable_direct_io());
    return file;
  }

  absl::StatusOr<std::string> read_file(const std::string& path) override {
    ASSIGN_OR_RETURN(const auto file, PosixFile::open_path(path, O_RDONLY));
    ASSIGN_OR_RETURN(size_t size_bytes, file->get_size());
    std::string content(size_bytes, '\0');
    ASSIGN_OR_RETURN(size_bytes, file->read_at(0, content));
    content.resize(size_bytes);
    return content;
  }

  absl::Status write_file(const std::string& path, std::string_view content) override {
    const std::string temporary_path = path + ".tmp";
    ASSIGN_OR_RETURN(const auto file,
                     PosixFile::open_path(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
    RETURN_IF_ERROR(file->write_at(0, content));
    RETURN_IF_ERROR(file->sync());
    RETURN_IF_ERROR(rename_path(temporary_path, path));
    // The rename updated the change time, which is part of the file's identity.
    return file->sync_with_metadata();
  }

  absl::Status reserve_blocks(const std::string& path) override {
    ASSIGN_OR_RETURN(const auto file, PosixFile::open_path(path, O_WRONLY));
    return file->reserve_blocks();
  }

  bool has_reserved_blocks(const std::string& path) override {
    struct stat attributes{};
    return stat(resolve_pinned_path(path).c_str(), &attributes) == 0 &&
           attributes.st_blocks * S_BLKSIZE >= reserved_size_bytes;
  }

  absl::StatusOr<DiskSpace> get_space(const std::string& path) override {
    std::error_code error;
    const fs::space_info space = fs::space(resolve_pinned_path(path), error);
    if (error) return make_error("get the free space of", path, error.value());
    return DiskSpace{space.capacity, space.available};
  }

  absl::StatusOr<FileIdentity> get_identity(const std::string& path) override {
    struct statx attributes{};
    if (statx(AT_FDCWD, resolve_pinned_path(path).c_str(), 0, STATX_INO | STATX_BTIME | STATX_CTIME,
              &attributes) != 0) {
      return make_error("get the attributes of", path);
    }
    const auto get_nanoseconds = [](const statx_timestamp& time) {
      return (std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)).count();
    };
    const bool has_birth_time = (attributes.stx_mask & STATX_BTIME) != 0;
    return FileIdentity{.inode = attributes.stx_ino,
                        .birth_time_ns = has_birth_time ? get_nanoseconds(attributes.stx_btime) : 0,
                        .change_time_ns = get_nanoseconds(attributes.stx_ctime)};
  }

  absl::Status create_directories(const std::string& path) override {
    fs::path prefix;
    for (const fs::path& component : fs::path(resolve_pinned_path(path))) {
      prefix /= component;
      if (mkdir(prefix.c_str(), S_IRWXU) == 0) {
        RETURN_IF_ERROR(sync_parent_directory(prefix));
        continue;
      }
      const int error_number = errno;
      if (std::error_code error; !fs::is_directory(prefix, error)) {
        return make_error("create the directory", restore_pinned_paths(prefix), error_number);
      }
      // A process that crashed right after mkdir() leaves an empty directory that is not durable.
      // It had write access to the parent, which a mount point's parent need not give.
      if (std::error_code error;
          fs::is_empty(prefix, error) && access((prefix / "..").c_str(), R_OK | W_OK) == 0) {
        RETURN_IF_ERROR(sync_directory(prefix / ".."));  // `prefix` can be a link.
      }
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(resolve_pinned_path(path), error); entry != end(entry);
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_error("list", path, error.value());
    std::ranges::sort(names);
    return names;
  }

  absl::Status rename_path(const std::string& source, const std::string& target) override {
    const DiskOperation operation;
    if (rename(resolve_pinned_path(source).c_str(), resolve_pinned_path(target).c_str()) != 0) {
      return make_error("rename", source);
    }
    if (fs::path(source).parent_path() != fs::path(target).parent_path()) {
      RETURN_IF_ERROR(sync_parent_directory(target));
    }
    return sync_parent_directory(source);
  }

  absl::Status remove_path(const std::string& path) override {
    const DiskOperation operation;
    std::error_code error;
    const auto removed_count = fs::remove_all(resolve_pinned_path(path), error);
    if (error) return make_error("remove", path, error.value());
    return removed_count > 0 ? sync_parent_directory(path) : absl::OkStatus();
  }
};

}  // namespace

FileSystem& get_system_file_system() {
  static SystemFileSystem file_system;
  return file_system;
}

}  // namespace hivegraph
