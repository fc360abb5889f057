// A backup's data file: a gzip stream of blocks, each a 32-bit length and whole records.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "bulk/backup/manifest.h"
#include "bulk/change_reader.h"
#include "bulk/client_pool.h"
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
  uint64_t content_size_bytes_ = 0;
};

// One file for each worker of a pool that writes a block. Different workers may call it
// concurrently.
class BlockFileSet {
 public:
  // Returns the path of the file with an index in `files`.
  using PathFunction = std::function<std::filesystem::path(size_t file_index)>;

  BlockFileSet(ClientPool& pool, std::vector<BackupFile>& files, PathFunction get_path)
      : pool_(pool),
        files_(files),
        get_path_(std::move(get_path)),
        writers_(pool.size()),
        next_file_index_(files.size()) {}

  absl::Status write_block(size_t worker_index, std::string_view records, uint64_t record_count);
  // Makes the files durable, and appends them to `files`. Later blocks go into new ones.
  absl::Status finish_files();

 private:
  ClientPool& pool_;
  std::vector<BackupFile>& files_;
  PathFunction get_path_;
  std::vector<std::optional<BlockFileWriter>> writers_;
  std::atomic<size_t> next_file_index_;
};

using BlockVisitor = std::function<absl::Status(ByteReader& records)>;

// Calls `visit_block` with one block of each file in turn, until all end or it returns an error.
absl::Status read_block_files(const std::filesystem::path& directory,
                              std::span<const BackupFile> files, const BlockVisitor& visit_block);

// A backup keeps only the fields that a restore needs, so none from the version on.
void append_change_record(const Change& change, ByteBuffer& buffer);
// Calls `visit_change` with each record in order, until the files end or it returns an error.
absl::Status read_change_files(const std::filesystem::path& directory,
                               std::span<const BackupFile> files,
                               const std::function<absl::Status(const Change&)>& visit_change);

}  // namespace hivegraph::bulk
