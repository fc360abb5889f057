#include "storage/engine/nonblocking_reads.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>
#include <unistd.h>

#include <span>
#include <system_error>
#include <utility>

#include "base/types.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

constexpr size_t max_nonblocking_read_bytes = 32 * kibibyte;

// RocksDB passes no context from a call to its reads.
thread_local ReadScope* nonblocking_scope = nullptr;

class TableFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  // Owns `descriptor`, a second one of the same file: RocksDB does not expose its own.
  TableFile(std::unique_ptr<FSRandomAccessFile> file, int descriptor)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), descriptor_(descriptor) {
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  TableFile(const TableFile&) = delete;
  ~TableFile() override { close(descriptor_); }

  IOStatus Read(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& options,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* context) const override {
    if (nonblocking_scope != nullptr) {
      if (size_bytes > max_nonblocking_read_bytes) {
        return fail_read(nonblocking_scope->has_large_read, *result);
      }
      const iovec destination{buffer, size_bytes};
      const ssize_t read_bytes =
          preadv2(descriptor_, &destination, 1, static_cast<off_t>(offset), RWF_NOWAIT);
      if (std::cmp_equal(read_bytes, size_bytes)) {
        *result = {buffer, size_bytes};
        return IOStatus::OK();
      }
      if (read_bytes >= 0 || errno == EAGAIN) {
        return fail_read(nonblocking_scope->has_pending_read, *result);
      }
      // The ordinary read reports an I/O error, and serves file systems without RWF_NOWAIT.
    }
    return target()->Read(offset, size_bytes, options, result, buffer, context);
  }

  IOStatus MultiRead(rocksdb::FSReadRequest* requests, size_t request_count,
                     const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    for (rocksdb::FSReadRequest& request : std::span(requests, request_count)) {
      request.status =
          Read(request.offset, request.len, options, &request.result, request.scratch, context);
    }
    return IOStatus::OK();
  }

 private:
  static IOStatus fail_read(bool& reason_flag, rocksdb::Slice& result) {
    reason_flag = true;
    result.clear();
    return IOStatus::IOError("the read would block");
  }

  int descriptor_;
};

class NonblockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NonblockingFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "NonblockingFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext* context) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (!status.ok() || options.use_direct_reads) return status;
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return IOStatus::IOError(path, std::generic_category().message(errno));
    *file = std::make_unique<TableFile>(std::move(*file), descriptor);
    return status;
  }
};

}  // namespace

ReadScope::ReadScope(ReadMode mode)
    : previous_scope_(
          std::exchange(nonblocking_scope, mode == ReadMode::Nonblocking ? this : nullptr)) {}

ReadScope::~ReadScope() { nonblocking_scope = previous_scope_; }

std::unique_ptr<rocksdb::Env> create_nonblocking_environment() {
  return rocksdb::NewCompositeEnv(std::make_shared<NonblockingFileSystem>());
}

}  // namespace hivegraph::storage
