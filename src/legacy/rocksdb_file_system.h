#pragma once

#include <rocksdb/env.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "runtime/file_system.h"

namespace hivegraph::legacy {

// The directory that RocksDB is given. It cannot exist, so RocksDB cannot change a real file,
// although it deletes obsolete tables even when it opens a database read-only.
inline constexpr const char* virtual_directory = "/dev/null/rocksdb";

// RocksDB does not report every failed or wrong read. This keeps the first failure, and counts it
// as one if two reads of the same bytes differ. A table that has passed its verification therefore
// stays verified. Thread-safe.
class ReadMonitor {
 public:
  // Tables are read in aligned chunks of this size, and each chunk costs 8 bytes of memory.
  static constexpr size_t chunk_size_bytes = 64 * kibibyte;

  void record_error(const absl::Status& status);
  // `offset` is a multiple of `chunk_size_bytes`.
  absl::Status compare_chunks(const std::string& path, uint64_t offset, std::string_view bytes);
  absl::Status get_status() const;

 private:
  mutable std::mutex mutex_;
  absl::Status status_;
  std::map<std::string, std::vector<uint64_t>> chunk_hashes_;  // By path. Zero until it is read.
};

// Can change the bytes that were read at `offset` of a table, before RocksDB gets them.
using ReadFilter =
    std::function<void(const std::string& table_name, uint64_t offset, std::span<char> bytes)>;

// In `virtual_directory`, the result has the tables of `directory` and a manifest with the given
// content. `file_system` and `monitor` must outlive it. A missing table is no error for `monitor`.
std::unique_ptr<rocksdb::Env> create_read_only_environment(FileSystem& file_system,
                                                           std::string directory,
                                                           std::string manifest_content,
                                                           ReadMonitor& monitor, ReadFilter filter);

}  // namespace hivegraph::legacy
