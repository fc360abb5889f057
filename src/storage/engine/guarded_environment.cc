#include "storage/engine/guarded_environment.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "storage/engine/direct_file.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

IOStatus get_latched_error(const ErrorLatch& error_latch) {
  return IOStatus::IOError(std::string(error_latch.get_status().message()));
}

// RocksDB would let everyone read the file. If this fails, RocksDB's own call reports the error.
void create_private_file(const std::string& path) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor >= 0) close(descriptor);
}

bool supports_direct_io(const std::string& path) {
  const auto file = DirectFile::open_path(path);
  return file.ok() && (*file)->is_direct();
}

class ManifestFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ManifestFile(std::unique_ptr<FSWritableFile> file, const ErrorLatch& error_latch)
      : FSWritableFileOwnerWrapper(std::move(file)), error_latch_(error_latch) {}

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* context) override {
    if (error_latch_.has_error()) return get_latched_error(error_latch_);
    return target()->Append(bytes, options, context);
  }

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  rocksdb::IODebugContext* context) override {
    return Append(bytes, options, context);
  }

 private:
  const ErrorLatch& error_latch_;
};

class GuardedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  GuardedFileSystem(TableGuard& guard, const ErrorLatch& error_latch)
      : FileSystemWrapper(FileSystem::Default()), guard_(guard), error_latch_(error_latch) {}

  const char* Name() const override { return "GuardedFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext* context) override {
    if (!is_table_path(path)) return target()->NewRandomAccessFile(path, options, file, context);
    *file = guard_.open_table(path);
    return *file ? IOStatus::OK() : get_latched_error(error_latch_);
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           rocksdb::IODebugContext* context) override {
    if (error_latch_.has_error()) return get_latched_error(error_latch_);
    create_private_file(path);
    rocksdb::FileOptions file_options = options;
    file_options.use_direct_writes = is_table_path(path) && supports_direct_io(path);
    IOStatus status = target()->NewWritableFile(path, file_options, file, context);
    if (status.ok() && std::filesystem::path(path).filename().string().starts_with("MANIFEST-")) {
      *file = std::make_unique<ManifestFile>(std::move(*file), error_latch_);
    }
    return status;
  }

  IOStatus LockFile(const std::string& path, const rocksdb::IOOptions& options,
                    rocksdb::FileLock** lock, rocksdb::IODebugContext* context) override {
    // Closing a descriptor of an existing file would release this process's lock on it.
    if (access(path.c_str(), F_OK) != 0) create_private_file(path);
    return target()->LockFile(path, options, lock, context);
  }

 private:
  TableGuard& guard_;
  const ErrorLatch& error_latch_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_guarded_environment(TableGuard& guard,
                                                         const ErrorLatch& error_latch) {
  return rocksdb::NewCompositeEnv(std::make_shared<GuardedFileSystem>(guard, error_latch));
}

}  // namespace hivegraph::storage
