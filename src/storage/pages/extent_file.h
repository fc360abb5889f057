#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "runtime/file_system.h"
#include "runtime/file_window.h"

namespace hivegraph::storage {

// Starts at a multiple of File::alignment_bytes, and occupies whole blocks.
struct Extent {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

// One file whose space is recycled, so that steady writes never create or delete a file.
// Thread-safe.
class ExtentFile : public std::enable_shared_from_this<ExtentFile> {
 public:
  explicit ExtentFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  // Declares all other space free. Call it once, before any write.
  void set_used_extents(std::vector<Extent> extents);

  absl::StatusOr<Extent> write_extent(std::string_view bytes);
  // Does not block.
  void free_extent(const Extent& extent);
  absl::Status sync() { return file_->sync(); }
  // The result is a view of `window`.
  absl::StatusOr<std::string_view> read_range(uint64_t offset, size_t size_bytes,
                                              FileWindow& window);

  uint64_t get_size_bytes() const { return size_bytes_; }

  // Of the runs in this file.
  std::atomic<size_t> index_memory_bytes = 0;
  std::atomic<size_t> resident_page_bytes = 0;

 private:
  uint64_t allocate_space(uint64_t size_bytes);
  void add_free_space(uint64_t offset, uint64_t size_bytes);
  uint64_t remove_free_space(uint64_t offset);

  const std::unique_ptr<File> file_;
  std::mutex mutex_;
  std::atomic<uint64_t> size_bytes_ = 0;
  absl::btree_map<uint64_t, uint64_t> free_sizes_;  // By offset.
  absl::btree_set<std::pair<uint64_t /*size*/, uint64_t /*offset*/>> free_extents_;
};

}  // namespace hivegraph::storage
