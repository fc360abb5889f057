#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "base/status.h"
#include "runtime/system_runtime.h"

namespace hivegraph::storage {

// Records outside an engine how many commits it has acknowledged. Thread-safe, and the calls block.
class SequenceFile {
 public:
  // Records nothing if `path` is empty or its directory is missing.
  explicit SequenceFile(std::string path, FileSystem& file_system = get_system_file_system())
      : path_(std::move(path)), file_system_(file_system) {}

  // Returns nullopt if the file is missing or damaged, which is no evidence against the engine.
  absl::StatusOr<std::optional<uint64_t>> read_sequence() const;
  // Is durable on return. Ignores a `sequence` below that of an earlier call.
  absl::Status write_sequence(uint64_t sequence);

 private:
  const std::string path_;
  FileSystem& file_system_;
  std::mutex mutex_;
  uint64_t next_sequence_ = 0;
};

}  // namespace hivegraph::storage
