#include "storage/engine/direct_file.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <system_error>

#include "runtime/disk_operation.h"
#include "runtime/file_system.h"
#include "runtime/pinned_directory.h"
#include "runtime/read_failure.h"

namespace hivegraph::storage {
namespace {

absl::Status make_error(std::string_view operation, const std::string& path) {
  const auto code = errno == ENOENT ? absl::StatusCode::kDataLoss : absl::StatusCode::kInternal;
  const std::string reason = std::generic_category().message(errno);
  return {code, fmt::format("cannot {} '{}': {}", operation, restore_pinned_paths(path), reason)};
}

// Kernels before 6.1 report no alignment.
bool requires_larger_alignment(int descriptor) {
  struct statx attributes{};
  return statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) == 0 &&
         std::max(attributes.stx_dio_mem_align, attributes.stx_dio_offset_align) >
             File::alignment_bytes;
}

}  // namespace

absl::StatusOr<std::unique_ptr<DirectFile>> DirectFile::open_path(std::string path) {
  const DiskOperation operation;
  const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor < 0) return make_error("open", path);
  if (requires_larger_alignment(descriptor) || fcntl(descriptor, F_SETFL, O_DIRECT) != 0) {
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  }
  // An update of the access time can block a read. Only the file's owner may turn it off.
  fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) | O_NOATIME);
  return std::make_unique<DirectFile>(descriptor, std::move(path));
}

DirectFile::~DirectFile() { close(descriptor_); }

bool DirectFile::is_direct() const { return (fcntl(descriptor_, F_GETFL) & O_DIRECT) != 0; }

absl::Status DirectFile::enable_async_reads() {
  // Others, such as ZFS, can accept the flags and still read synchronously.
  struct statfs file_system{};
  if (fstatfs(descriptor_, &file_system) != 0 ||
      (file_system.f_type != EXT4_SUPER_MAGIC && file_system.f_type != XFS_SUPER_MAGIC)) {
    return absl::UnimplementedError("the file system is neither ext4 nor XFS");
  }
  if (!is_direct()) return absl::UnimplementedError("the file system refuses direct I/O");
  FileWindow window;
  const std::span<char> page = window.prepare_read(/*offset=*/0, /*size_bytes=*/1);
  const iovec destination{page.data(), page.size()};
  // A read beyond the end of the file tests the flag without using the disk.
  constexpr off_t distant_offset = off_t{1} << 60;
  if (preadv2(descriptor_, &destination, 1, distant_offset, RWF_NOWAIT) < 0 && errno != EAGAIN) {
    return absl::ErrnoToStatus(errno, "a read with RWF_NOWAIT failed");
  }
  // ext4 would otherwise read the file's extent tree during a submission.
  fiemap extents{.fm_length = FIEMAP_MAX_OFFSET, .fm_flags = FIEMAP_FLAG_CACHE};
  ioctl(descriptor_, FS_IOC_FIEMAP, &extents);
  supports_async_reads_ = true;
  return absl::OkStatus();
}

absl::Status DirectFile::read_range(uint64_t offset, size_t size_bytes, FileWindow& window) const {
  const DiskOperation operation;
  const std::span<char> pages = window.prepare_read(offset, size_bytes);
  size_t total_bytes = 0;
  while (window.get_offset() + total_bytes < offset + size_bytes) {
    // A direct read cannot continue inside a page, so it repeats that page.
    const size_t start = total_bytes - (total_bytes % File::alignment_bytes);
    const ssize_t read_bytes =
        TEMP_FAILURE_RETRY(pread(descriptor_, pages.data() + start, pages.size() - start,
                                 static_cast<off_t>(window.get_offset() + start)));
    if (read_bytes < 0) {
      report_read_failure({path_, window.get_offset() + start, pages.size() - start});
      return absl::InternalError(make_error("read", path_).message());
    }
    if (start + read_bytes <= total_bytes) break;
    total_bytes = start + read_bytes;
  }
  window.set_size(total_bytes);
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
