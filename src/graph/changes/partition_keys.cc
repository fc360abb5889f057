#include "graph/changes/partition_keys.h"

#include "kv/descriptor.h"
#include "kv/key_value_service.h"

namespace hivegraph::graph {
namespace {

constexpr int hash_shift = 64 - edge_partition_bit_count;
constexpr auto partition_kind = static_cast<char>(static_cast<int>(SectionKind::Reverse) + 1);

std::string get_first_key(uint64_t partition) {
  return std::string(Section(partition << hash_shift, {}, SectionKind::Index).get_start_key());
}

}  // namespace

KeyRange get_source_range(PartitionIndex partition) {
  if (partition == key_value_partition) return kv::get_key_space_range(kv::user_key_prefix);
  KeyRange range = kv::get_key_space_range(key_space_prefix);
  if (partition > 0) range.start = get_first_key(partition);
  if (partition + 1 < edge_partition_count) range.end = get_first_key(partition + 1);
  return range;
}

// An edge partition lies in the middle of its sources, so a small cluster ships within one shard.
KeyRange get_storage_range(PartitionIndex partition) {
  const uint64_t hash = partition == key_value_partition
                            ? uint64_t{1} << (hash_shift - 2)
                            : (2 * uint64_t{partition} + 1) << (hash_shift - 1);
  const std::string prefix(Section(hash, EdgeType{UINT16_MAX}, {}).get_start_key());
  KeyRange range{prefix, prefix};
  range.start.back() = partition_kind;
  range.end.back() = partition_kind + 1;
  return range;
}

std::string get_segment_key(PartitionIndex partition, uint64_t segment) {
  return get_storage_range(partition).start.append(view_bytes(__builtin_bswap64(segment)));
}

std::optional<PartitionIndex> find_stored_partition(std::string_view key) {
  if (key.size() < section_key_size_bytes || key[section_key_size_bytes - 1] != partition_kind) {
    return std::nullopt;
  }
  for (PartitionIndex partition = 0; partition < change_partition_count; ++partition) {
    if (get_storage_range(partition).contains(key)) return partition;
  }
  return std::nullopt;
}

}  // namespace hivegraph::graph
