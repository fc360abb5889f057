// Blocking file operations, for executors and for start-up. Reactors must not call them.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace hivegraph {

// A file that bypasses the page cache. Offsets, sizes and buffer addresses must be
// multiples of `alignment_bytes`. A crash can lose or tear any write that sync() has not covered.
class File {
 public:
  static constexpr size_t alignment_bytes = 4096;

  virtual ~File() = default;

  virtual absl::StatusOr<uint64_t> get_size() = 0;
  // Returns fewer bytes than requested only at the end of the file.
  virtual absl::StatusOr<size_t> read_at(uint64_t offset, std::span<char> buffer) = 0;
  virtual absl::Status write_at(uint64_t offset, std::string_view bytes) = 0;
  virtual absl::Status sync() = 0;
  // For an AsyncReader. Negative if only read_at() can read the file.
  virtual int get_descriptor() const { return -1; }
};

// Differs between a file and any copy of it, including a copy written over the original.
struct FileIdentity {
  uint64_t inode = 0;
  int64_t birth_time_ns = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileIdentity&) const = default;
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;  // Available to this process.
};

// Thread-safe. Changes to directories are durable on return. A missing path yields NotFound.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Creates the file if it is missing.
  virtual absl::StatusOr<std::unique_ptr<File>> open_file(const std::string& path) = 0;

  virtual absl::StatusOr<std::string> read_file(const std::string& path) = 0;
  // Replaces the file atomically and durably.
  virtual absl::Status write_file(const std::string& path, std::string_view content) = 0;
  virtual absl::StatusOr<FileIdentity> get_identity(const std::string& path) = 0;
  // Durably allocates blocks beyond the end of a small file, if the file system can. Writing a copy
  // over the file frees them, and a change of its owner or mode does not.
  virtual absl::Status reserve_blocks(const std::string& /*path*/) { return absl::OkStatus(); }
  virtual bool has_reserved_blocks(const std::string& /*path*/) { return false; }
  // Describes the file system that holds `path`.
  virtual absl::StatusOr<DiskSpace> get_space(const std::string& path) = 0;

  virtual absl::Status create_directories(const std::string& path) = 0;
  // Returns sorted names without the directory.
  virtual absl::StatusOr<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual absl::Status rename_path(const std::string& source, const std::string& target) = 0;
  // Removes a file or a directory tree. Succeeds if `path` is missing.
  virtual absl::Status remove_path(const std::string& path) = 0;
};

}  // namespace hivegraph
