#include "storage/engine/table_metadata.h"

#include <absl/functional/function_ref.h>
#include <rocksdb/table.h>

namespace hivegraph::storage {
namespace {

class MetadataReader {
 public:
  MetadataReader(const DirectFile& file, uint64_t file_size_bytes)
      : file_(file), file_size_bytes_(file_size_bytes) {}

  absl::StatusOr<TableMetadata> read_metadata() {
    const uint64_t tail_bytes = std::min(file_size_bytes_, table_tail_size_bytes);
    RETURN_IF_ERROR(file_.read_range(file_size_bytes_ - tail_bytes, tail_bytes, tail_));
    const uint64_t offset = file_size_bytes_ - std::min(file_size_bytes_, table_footer_size_bytes);
    const auto footer = parse_footer(tail_.find_range(offset, table_footer_size_bytes), offset);
    if (!footer) return make_error(offset);

    std::vector<std::pair<std::string, BlockHandle>> named_blocks;
    RETURN_IF_ERROR(visit_entries(footer->metaindex, {}, [&](const BlockCursor& entry) {
      ByteReader value(entry.get_value());
      named_blocks.emplace_back(entry.get_key(), read_block_handle(value));
    }));
    const auto find_block = [&](std::string_view name) -> std::optional<BlockHandle> {
      for (const auto& [block_name, handle] : named_blocks) {
        if (block_name == name) return handle;
      }
      return std::nullopt;
    };
    RETURN_IF_ERROR(read_properties(find_block("rocksdb.properties").value_or(BlockHandle{})));
    if (is_index_partitioned_) {
      RETURN_IF_ERROR(read_partitions(footer->index, metadata_.index));
    } else {
      metadata_.index.add_partition("", footer->index);
    }
    if (const auto handle = find_block("partitionedfilter.rocksdb.BuiltinBloomFilter")) {
      RETURN_IF_ERROR(read_partitions(*handle, metadata_.filter));
    }
    if (const auto handle = find_block("fullfilter.rocksdb.BuiltinBloomFilter")) {
      metadata_.filter.add_partition("", *handle);
    }
    if (const auto handle = find_block("rocksdb.range_del")) {
      RETURN_IF_ERROR(read_range_deletions(*handle));
    }
    return std::move(metadata_);
  }

 private:
  static absl::Status make_error(uint64_t offset) {
    return absl::UnavailableError(fmt::format("invalid metadata at offset {}", offset));
  }

  absl::Status visit_entries(BlockHandle handle, BlockLayout layout,
                             absl::FunctionRef<void(const BlockCursor&)> visit) const {
    FileWindow window;
    std::string_view block = tail_.find_range(handle.offset, handle.size_bytes);
    if (block.empty()) {
      RETURN_IF_ERROR(file_.read_range(handle.offset, handle.size_bytes, window));
      block = window.find_range(handle.offset, handle.size_bytes);
    }
    if (!is_valid_block(block)) return make_error(handle.offset);
    BlockCursor cursor(block, layout);
    while (cursor.read_next_entry()) visit(cursor);
    return cursor.ok() ? absl::OkStatus() : make_error(handle.offset);
  }

  absl::Status read_properties(BlockHandle handle) {
    bool has_delta_encoding = false;
    RETURN_IF_ERROR(visit_entries(handle, {}, [&](const BlockCursor& property) {
      const std::string_view name = property.get_key();
      const auto number = ByteReader(property.get_value()).read_value<uint8_t>();
      if (name == "rocksdb.index.key.is.user.key") metadata_.index_layout.has_tags = number == 0;
      if (name == "rocksdb.index.value.is.delta.encoded") has_delta_encoding = number != 0;
      if (name == rocksdb::BlockBasedTablePropertyNames::kIndexType) {
        is_index_partitioned_ = number == rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
      }
    }));
    return has_delta_encoding ? absl::OkStatus() : make_error(handle.offset);
  }

  absl::Status read_partitions(BlockHandle handle, PartitionList& partitions) const {
    return visit_entries(handle, metadata_.index_layout, [&](const BlockCursor& entry) {
      partitions.add_partition(entry.get_key(), entry.get_handle());
    });
  }

  absl::Status read_range_deletions(BlockHandle handle) {
    auto& deletions = metadata_.range_deletions;
    RETURN_IF_ERROR(visit_entries(handle, data_block_layout, [&](const BlockCursor& entry) {
      deletions.push_back(
          {{std::string(entry.get_key()), std::string(entry.get_value())}, entry.get_sequence()});
    }));
    std::ranges::sort(deletions, {}, [](const auto& deletion) -> std::string_view {
      return deletion.range.start;
    });
    std::string max_end;
    for (auto& deletion : deletions) {
      max_end = std::max(max_end, deletion.range.end);
      deletion.max_end = max_end;
    }
    return absl::OkStatus();
  }

  const DirectFile& file_;
  const uint64_t file_size_bytes_;
  FileWindow tail_;
  bool is_index_partitioned_ = false;
  TableMetadata metadata_;
};

}  // namespace

void PartitionList::add_partition(std::string_view last_key, BlockHandle handle) {
  constexpr size_t max_suffix_bytes = 64;
  const std::string_view whole_key(&key_bytes_[last_whole_key_.offset], last_whole_key_.size_bytes);
  size_t prefix_bytes = std::ranges::mismatch(last_key, whole_key).in1 - last_key.begin();
  if (last_key.size() - prefix_bytes > max_suffix_bytes || last_key.size() <= max_suffix_bytes) {
    prefix_bytes = 0;
  }
  last_keys_.emplace_back(last_whole_key_.offset, prefix_bytes, key_bytes_.size(),
                          last_key.size() - prefix_bytes);
  if (prefix_bytes == 0) last_whole_key_ = last_keys_.back();
  key_bytes_ += last_key.substr(prefix_bytes);
  handles_.push_back(handle);
}

BlockHandle PartitionList::get_extent() const {
  if (handles_.empty()) return {};
  return {handles_.front().offset, handles_.back().get_end_offset() - handles_.front().offset};
}

BlockHandle PartitionList::find_partition(std::string_view key) const {
  const auto partition =
      std::partition_point(last_keys_.begin(), last_keys_.end() - 1, [&](KeyLocation last_key) {
        const std::string_view prefix(&key_bytes_[last_key.prefix_offset],
                                      last_key.prefix_size_bytes);
        if (!key.starts_with(prefix)) return prefix < key;
        return std::string_view(&key_bytes_[last_key.offset], last_key.size_bytes) <
               key.substr(prefix.size());
      });
  return handles_[partition - last_keys_.begin()];
}

size_t PartitionList::get_used_bytes() const {
  return key_bytes_.capacity() +
         (handles_.capacity() * (sizeof(BlockHandle) + sizeof(KeyLocation)));
}

std::optional<uint64_t> TableMetadata::find_deletion_sequence(std::string_view key) const {
  std::optional<uint64_t> sequence;
  auto deletion = std::ranges::partition_point(
      range_deletions, [&](const RangeDeletion& other) { return other.range.start <= key; });
  while (deletion != range_deletions.begin() && key < (--deletion)->max_end) {
    if (key < deletion->range.end) sequence = std::max(sequence.value_or(0), deletion->sequence);
  }
  return sequence;
}

absl::StatusOr<TableMetadata> read_table_metadata(const DirectFile& file,
                                                  uint64_t file_size_bytes) {
  return MetadataReader(file, file_size_bytes).read_metadata();
}

}  // namespace hivegraph::storage
