#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/engine/bloom_filter.h"
#include "storage/engine/table_metadata.h"

namespace hivegraph::storage {

// A table of a database, and the parts of it that are in memory. Any pointer can be null.
struct Table {
  // Matches every key if the filter is not in memory.
  BloomFilter find_filter(std::string_view key) const;

  std::string path;
  uint64_t size_bytes = 0;
  std::string smallest_key;
  std::string largest_key;
  std::shared_ptr<const DirectFile> file;
  std::shared_ptr<const TableMetadata> metadata;
  // All partitions, verified. A window is empty if its read has failed.
  std::shared_ptr<const FileWindow> filter_blocks;
  std::shared_ptr<const FileWindow> index_blocks;
};

// The tables of one state of a database. Immutable.
class TableSet {
  struct Candidate {
    BloomFilter filter;  // Excludes most keys without touching the table's other memory.
    const Table* table;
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
    bool has_filter_match_ = false;
  };

  // `tables` that share a key are ordered newest first.
  explicit TableSet(std::vector<Table> tables);
  TableSet(const TableSet&) = delete;

  const std::vector<Table>& get_tables() const { return tables_; }

 private:
  std::vector<Table> tables_;
  // The key space is divided into segments, each with the tables that overlap it.
  std::vector<std::string_view> segment_start_keys_;
  std::vector<std::vector<Candidate>> segment_candidates_;
};

}  // namespace hivegraph::storage
