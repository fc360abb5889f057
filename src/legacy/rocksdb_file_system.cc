#include "legacy/rocksdb_file_system.h"

#include <rocksdb/file_system.h>
#include <xxhash.h>
#include <boost/align/align_up.hpp>

#include "legacy/engine_reader.h"

namespace hivegraph::legacy {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::string_view current_file_content = "MANIFEST-000001\n";

IOStatus report_error(const absl::Status& status, ReadMonitor& monitor) {
  const std::string message(status.message());
  if (absl::IsDataLoss(status)) return IOStatus::Corruption(message);
  monitor.record_error(status);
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
  TableFile(std::string path, std::unique_ptr<File> file, ReadMonitor& monitor,
            const ReadFilter& filter)
      : path_(std::move(path)), file_(std::move(file)), monitor_(monitor), filter_(filter) {}

  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer, IODebugContext* /*context*/) const override {
    const size_t padding_bytes = offset % ReadMonitor::chunk_size_bytes;
    const uint64_t start = offset - padding_bytes;
    FileWindow window;
    const absl::StatusOr<std::string_view> bytes = read_file_range(
        *file_, start,
        boost::alignment::align_up(padding_bytes + size_bytes, ReadMonitor::chunk_size_bytes),
        window);
    const absl::Status status =
        bytes.ok() ? monitor_.compare_chunks(path_, start, *bytes) : bytes.status();
    if (!status.ok()) return report_error(status, monitor_);
    *result = {buffer, bytes->copy(buffer, size_bytes, std::min(padding_bytes, bytes->size()))};
    filter_(name_, offset, {buffer, result->size()});
    return IOStatus::OK();
  }

 private:
  const std::string path_;
  const std::string name_ = path_.substr(path_.rfind('/') + 1);
  const std::unique_ptr<File> file_;
  ReadMonitor& monitor_;
  const ReadFilter& filter_;
};

class ReadOnlyFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ReadOnlyFileSystem(hivegraph::FileSystem& file_system, std::string directory,
                     std::string manifest_content, ReadMonitor& monitor, ReadFilter filter)
      : FileSystemWrapper(Default()),
        file_system_(file_system),
        directory_(std::move(directory)),
        manifest_content_(std::move(manifest_content)),
        monitor_(monitor),
        filter_(std::move(filter)) {}

  const char* Name() const override { return "hivegraph.read_only"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext* /*context*/) override {
    auto file = open_table(path);
    if (!file.ok()) return report_error(file.status(), monitor_);
    *result = std::make_unique<TableFile>(get_real_path(path), *std::move(file), monitor_, filter_);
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
    if (!size_bytes.ok()) return report_error(size_bytes.status(), monitor_);
    *result = *size_bytes;
    return IOStatus::OK();
  }

  IOStatus GetChildren(const std::string& /*directory*/, const IOOptions& /*options*/,
                       std::vector<std::string>* names, IODebugContext* /*context*/) override {
    names->clear();
    return IOStatus::OK();
  }

 private:
  std::string get_real_path(const std::string& path) const {
    return directory_ + path.substr(path.rfind('/'));
  }

  absl::StatusOr<std::unique_ptr<File>> open_table(const std::string& path) {
    return open_existing_file(file_system_, get_real_path(path));
  }

  hivegraph::FileSystem& file_system_;
  const std::string directory_;
  const std::string manifest_content_;
  ReadMonitor& monitor_;
  const ReadFilter filter_;
};

}  // namespace

void ReadMonitor::record_error(const absl::Status& status) {
  const std::lock_guard lock(mutex_);
  status_.Update(status);
}

absl::Status ReadMonitor::compare_chunks(const std::string& path, uint64_t offset,
                                         std::string_view bytes) {
  for (size_t start = 0; start < bytes.size(); start += chunk_size_bytes) {
    const std::string_view chunk = bytes.substr(start, chunk_size_bytes);
    const uint64_t hash = XXH3_64bits(chunk.data(), chunk.size()) | 1;
    const size_t index = (offset + start) / chunk_size_bytes;
    const std::lock_guard lock(mutex_);
    std::vector<uint64_t>& hashes = chunk_hashes_[path];
    hashes.resize(std::max(hashes.size(), index + 1));
    if (hashes[index] == 0) hashes[index] = hash;
    if (hashes[index] == hash) continue;
    return absl::InternalError(
        fmt::format("two reads at offset {} of {} differ", offset + start, path));
  }
  return absl::OkStatus();
}

absl::Status ReadMonitor::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

std::unique_ptr<rocksdb::Env> create_read_only_environment(FileSystem& file_system,
                                                           std::string directory,
                                                           std::string manifest_content,
                                                           ReadMonitor& monitor,
                                                           ReadFilter filter) {
  return rocksdb::NewCompositeEnv(std::make_shared<ReadOnlyFileSystem>(
      file_system, std::move(directory), std::move(manifest_content), monitor, std::move(filter)));
}

}  // namespace hivegraph::legacy
