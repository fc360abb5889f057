// Where the partitions of the change stream are stored, and which changes each one holds.
//
// A partition is a run of general rows in the graph key space, under a prefix that no list has:
//
//   segment   'g', a fixed hash (8), the type 0xffff (2), the kind 3 (1), the segment's number (8)
//
// No shard boundary divides such a run. So a partition starts inside an ordinary shard, and gets a
// shard of its own when it grows. A cluster without a retention has no row and no shard for it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/key_range.h"
#include "graph/layout/keys.h"

namespace hivegraph::graph {

using PartitionIndex = uint8_t;

// The edge partitions divide the hashes of the sources evenly.
inline constexpr int edge_partition_bit_count = 4;
inline constexpr PartitionIndex edge_partition_count = 1 << edge_partition_bit_count;
// Holds the changes of KV keys, the new edge types and the purges.
inline constexpr PartitionIndex key_value_partition = edge_partition_count;
inline constexpr PartitionIndex change_partition_count = key_value_partition + 1;

constexpr PartitionIndex get_edge_partition(VertexId source) {
  return static_cast<PartitionIndex>(hash_vertex(source) >> (64 - edge_partition_bit_count));
}

// Returns the keys whose changes `partition` holds.
KeyRange get_source_range(PartitionIndex partition);

// Returns the keys of the rows of `partition`. Both bounds are permitted shard boundaries, and the
// shard that contains the start has all rows.
KeyRange get_storage_range(PartitionIndex partition);
std::string get_segment_key(PartitionIndex partition, uint64_t segment);

// Returns the partition whose storage range contains `key`.
std::optional<PartitionIndex> find_stored_partition(std::string_view key);

}  // namespace hivegraph::graph
