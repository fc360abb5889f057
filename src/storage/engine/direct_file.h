#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "runtime/file_window.h"

namespace hivegraph::storage {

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
