// Finds the damage of one RocksDB table.
//
// The old engine recorded a lost block or table, and from then on read it as empty. The table could
// stay in the database long after a snapshot or a recovery had replaced the affected keys. Recorded
// damage therefore reads as empty here too, and only the record tells which keys still lack a
// value.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "legacy/rocksdb_file_system.h"

namespace hivegraph::legacy {

// The file DAMAGED_RANGES.
struct DamageRecord {
  struct Finding {
    std::string table_name;
    bool is_unreadable = false;  // Otherwise only the blocks at `block_offsets` are lost.
    std::vector<uint64_t> block_offsets;
  };

  std::vector<Finding> findings;
  std::vector<KeyRange> ranges;  // Those that have not been replaced since.
};

struct TableDamage {
  // Replaces the lost blocks in `bytes`, which were read at `offset`, by blocks without rows.
  void clear_lost_blocks(uint64_t offset, std::span<char> bytes) const;

  bool is_unreadable = false;
  std::map<uint64_t, std::string> empty_blocks;  // By the offset of each lost block.
  std::vector<KeyRange> new_ranges;              // Those that the DamageRecord lacks.
};

// `range` holds the keys of the table `name`. The result is void if `monitor` has an error. Blocks.
TableDamage inspect_table(FileSystem& file_system, const std::string& directory,
                          const std::string& name, const KeyRange& range,
                          const DamageRecord& record, ReadMonitor& monitor);

}  // namespace hivegraph::legacy
