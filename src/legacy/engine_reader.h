// Reads the engine of a store of versions 1 to 6, and changes none of its files.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "legacy/thread_pool.h"
#include "runtime/file_system.h"
#include "runtime/file_window.h"

namespace hivegraph::legacy {

// The views are valid during the call. An error ends the scan.
using ValueVisitor = absl::FunctionRef<absl::Status(std::string_view key, std::string_view value)>;

// DataLoss means proven damage. Any other error proves nothing about the data. Calls block, and the
// const ones are thread-safe.
class EngineReader {
 public:
  virtual ~EngineReader() = default;

  // Each commit of the old engine raised it.
  virtual uint64_t get_commit_count() const = 0;
  virtual uint64_t get_size_bytes() const = 0;

  // Must precede any scan. Returns the ranges that are known to be damaged, which can overlap.
  virtual absl::StatusOr<std::vector<KeyRange>> find_damage(const ThreadPool& /*threads*/) {
    return std::vector<KeyRange>();
  }
  // Visits the keys of `range` in ascending order. Values are never empty.
  virtual absl::Status scan_values(const KeyRange& range, ValueVisitor visit) const = 0;
};

// Returns DataLoss if the engine's manifest is damaged, or older than the store's log.
absl::StatusOr<std::unique_ptr<EngineReader>> open_engine_reader(FileSystem& file_system,
                                                                 const std::string& store_path);

// The remaining functions are for the readers of the old files.

// `min_commit_count` is that of the last acknowledged commit, if the store has recorded it.
absl::StatusOr<std::unique_ptr<EngineReader>> open_rocksdb_reader(
    FileSystem& file_system, const std::string& directory,
    std::optional<uint64_t> min_commit_count);
absl::StatusOr<std::unique_ptr<EngineReader>> open_page_reader(FileSystem& file_system,
                                                               const std::string& directory);

// Returns DataLoss if the file is missing.
absl::StatusOr<std::unique_ptr<File>> open_existing_file(FileSystem& file_system,
                                                         const std::string& path);
// Returns a view of `window`, which is shorter than `size_bytes` at the end of the file.
absl::StatusOr<std::string_view> read_file_range(File& file, uint64_t offset, size_t size_bytes,
                                                 FileWindow& window);
// Returns the rest of a file that starts with its XXH3 checksum.
absl::StatusOr<std::string> read_checksummed_file(FileSystem& file_system, const std::string& path);

}  // namespace hivegraph::legacy
