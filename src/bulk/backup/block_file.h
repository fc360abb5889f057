// A backup's data file: a gzip stream of blocks, each a 32-bit length and whole records.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "bulk/backup/manifest.h"
#include "bulk/file.h"

namespace hivegraph::bulk {

// Not thread-safe.
class BlockFileWriter {
 public:
  static absl::StatusOr<BlockFileWriter> create(const std::filesystem::path& path);

  absl::Status write_block(std::string_view records, uint64_t record_count);
  // Makes the file durable and returns its manifest entry.
  absl::StatusOr<BackupFile> finish();

 private:
  std::filesystem::path path_;
  std::unique_ptr<OutputFile> file_;
  uint64_t record_count_ = 0;
};

using BlockVisitor = std::function<absl::Status(ByteReader& records)>;

// Calls `visit_block` with one block of each file in turn, until all end or it returns an error.
absl::Status read_block_files(const std::filesystem::path& directory,
                              std::span<const BackupFile> files, const BlockVisitor& visit_block);

}  // namespace hivegraph::bulk
