// Divides a database's key space into partitions that are compacted independently. Tables are cut
// at the partitions' boundaries, and RocksDB ingests each one just above the tables that it
// overlaps. So each partition has a stack of sorted runs, one on each of some levels.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace hivegraph::storage {

inline constexpr int level_count = 64;

// The first keys of all partitions but the first, in ascending order.
using Boundaries = std::vector<std::string>;

size_t find_partition_index(const Boundaries& boundaries, std::string_view key);

struct TableInfo {
  std::string name;
  int level = 0;
  uint64_t size_bytes = 0;
  std::string smallest_key;
  std::string largest_key;
  uint64_t dead_bytes = 0;  // An estimate of what deletions and shrunken values have made obsolete.
  bool is_being_compacted = false;
  bool has_only_new_rows = false;  // It was written into an empty range.
};

struct SortedRun {
  int level = 0;
  std::vector<TableInfo> tables;  // In key order.
  uint64_t size_bytes = 0;
  uint64_t dead_bytes = 0;
  bool is_being_compacted = false;
};

// The tables of one partition, or of several while a table spans their boundary.
struct RunStack {
  std::vector<SortedRun> runs;  // The newest is first. Never empty.
  size_t partition_count = 1;

  // The largest run.
  const SortedRun& get_base_run() const;
  uint64_t get_live_bytes() const { return get_base_run().size_bytes - get_base_run().dead_bytes; }
  // Assumes that the other runs only replace rows of the base run.
  uint64_t get_garbage_bytes() const;
  // The part of that estimate which is known to replace nothing.
  uint64_t get_new_row_bytes() const;
};

struct TableLayout {
  std::vector<RunStack> stacks;  // In key order.
  // These can overlap each other. They are left by release 0.1, or by a stack without free levels.
  std::vector<TableInfo> level_zero_tables;
};

TableLayout build_layout(std::vector<TableInfo> tables, const Boundaries& boundaries);

// Larger partitions need more temporary space, and smaller ones more tables for each batch.
uint64_t choose_partition_size_bytes(uint64_t database_size_bytes, size_t max_partition_count,
                                     uint64_t min_size_bytes);

// Keeps the base runs of the partitions between a third and 1.5 times `partition_size_bytes`, as
// far as their tables allow, and changes few of the `previous` boundaries.
Boundaries adjust_boundaries(const TableLayout& layout, const Boundaries& previous,
                             uint64_t partition_size_bytes);

}  // namespace hivegraph::storage
