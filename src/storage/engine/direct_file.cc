#include "storage/engine/direct_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <boost/align/align_up.hpp>

#include <system_error>

#include "runtime/file_system.h"
#include "runtime/pinned_directory.h"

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

void FileWindow::Deleter::operator()(char* bytes) const {
  ::operator delete(bytes, std::align_val_t{File::alignment_bytes});
}

std::span<char> FileWindow::prepare_read(uint64_t offset, size_t size_bytes) {
  offset_ = offset - (offset % File::alignment_bytes);
  size_bytes_ = 0;
  const size_t aligned_bytes =
      boost::alignment::align_up(offset + size_bytes - offset_, File::alignment_bytes);
  if (aligned_bytes > capacity_bytes_) {
    bytes_.reset();
    bytes_.reset(
        static_cast<char*>(::operator new(aligned_bytes, std::align_val_t{File::alignment_bytes})));
    capacity_bytes_ = aligned_bytes;
  }
  return {bytes_.get(), aligned_bytes};
}

absl::StatusOr<std::unique_ptr<DirectFile>> DirectFile::open_path(std::string path) {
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

absl::Status DirectFile::read_range(uint64_t offset, size_t size_bytes, FileWindow& window) const {
  const std::span<char> pages = window.prepare_read(offset, size_bytes);
  size_t total_bytes = 0;
  while (window.get_offset() + total_bytes < offset + size_bytes) {
    // A direct read cannot continue inside a page, so it repeats that page.
    const size_t start = total_bytes - (total_bytes % File::alignment_bytes);
    const ssize_t read_bytes =
        TEMP_FAILURE_RETRY(pread(descriptor_, pages.data() + start, pages.size() - start,
                                 static_cast<off_t>(window.get_offset() + start)));
    if (read_bytes < 0) return absl::InternalError(make_error("read", path_).message());
    if (start + read_bytes <= total_bytes) break;
    total_bytes = start + read_bytes;
  }
  window.set_size(total_bytes);
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
