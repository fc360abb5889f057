#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "storage/engine/block_cursor.h"
#include "storage/engine/direct_file.h"

namespace hivegraph::storage {

// The adjacent blocks of a table's index or filter.
class PartitionList {
 public:
  // Partitions are added in key order. The last one also covers all keys after its `last_key`.
  void add_partition(std::string_view last_key, BlockHandle handle);

  const std::vector<BlockHandle>& get_handles() const { return handles_; }
  // The range of the file that holds all partitions.
  BlockHandle get_extent() const;
  // The list must not be empty.
  BlockHandle find_partition(std::string_view key) const;
  size_t get_used_bytes() const;

 private:
  // A key can begin with a prefix of an earlier one, which then is not stored again.
  struct KeyLocation {
    uint32_t prefix_offset;
    uint32_t prefix_size_bytes;
    uint32_t offset;
    uint32_t size_bytes;
  };

  std::string key_bytes_;
  std::vector<KeyLocation> last_keys_;
  KeyLocation last_whole_key_{};
  std::vector<BlockHandle> handles_;
};

// What a point lookup must know of a table before it reads an index, filter or data block.
struct TableMetadata {
  struct RangeDeletion {
    KeyRange range;
    uint64_t sequence = 0;
    std::string max_end;  // Of this deletion and the preceding ones.
  };

  // Returns the greatest sequence number among the range deletions that cover `key`.
  std::optional<uint64_t> find_deletion_sequence(std::string_view key) const;

  PartitionList index;
  PartitionList filter;
  BlockLayout index_layout{.has_handles = true};
  std::vector<RangeDeletion> range_deletions;  // By start key.
};

// Blocks. An error proves no damage, because no block is read twice.
absl::StatusOr<TableMetadata> read_table_metadata(const DirectFile& file, uint64_t file_size_bytes);

}  // namespace hivegraph::storage
