#include "storage/engine/table_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <span>
#include <system_error>
#include <utility>

#include "base/types.h"
#include "runtime/pinned_directory.h"
#include "storage/engine/table_format.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

constexpr size_t max_nonblocking_read_bytes = 32 * kibibyte;

// RocksDB passes no context from a call to its reads.
thread_local ReadScope* current_scope = nullptr;

std::string describe_failure(std::string_view operation, const std::string& path) {
  const std::string reason = std::generic_category().message(errno);
  return fmt::format("cannot {} '{}': {}", operation, restore_pinned_paths(path), reason);
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(int descriptor, TableFileOptions options, ErrorLatch& error_latch)
      : descriptor_(descriptor), options_(std::move(options)), error_latch_(error_latch) {
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  TableFile(const TableFile&) = delete;
  ~TableFile() override { close(descriptor_); }

  IOStatus Read(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& io_options,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    const bool is_compaction = io_options.rate_limiter_priority != rocksdb::Env::IO_TOTAL;
    std::span block(buffer, size_bytes);
    IOStatus status = read_block(offset, block, is_compaction);
    *result = {buffer, status.ok() ? block.size() : 0};
    return status;
  }

  // Without it, RocksDB would read several blocks at once into a buffer of its own.
  IOStatus Prefetch(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*context*/) override {
    readahead(descriptor_, static_cast<off_t>(offset), size_bytes);
    return IOStatus::OK();
  }

 private:
  IOStatus read_block(uint64_t offset, std::span<char>& block, bool is_compaction) const {
    const ReadMode mode = current_scope != nullptr ? current_scope->mode : ReadMode::Default;
    if (mode == ReadMode::NonblockingLookup) {
      if (block.size() > max_nonblocking_read_bytes)
        return defer_read(current_scope->has_large_read);
      const iovec destination{block.data(), block.size()};
      const ssize_t read_bytes =
          preadv2(descriptor_, &destination, 1, static_cast<off_t>(offset), RWF_NOWAIT);
      if (std::cmp_equal(read_bytes, block.size()) && is_valid(offset, block))
        return IOStatus::OK();
      if (read_bytes >= 0 || errno == EAGAIN) return defer_read(current_scope->has_pending_read);
      // The ordinary read reports an I/O error, and serves file systems without RWF_NOWAIT.
    }
    if (is_compaction && read_buffered(offset, block) && is_valid(offset, block)) {
      return IOStatus::OK();
    }
    for (const bool is_repetition : {false, true}) {
      if (is_repetition) evict_from_page_cache(offset, block.size());
      const absl::StatusOr<bool> is_complete = read_fully(offset, block);
      if (!is_complete.ok()) {
        error_latch_.set_error(is_complete.status());
        return IOStatus::IOError(std::string(is_complete.status().message()));
      }
      if (*is_complete && is_valid(offset, block)) return IOStatus::OK();
      // RocksDB requests the pages of all partitions at once. If it gets none, it reads each block.
      if (mode == ReadMode::Preload &&
          (offset | block.size()) % GetRequiredBufferAlignment() == 0) {
        block = {};
        return IOStatus::OK();
      }
    }
    const bool is_lookup = mode == ReadMode::Lookup || mode == ReadMode::NonblockingLookup;
    const bool may_clear = options_.on_damage(offset);
    if (is_lookup) current_scope->has_damaged_block = true;
    if (!may_clear || is_lookup) {
      return IOStatus::Corruption(fmt::format("{} is damaged at offset {}", options_.path, offset));
    }
    clear_block(block);
    return IOStatus::OK();
  }

  static IOStatus defer_read(bool& reason_flag) {
    reason_flag = true;
    return IOStatus::IOError("the read would block");
  }

  bool is_valid(uint64_t offset, std::span<const char> block) const {
    const std::string_view bytes(block.data(), block.size());
    return offset != options_.damaged_offset &&
           (is_valid_block(bytes) || is_valid_footer(bytes, offset));
  }

  // The kernel evicts only the pages that a range covers fully, and a page can be a huge one.
  void evict_from_page_cache(uint64_t offset, size_t size_bytes) const {
    constexpr uint64_t max_page_size_bytes = 2 * mebibyte;
    posix_fadvise(descriptor_, static_cast<off_t>(offset - (offset % max_page_size_bytes)),
                  static_cast<off_t>(size_bytes + (2 * max_page_size_bytes)), POSIX_FADV_DONTNEED);
  }

  // Returns false if the file ends before `buffer` is full.
  absl::StatusOr<bool> read_fully(uint64_t offset, std::span<char> buffer) const {
    while (!buffer.empty()) {
      const ssize_t read_bytes = TEMP_FAILURE_RETRY(
          pread(descriptor_, buffer.data(), buffer.size(), static_cast<off_t>(offset)));
      if (read_bytes < 0) return absl::InternalError(describe_failure("read", options_.path));
      if (read_bytes == 0) return false;
      buffer = buffer.subspan(read_bytes);
      offset += read_bytes;
    }
    return true;
  }

  // Replaces a system call for each block. Returns false if the caller must read the block itself.
  bool read_buffered(uint64_t offset, std::span<char> block) const {
    const uint64_t end_offset = offset + block.size();
    if (end_offset > options_.data_size_bytes) return false;
    const std::lock_guard lock(buffer_mutex_);
    if (end_offset == options_.data_size_bytes || block.size() > options_.readahead_bytes / 2) {
      buffer_ = std::vector<char>();  // A compaction keeps all of its inputs open until it ends.
      return false;
    }
    if (offset < buffer_offset_ || end_offset > buffer_offset_ + buffer_.size()) {
      buffer_offset_ = offset;
      buffer_.resize(std::min(options_.readahead_bytes, options_.data_size_bytes - offset));
      if (!read_fully(offset, buffer_).value_or(false)) {
        buffer_.clear();
        return false;
      }
    }
    std::copy_n(buffer_.data() + (offset - buffer_offset_), block.size(), block.data());
    return true;
  }

  const int descriptor_;
  const TableFileOptions options_;
  ErrorLatch& error_latch_;
  mutable std::mutex buffer_mutex_;
  mutable std::vector<char> buffer_;
  mutable uint64_t buffer_offset_ = 0;
};

class EmptyTableFile final : public rocksdb::FSRandomAccessFile {
 public:
  IOStatus Read(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    const std::string& content = get_empty_table();
    if (size_bytes == table_footer_size_bytes) offset = content.size() - size_bytes;
    *result = {buffer, content.copy(buffer, size_bytes, offset)};
    return IOStatus::OK();
  }

  IOStatus Prefetch(uint64_t /*offset*/, size_t /*size_bytes*/,
                    const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*context*/) override {
    return IOStatus::OK();
  }
};

}  // namespace

ReadScope::ReadScope(ReadMode read_mode)
    : mode(read_mode), previous_scope_(std::exchange(current_scope, this)) {}

ReadScope::~ReadScope() { current_scope = previous_scope_; }

absl::StatusOr<std::unique_ptr<rocksdb::FSRandomAccessFile>> open_table_file(
    TableFileOptions options, ErrorLatch& error_latch) {
  const int descriptor = TEMP_FAILURE_RETRY(open(options.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor < 0) {
    const auto code = errno == ENOENT ? absl::StatusCode::kDataLoss : absl::StatusCode::kInternal;
    return absl::Status(code, describe_failure("open", options.path));
  }
  return std::make_unique<TableFile>(descriptor, std::move(options), error_latch);
}

std::unique_ptr<rocksdb::FSRandomAccessFile> create_empty_table_file() {
  return std::make_unique<EmptyTableFile>();
}

}  // namespace hivegraph::storage
