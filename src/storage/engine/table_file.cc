#include "storage/engine/table_file.h"

#include <atomic>
#include <span>
#include <utility>

#include "storage/engine/table_format.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

constexpr size_t readahead_growth_factor = 4;

// RocksDB passes no context from a call to its reads.
thread_local const ReadScope* current_scope = nullptr;

std::atomic<uint64_t> last_file_id = 0;

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::unique_ptr<DirectFile> file, TableFileOptions options, ErrorLatch& error_latch)
      : file_(std::move(file)), options_(std::move(options)), error_latch_(error_latch) {}

  IOStatus Read(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    std::span block(buffer, size_bytes);
    IOStatus status = read_block(offset, block);
    *result = {buffer, status.ok() ? block.size() : 0};
    return status;
  }

  // Without it, RocksDB would read several blocks at once into a buffer of its own.
  IOStatus Prefetch(uint64_t /*offset*/, size_t /*size_bytes*/,
                    const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*context*/) override {
    return IOStatus::OK();
  }

 private:
  IOStatus read_block(uint64_t offset, std::span<char>& block) const {
    const ReadMode mode = current_scope != nullptr ? current_scope->mode : ReadMode::Default;
    if (copy_resident_index(offset, block)) return IOStatus::OK();
    if (current_scope == nullptr) {
      const std::lock_guard lock(shared_window_mutex_);
      if (read_ahead(offset, block, shared_window_)) return IOStatus::OK();
    } else if (mode == ReadMode::Default &&
               read_ahead(offset, block, current_scope->readahead_windows[id_])) {
      return IOStatus::OK();
    }
    FileWindow own_window;
    const bool is_metadata = offset + block.size() > options_.data_size_bytes;
    FileWindow& window =
        is_metadata && current_scope != nullptr ? get_metadata_window() : own_window;
    if (copy_valid_block(window, offset, block)) return IOStatus::OK();
    const uint64_t preceding_bytes = is_metadata && block.size() == table_footer_size_bytes
                                         ? std::min(offset, table_tail_size_bytes)
                                         : 0;
    for (int attempt = 0; attempt < 2; ++attempt) {
      if (const absl::Status status =
              file_->read_range(offset - preceding_bytes, preceding_bytes + block.size(), window);
          !status.ok()) {
        error_latch_.set_error(status);
        return IOStatus::IOError(std::string(status.message()));
      }
      if (copy_valid_block(window, offset, block)) return IOStatus::OK();
      // RocksDB requests the pages of all partitions at once. If it gets none, it reads each block.
      if (mode == ReadMode::Preload &&
          (offset | block.size()) % GetRequiredBufferAlignment() == 0) {
        block = {};
        return IOStatus::OK();
      }
    }
    if (!options_.on_damage(offset)) {
      return IOStatus::Corruption(fmt::format("{} is damaged at offset {}", options_.path, offset));
    }
    clear_block(block);
    return IOStatus::OK();
  }

  bool copy_resident_index(uint64_t offset, std::span<char> block) const {
    if (current_scope == nullptr || !current_scope->tables) return false;
    const std::string_view bytes =
        current_scope->tables->find_index_block(options_.path, {offset, block.size()});
    return bytes.copy(block.data(), block.size()) > 0;
  }

  FileWindow& get_metadata_window() const {
    if (std::exchange(current_scope->metadata_file_id, id_) != id_) {
      current_scope->metadata_window.set_size(0);
    }
    return current_scope->metadata_window;
  }

  bool copy_valid_block(const FileWindow& window, uint64_t offset, std::span<char> block) const {
    const std::string_view bytes = window.find_range(offset, block.size());
    if (offset == options_.damaged_offset ||
        !(is_valid_block(bytes) || parse_footer(bytes, offset))) {
      return false;
    }
    bytes.copy(block.data(), block.size());
    return true;
  }

  // Replaces a disk read for each block. Returns false if the caller must read the block itself.
  bool read_ahead(uint64_t offset, std::span<char> block, FileWindow& window) const {
    const uint64_t end_offset = offset + block.size();
    if (end_offset > options_.data_size_bytes) return false;
    if (block.size() <= options_.readahead_bytes &&
        window.find_range(offset, block.size()).empty()) {
      const bool is_sequential = offset - window.get_offset() <= window.get_size();
      const size_t size_bytes =
          std::min({is_sequential ? window.get_size() * readahead_growth_factor : 0,
                    options_.readahead_bytes, options_.data_size_bytes - offset});
      file_->read_range(offset, std::max(size_bytes, block.size()), window).IgnoreError();
    }
    const bool is_copied = copy_valid_block(window, offset, block);
    // A compaction or a scan keeps the windows of all of its inputs until it ends.
    if (end_offset == options_.data_size_bytes) window = {};
    return is_copied;
  }

  const std::unique_ptr<DirectFile> file_;
  const uint64_t id_ = ++last_file_id;
  const TableFileOptions options_;
  ErrorLatch& error_latch_;
  mutable std::mutex shared_window_mutex_;
  mutable FileWindow shared_window_;  // For readers without a ReadScope, such as compactions.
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
  ASSIGN_OR_RETURN(auto file, DirectFile::open_path(options.path));
  return std::make_unique<TableFile>(std::move(file), std::move(options), error_latch);
}

std::unique_ptr<rocksdb::FSRandomAccessFile> create_empty_table_file() {
  return std::make_unique<EmptyTableFile>();
}

}  // namespace hivegraph::storage
