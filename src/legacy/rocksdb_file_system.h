#pragma once

#include <rocksdb/env.h>

#include <memory>
#include <mutex>
#include <string>

#include "runtime/file_system.h"

namespace hivegraph::legacy {

// The directory that RocksDB is given. It cannot exist, so RocksDB cannot change a real file,
// although it deletes obsolete tables even when it opens a database read-only.
inline constexpr const char* virtual_directory = "/dev/null/rocksdb";

// Keeps the first failed file operation, because RocksDB does not report every one. Thread-safe.
class ErrorLatch {
 public:
  void record_error(const absl::Status& status) {
    const std::lock_guard lock(mutex_);
    status_.Update(status);
  }
  absl::Status get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  mutable std::mutex mutex_;
  absl::Status status_;
};

// In `virtual_directory`, the result has the tables of `directory` and a manifest with the given
// content. `file_system` and `errors` must outlive it. A missing table is no error for `errors`.
std::unique_ptr<rocksdb::Env> create_read_only_environment(FileSystem& file_system,
                                                           std::string directory,
                                                           std::string manifest_content,
                                                           ErrorLatch& errors);

}  // namespace hivegraph::legacy
