#include "storage/engine/guarded_environment.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "runtime/disk_operation.h"
#include "storage/engine/direct_file.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

IOStatus get_latched_error(const ErrorLatch& error_latch) {
  return IOStatus::IOError(std::string(error_latch.get_status().message()));
}

// Skips `step` if the latch is set, and sets the latch if it fails.
IOStatus run_commit_step(ErrorLatch& error_latch, absl::FunctionRef<IOStatus()> step) {
  if (error_latch.has_error()) return get_latched_error(error_latch);
  const DiskOperation operation;
  IOStatus status = step();
  if (!status.ok()) error_latch.set_error(convert_status(status));
  return status;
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

// `error_latch` is null unless the file is a manifest, or the temporary file that becomes CURRENT.
class GuardedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  GuardedFile(std::unique_ptr<FSWritableFile> file, ErrorLatch* error_latch)
      : FSWritableFileOwnerWrapper(std::move(file)), error_latch_(error_latch) {}

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->Append(bytes, options, context); });
  }

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  rocksdb::IODebugContext* context) override {
    return Append(bytes, options, context);
  }

  IOStatus Flush(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->Flush(options, context); });
  }

  IOStatus Sync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->Sync(options, context); });
  }

  IOStatus Fsync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->Fsync(options, context); });
  }

  IOStatus RangeSync(uint64_t offset, uint64_t size_bytes, const rocksdb::IOOptions& options,
                     rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->RangeSync(offset, size_bytes, options, context); });
  }

  IOStatus Close(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->Close(options, context); });
  }

  IOStatus Truncate(uint64_t size_bytes, const rocksdb::IOOptions& options,
                    rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->Truncate(size_bytes, options, context); });
  }

  using FSWritableFileOwnerWrapper::PositionedAppend;
  IOStatus PositionedAppend(const rocksdb::Slice& bytes, uint64_t offset,
                            const rocksdb::IOOptions& options,
                            rocksdb::IODebugContext* context) override {
    return run_call([&] { return target()->PositionedAppend(bytes, offset, options, context); });
  }

 private:
  IOStatus run_call(absl::FunctionRef<IOStatus()> call) {
    if (error_latch_ != nullptr) return run_commit_step(*error_latch_, call);
    const DiskOperation operation;
    return call();
  }

  ErrorLatch* error_latch_;
};

class GuardedDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  GuardedDirectory(std::unique_ptr<FSDirectory> directory, ErrorLatch& error_latch)
      : FSDirectoryWrapper(std::move(directory)), error_latch_(error_latch) {}

  IOStatus Fsync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return FsyncWithDirOptions(options, context, rocksdb::DirFsyncOptions());
  }

  IOStatus FsyncWithDirOptions(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context,
                               const rocksdb::DirFsyncOptions& sync_options) override {
    return run_commit_step(error_latch_, [&] {
      return FSDirectoryWrapper::FsyncWithDirOptions(options, context, sync_options);
    });
  }

 private:
  ErrorLatch& error_latch_;
};

class GuardedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  GuardedFileSystem(const std::shared_ptr<FileSystem>& file_system, TableGuard& guard,
                    ErrorLatch& error_latch)
      : FileSystemWrapper(file_system), guard_(guard), error_latch_(error_latch) {}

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
    const DiskOperation operation;
    create_private_file(path);
    rocksdb::FileOptions file_options = options;
    file_options.use_direct_writes = is_table_path(path) && supports_direct_io(path);
    const auto create_file = [&] {
      return target()->NewWritableFile(path, file_options, file, context);
    };
    // If RocksDB cannot write CURRENT, it takes the manifest that CURRENT still names for obsolete.
    const bool is_commit_step = is_manifest_path(path) || path.ends_with(".dbtmp");
    IOStatus status = is_commit_step ? run_commit_step(error_latch_, create_file) : create_file();
    if (!status.ok()) return status;
    *file =
        std::make_unique<GuardedFile>(std::move(*file), is_commit_step ? &error_latch_ : nullptr);
    if (!is_manifest_path(path)) return status;
    // RocksDB syncs the directory only after CURRENT names the new manifest.
    std::unique_ptr<rocksdb::FSDirectory> directory;
    status = NewDirectory(std::filesystem::path(path).parent_path(), options.io_options, &directory,
                          context);
    return status.ok() ? directory->Fsync(options.io_options, context) : status;
  }

  IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file,
                              rocksdb::IODebugContext* context) override {
    const DiskOperation operation;
    IOStatus status = target()->ReopenWritableFile(path, options, file, context);
    if (status.ok())
      *file = std::make_unique<GuardedFile>(std::move(*file), /*error_latch=*/nullptr);
    return status;
  }

  IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        rocksdb::IODebugContext* context) override {
    IOStatus status = target()->NewDirectory(path, options, directory, context);
    if (status.ok()) {
      *directory = std::make_unique<GuardedDirectory>(std::move(*directory), error_latch_);
    }
    return status;
  }

  IOStatus RenameFile(const std::string& source, const std::string& destination,
                      const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    const DiskOperation operation;
    const auto rename_file = [&] {
      return target()->RenameFile(source, destination, options, context);
    };
    if (destination.ends_with("/CURRENT")) return run_commit_step(error_latch_, rename_file);
    return error_latch_.has_error() ? get_latched_error(error_latch_) : rename_file();
  }

  IOStatus LinkFile(const std::string& source, const std::string& destination,
                    const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    const DiskOperation operation;
    return target()->LinkFile(source, destination, options, context);
  }

  IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    if (error_latch_.has_error()) return get_latched_error(error_latch_);
    const DiskOperation operation;
    return target()->DeleteFile(path, options, context);
  }

  IOStatus LockFile(const std::string& path, const rocksdb::IOOptions& options,
                    rocksdb::FileLock** lock, rocksdb::IODebugContext* context) override {
    // Closing a descriptor of an existing file would release this process's lock on it.
    if (access(path.c_str(), F_OK) != 0) create_private_file(path);
    return target()->LockFile(path, options, lock, context);
  }

 private:
  TableGuard& guard_;
  ErrorLatch& error_latch_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_guarded_environment(
    const std::shared_ptr<rocksdb::FileSystem>& file_system, TableGuard& guard,
    ErrorLatch& error_latch) {
  return rocksdb::NewCompositeEnv(
      std::make_shared<GuardedFileSystem>(file_system, guard, error_latch));
}

}  // namespace hivegraph::storage
