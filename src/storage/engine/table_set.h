#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <boost/align/aligned_allocator.hpp>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "storage/engine/bloom_filter.h"
#include "storage/engine/table_metadata.h"

namespace hivegraph::storage {

// A verified copy of adjacent blocks. The alignment puts each line of a filter into one cache line.
class ResidentBlocks {
 public:
  ResidentBlocks() = default;
  ResidentBlocks(uint64_t offset, std::string_view bytes)
      : offset_(offset), bytes_(bytes.begin(), bytes.end()) {}

  size_t get_size_bytes() const { return bytes_.size(); }
  // Returns an empty view for any other block.
  std::string_view find_block(BlockHandle handle) const;

 private:
  uint64_t offset_ = 0;
  std::vector<char, boost::alignment::aligned_allocator<char, cache_line_size_bytes>> bytes_;
};

// A table of a database, and the parts of it that are in memory. Any pointer can be null.
struct Table {
  // Returns an empty view, whose filter matches every key, if the filter is not in memory.
  std::string_view find_filter_block(std::string_view key) const;

  std::string path;
  uint64_t size_bytes = 0;
  std::string smallest_key;
  std::string largest_key;
  std::shared_ptr<const DirectFile> file;
  std::shared_ptr<const TableMetadata> metadata;
  // All partitions, or none if their read has failed.
  std::shared_ptr<const ResidentBlocks> filter_blocks;
  std::shared_ptr<const ResidentBlocks> index_blocks;
  size_t metadata_bytes = 0;  // Known once `metadata` has been read, even if it was dropped.
};

// The tables of one state of a database. Immutable.
class TableSet {
  struct Candidate {
    BloomFilter filter;  // Excludes most keys without touching the table's other memory.
    const Table* table;
    bool is_filter_sufficient;  // Otherwise `filter` matches every key.
  };

 public:
  // Yields the tables that can affect one key, newest first. It must not outlive its arguments.
  class Cursor {
   public:
    Cursor(const TableSet& tables, std::string_view key);

    // Returns null after the last table.
    const Table* find_next_table();
    // If false, the last result can only have a range deletion of the key.
    bool has_filter_match() const { return has_filter_match_; }

   private:
    std::string_view key_;
    uint64_t hash_;
    std::span<const Candidate> remaining_candidates_;
    // Of the candidates without a sufficient filter, found together so that their misses overlap.
    absl::InlinedVector<std::string_view, 16> filter_blocks_;
    size_t next_filter_index_ = 0;
    bool has_filter_match_ = false;
  };

  // `tables` that share a key are ordered newest first.
  explicit TableSet(std::vector<Table> tables);
  TableSet(const TableSet&) = delete;

  const std::vector<Table>& get_tables() const { return tables_; }
  // Returns an empty view unless the block is an index partition in memory.
  std::string_view find_index_block(std::string_view path, BlockHandle handle) const;

 private:
  std::vector<Table> tables_;
  absl::flat_hash_map<std::string_view, const ResidentBlocks*> indexes_by_path_;
  // The key space is divided into segments, each with the tables that overlap it.
  std::vector<std::string_view> segment_start_keys_;
  std::vector<std::vector<Candidate>> segment_candidates_;
};

}  // namespace hivegraph::storage
