#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace hivegraph::storage {

// A copy of the pages that hold a range of a file, aligned for direct I/O.
class FileWindow {
 public:
  // Discards the content. Returns the memory to fill from get_offset() on, before set_size().
  std::span<char> prepare_read(uint64_t offset, size_t size_bytes);
  void set_size(size_t size_bytes) { size_bytes_ = size_bytes; }

  uint64_t get_offset() const { return offset_; }
  size_t get_size() const { return size_bytes_; }
  size_t get_capacity() const { return capacity_bytes_; }
  // Returns an empty view unless the window holds the whole range.
  std::string_view find_range(uint64_t offset, size_t size_bytes) const {
    if (offset < offset_ || offset + size_bytes > offset_ + size_bytes_) return {};
    return {bytes_.get() + (offset - offset_), size_bytes};
  }

 private:
  struct Deleter {
    void operator()(char* bytes) const;
  };

  std::unique_ptr<char, Deleter> bytes_;
  size_t capacity_bytes_ = 0;
  uint64_t offset_ = 0;
  size_t size_bytes_ = 0;
};

// A read-only file that bypasses the page cache if its file system allows that. Thread-safe. Calls
// block.
class DirectFile {
 public:
  // Returns DataLoss if the file is missing.
  static absl::StatusOr<std::unique_ptr<DirectFile>> open_path(std::string path);

  DirectFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  DirectFile(const DirectFile&) = delete;
  ~DirectFile();

  int get_descriptor() const { return descriptor_; }
  bool is_direct() const;
  // Returns an error if a read by an AsyncReader could block. Call it before sharing the file.
  absl::Status enable_async_reads();
  bool supports_async_reads() const { return supports_async_reads_; }
  // Afterwards `window` holds the range, unless the file ends earlier.
  absl::Status read_range(uint64_t offset, size_t size_bytes, FileWindow& window) const;

 private:
  const int descriptor_;
  const std::string path_;
  bool supports_async_reads_ = false;
};

}  // namespace hivegraph::storage
