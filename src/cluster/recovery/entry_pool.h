#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "kv/persistence/shard_logs.h"
#include "kv/store_options.h"
#include "runtime/file_system.h"

namespace hivegraph::cluster {

// A set of log entries in the files of one directory, which outlast a restart. Memory holds only
// their outline, and the entries for which the disk has no space beside its reserve. Not
// thread-safe, and the calls block.
class EntryPool {
 public:
  // Loads the intact blocks of `directory`. The references must outlive the pool.
  EntryPool(FileSystem& file_system, std::string directory, const kv::StoreOptions& options);

  // Ignores a duplicate. The entry is readable after flush_entries().
  void add_entry(const kv::LoggedEntry& logged);
  void flush_entries();

  // See ShardLogs::add_outline_entry().
  const kv::ShardLogs& get_outline() const { return outline_; }
  // Returns about `max_size_bytes` of the entries that follow `previous_key` in its shard.
  absl::StatusOr<std::vector<kv::LoggedEntry>> read_entries(const kv::EntryKey& previous_key,
                                                            size_t max_size_bytes) const;

 private:
  // Entries of one shard in key order. A file is a sequence of blocks, each with a checksum.
  struct Block {
    kv::EntryKey last_key;
    uint32_t file_number = 0;
    size_t offset = 0;
    size_t size_bytes = 0;
  };

  std::string get_file_path(uint32_t number) const;
  absl::Status load_file(uint32_t number);
  absl::Status write_file(uint32_t number, std::string_view content);
  absl::StatusOr<std::vector<kv::LoggedEntry>> read_block(const Block& block) const;

  FileSystem& file_system_;
  const std::string directory_;
  const kv::StoreOptions& options_;
  kv::ShardLogs outline_;
  std::multimap<kv::EntryKey, Block> blocks_;  // By first key. They can overlap.
  std::map<kv::EntryKey, kv::LoggedEntry> buffer_;
  size_t buffer_size_bytes_ = 0;
  uint32_t last_file_number_ = 0;
  std::map<uint32_t, std::string> unwritten_files_;
};

}  // namespace hivegraph::cluster
