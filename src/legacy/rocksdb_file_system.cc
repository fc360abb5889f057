#include "legacy/rocksdb_file_system.h"

#include <rocksdb/file_system.h>

#include "legacy/engine_reader.h"

namespace hivegraph::legacy {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::string_view current_file_content = "MANIFEST-000001\n";

IOStatus report_error(const absl::Status& status, ErrorLatch& errors) {
  const std::string message(status.message());
  if (absl::IsDataLoss(status)) return IOStatus::Corruption(message);
  errors.record_error(status);
  return IOStatus::IOError(message);
}

class MemoryFile final : public rocksdb::FSSequentialFile {
 public:
  explicit MemoryFile(std::string_view content) : content_(content) {}

  IOStatus Read(size_t size_bytes, const IOOptions& /*options*/, rocksdb::Slice* result,
                char* buffer, IODebugContext* /*context*/) override {
    *result = {buffer, content_.copy(buffer, size_bytes)};
    return Skip(size_bytes);
  }

  IOStatus Skip(uint64_t size_bytes) override {
    content_.remove_prefix(std::min(size_bytes, content_.size()));
    return IOStatus::OK();
  }

 private:
  std::string_view content_;
};

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::unique_ptr<File> file, ErrorLatch& errors)
      : file_(std::move(file)), errors_(errors) {}

  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer, IODebugContext* /*context*/) const override {
    FileWindow window;
    const auto bytes = read_file_range(*file_, offset, size_bytes, window);
    if (!bytes.ok()) return report_error(bytes.status(), errors_);
    *result = {buffer, bytes->copy(buffer, size_bytes)};
    return IOStatus::OK();
  }

 private:
  const std::unique_ptr<File> file_;
  ErrorLatch& errors_;
};

class ReadOnlyFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ReadOnlyFileSystem(hivegraph::FileSystem& file_system, std::string directory,
                     std::string manifest_content, ErrorLatch& errors)
      : FileSystemWrapper(Default()),
        file_system_(file_system),
        directory_(std::move(directory)),
        manifest_content_(std::move(manifest_content)),
        errors_(errors) {}

  const char* Name() const override { return "hivegraph.read_only"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext* /*context*/) override {
    auto file = open_table(path);
    if (!file.ok()) return report_error(file.status(), errors_);
    *result = std::make_unique<TableFile>(*std::move(file), errors_);
    return IOStatus::OK();
  }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                             std::unique_ptr<rocksdb::FSSequentialFile>* result,
                             IODebugContext* context) override {
    IOStatus status = FileExists(path, {}, context);
    if (!status.ok()) return status;
    *result = std::make_unique<MemoryFile>(path.ends_with("/CURRENT") ? current_file_content
                                                                      : manifest_content_);
    return status;
  }

  IOStatus FileExists(const std::string& path, const IOOptions& /*options*/,
                      IODebugContext* /*context*/) override {
    const bool exists = path.ends_with("/CURRENT") || path.ends_with("/MANIFEST-000001");
    return exists ? IOStatus::OK() : IOStatus::NotFound(path);
  }

  IOStatus GetFileSize(const std::string& path, const IOOptions& /*options*/, uint64_t* result,
                       IODebugContext* /*context*/) override {
    const auto file = open_table(path);
    const absl::StatusOr<uint64_t> size_bytes = file.ok() ? (*file)->get_size() : file.status();
    if (!size_bytes.ok()) return report_error(size_bytes.status(), errors_);
    *result = *size_bytes;
    return IOStatus::OK();
  }

  IOStatus GetChildren(const std::string& /*directory*/, const IOOptions& /*options*/,
                       std::vector<std::string>* names, IODebugContext* /*context*/) override {
    names->clear();
    return IOStatus::OK();
  }

 private:
  absl::StatusOr<std::unique_ptr<File>> open_table(const std::string& path) {
    return open_existing_file(file_system_, directory_ + path.substr(path.rfind('/')));
  }

  hivegraph::FileSystem& file_system_;
  const std::string directory_;
  const std::string manifest_content_;
  ErrorLatch& errors_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_read_only_environment(FileSystem& file_system,
                                                           std::string directory,
                                                           std::string manifest_content,
                                                           ErrorLatch& errors) {
  return rocksdb::NewCompositeEnv(std::make_shared<ReadOnlyFileSystem>(
      file_system, std::move(directory), std::move(manifest_content), errors));
}

}  // namespace hivegraph::legacy
